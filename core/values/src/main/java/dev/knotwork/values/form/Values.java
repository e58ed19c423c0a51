package dev.knotwork.values.form;

import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one program. Keep one for each class loader: it holds the content of {@code Ref}s. */
public final class Values {
    /** The limit on a list of arguments, or on a result, not counting the content of its {@code Ref}s. */
    public static final long MAX_VALUE_BYTES = 256L << 20;

    public final ChunkStore store;
    public final Forms forms;
    final LargeArguments large;

    /** The same for encodings in which equal parts are merged, which give other digests. */
    final LargeArguments largeMerged;

    final Refs refs;
    final Pieces pieces;
    final Constants constants;
    final ProgramClasses program;

    /** Whether the program's code asks {@code LostFields} before it reads a field of an exception. */
    public final boolean woven;

    private final ClassLoader loader;

    /** Null unless these are the values of a {@link ReleasedEncoding}. */
    private final @Nullable Values current;

    private volatile @Nullable ReleasedEncoding released;

    /** For classes as they were compiled. */
    public Values(ClassLoader loader, ChunkStore store) {
        this(loader, store, false, ProgramClasses.NONE);
    }

    public Values(ClassLoader loader, ChunkStore store, boolean woven) {
        this(loader, store, woven, ProgramClasses.NONE);
    }

    public Values(ClassLoader loader, ChunkStore store, boolean woven, ProgramClasses program) {
        this(loader, store, woven, program, null);
    }

    private Values(
            ClassLoader loader, ChunkStore store, boolean woven, ProgramClasses program, @Nullable Values current) {
        this.loader = loader;
        this.current = current;
        this.program = program;
        this.woven = woven;
        this.store = store;
        this.pieces = new Pieces(store);
        this.forms = new Forms(this, loader);
        this.refs = new Refs(this);
        this.constants = new Constants(this);
        this.large = new LargeArguments(this);
        this.largeMerged = new LargeArguments(this);
    }

    /**
     * Stores a value as it is now, and returns a small stand-in that may take its place as an argument whose type is
     * not primitive. The stand-in decodes to the value itself, fetched once and shared like the content of a {@code
     * Ref}.
     */
    public Object byDigest(@Nullable Object value) {
        try {
            return new Refs.StandIn(Depth.walk(() -> refs.store(value, 0)));
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot send a captured value", e);
        }
    }

    /** The names of an exception that is a constant, or null. */
    public byte @Nullable [] namesOf(Throwable thrown) {
        return constants.namesOf(thrown);
    }

    /** What this JVM has under such names. */
    public List<Object> named(byte[] names) {
        return constants.readNames(new Decoder(this, names), new ArrayList<>());
    }

    boolean isReleased() {
        return current != null;
    }

    Values current() {
        return current == null ? this : current;
    }

    public ReleasedEncoding released() {
        ReleasedEncoding known = released;
        return known != null ? known : current().makeReleased();
    }

    private synchronized ReleasedEncoding makeReleased() {
        ReleasedEncoding known = released;
        if (known == null) {
            released = known = new ReleasedEncoding(new Values(loader, store, woven, program, this));
        }
        return known;
    }
}
