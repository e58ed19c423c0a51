package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import dev.knotwork.values.program.ProgramStatics;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

    public final ResultCopies results;
    final Refs refs;
    final RefTies ties;
    final Pieces pieces;
    public final Constants constants;
    final ProgramClasses program;
    final ProgramStatics statics;

    /** Whether the program's code asks {@code LostFields} before it reads a field of an exception. */
    final boolean woven;

    final Set<Method> functionsSearchedForLazy = ConcurrentHashMap.newKeySet();

    /** The constants that {@link UnfilledFields} has gone through. */
    final Set<Object> searchedForLazy = Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

    private final ClassLoader loader;

    /** See {@link #openRefsInContext}. */
    volatile boolean opensRefsInContext;

    /** Null unless these are the values of a {@link ReleasedEncoding}. */
    private final @Nullable Values current;

    /** Null unless only these of the program's static fields hold constants. */
    private final @Nullable Set<Field> read;

    final Keying keying;
    private final Map<Keying, Values> rekeyed = new ConcurrentHashMap<>();
    private volatile @Nullable ReleasedEncoding released;
    private volatile @Nullable BulkStore bulk;
    private volatile @Nullable SharedResults shared;

    /** For classes as they were compiled. */
    public Values(ClassLoader loader, ChunkStore store) {
        this(loader, store, false, ProgramClasses.NONE);
    }

    public Values(ClassLoader loader, ChunkStore store, boolean woven, ProgramClasses program) {
        this(loader, store, woven, program, ProgramStatics.NONE);
    }

    public Values(ClassLoader loader, ChunkStore store, boolean woven, ProgramClasses program, ProgramStatics statics) {
        this(loader, store, woven, program, statics, null, null, Keying.USUAL);
    }

    private Values(
            ClassLoader loader,
            ChunkStore store,
            boolean woven,
            ProgramClasses program,
            ProgramStatics statics,
            @Nullable Set<Field> read,
            @Nullable Values current,
            Keying keying) {
        this.keying = keying;
        this.read = read;
        this.statics = statics;
        this.loader = loader;
        this.current = current;
        this.program = program;
        this.woven = woven;
        this.store = store;
        this.pieces = new Pieces(store, this::isOnWorker);
        this.forms = new Forms(this, loader);
        this.refs = new Refs(this);
        this.results = new ResultCopies(this);
        this.ties = new RefTies(this);
        this.constants = new Constants(this);
        this.large = new LargeArguments(this);
        this.largeMerged = new LargeArguments(this);
    }

    /**
     * Stores a value as it is now, and returns a small stand-in that may take its place as an argument whose type is
     * not primitive. The stand-in decodes to the value itself, fetched once and shared like the content of a {@code
     * Ref}. Its objects are not those of a stand-in for another parameter, or of any {@code Ref}.
     */
    public Object byDigest(@Nullable Object value, int parameter) {
        try {
            return Depth.walk(() -> refs.storeAhead(value, parameter));
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot send a captured value", e);
        }
    }

    /** In a {@code Cluster} client: throws if the program has changed the content of a {@code Ref}, and may have seen that wrongly. */
    public void checkRefContents() {
        refs.checkCopied();
    }

    /** Whether two values differ at most in the orders of hash tables. Unlike {@code equals}, it sees a linked table's order. */
    public boolean areAlike(@Nullable Object one, @Nullable Object other) {
        Key digest = SideWalks.tryDigest(this, one);
        return digest == null ? Objects.deepEquals(one, other) : digest.equals(SideWalks.tryDigest(this, other));
    }

    /** The names of an object that is a constant, or null. */
    public byte @Nullable [] namesOf(Object value) {
        return constants.namesOf(value);
    }

    /** What this JVM has under such names. */
    public List<Object> named(byte[] names) {
        return constants.readNames(new Decoder(this, names), new ArrayList<>());
    }

    /** An encoding that names only the constants which one function can tell from copies, whatever other functions read. */
    public Values asSeenBy(Method function) {
        Set<Field> fields = Set.copyOf(StaticScope.resolve(statics.readBy(function), forms));
        return new Values(loader, store, woven, program, statics, fields, null, keying);
    }

    public Values keyed(Keying way) {
        return way == keying
                ? this
                : rekeyed.computeIfAbsent(
                        way, _ -> new Values(loader, store, woven, program, statics, read, null, way));
    }

    /** An encoding with none of the program's constants but those that {@link ReleasedEncoding} names. */
    public Values withReleasedConstants() {
        Values bare = new Values(loader, store, woven, program, statics, Set.of(), null, keying);
        bare.released = new ReleasedEncoding(new Values(loader, store, woven, program, statics, null, bare, keying));
        return bare;
    }

    /** A digest of which static fields hold constants. */
    public Key constantsDigest() {
        return Key.ofContent(program.staticRoots().toString().getBytes(StandardCharsets.UTF_8));
    }

    public List<String> listedCaches() {
        return program.listedCaches();
    }

    /** See {@link ProgramClasses#relisting}. */
    public Values relisting(Set<String> fields) {
        return new Values(loader, store, woven, program.relisting(fields), statics, read, null, keying);
    }

    /** See {@link ProgramStatics#makerOf}. */
    public Key makerOf(Field constant) {
        return statics.makerOf(constant);
    }

    /** See {@link ProgramStatics#lastingMakerOf}. */
    public Key lastingMakerOf(Field constant, Method firstAnswer) {
        return statics.lastingMakerOf(constant, firstAnswer);
    }

    public boolean isOnWorker() {
        return statics.isWorker();
    }

    public boolean isLibrary(Class<?> type) {
        return program.isLibrary(type);
    }

    /** Whether {@code LostFields} is asked before every read of this field of an exception. */
    public boolean checksReadsOf(String exception, Field field) {
        return woven && !program.readsUnchecked(forms.load(exception), field);
    }

    /** See {@link ProgramClasses#mayHaveOldAnswers}. */
    public boolean mayHaveOldAnswers() {
        return program.mayHaveOldAnswers();
    }

    public boolean leadsToFirstAnswer(Method function) {
        return statics.leadsToFirstAnswer(function);
    }

    public boolean mayThrowParts(Method function) {
        return statics.mayThrowParts(function);
    }

    List<StaticField> visible(List<StaticField> fields) {
        Set<Field> only = read;
        return only == null
                ? fields
                : fields.stream()
                        .filter(name -> Stream.ofNullable(StaticScope.resolve(name, forms))
                                .anyMatch(field -> field.isEnumConstant() || only.contains(field)))
                        .toList();
    }

    /** Most programs have none, and its caches would slow their start. */
    BulkStore bulk() {
        BulkStore known = bulk;
        return known != null ? known : makeBulk();
    }

    private synchronized BulkStore makeBulk() {
        BulkStore known = bulk;
        if (known == null) {
            bulk = known = new BulkStore(this);
        }
        return known;
    }

    /** Few programs have any. A race only loses a copy. */
    public SharedResults shared() {
        SharedResults known = shared;
        if (known == null) {
            shared = known = new SharedResults(this);
        }
        return known;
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
            released = known =
                    new ReleasedEncoding(new Values(loader, store, woven, program, statics, read, this, keying));
        }
        return known;
    }

    /** Whether the field with this full name is one that a getter fills, so that a function may store to it in an argument. */
    public boolean isLazy(Object owner, String field) {
        try {
            return forms.bind(owner.getClass()).form() instanceof ObjectForm form && form.layout.isLazy(field);
        } catch (Refusal _) {
            return false;
        }
    }

    /** Whether it is an ordinary object that has no {@code equals} of its own, or whose own fields can change. */
    public boolean hasIdentity(Object value) {
        try {
            return ObjectClasses.ownerOfEquals(value.getClass()) == Object.class
                    || (forms.bind(value.getClass()).form() instanceof ObjectForm form
                            && (form.hasIdentity || !form.layout.fixed));
        } catch (Refusal _) {
            return false; // It cannot be passed at all.
        }
    }

    /** For a tool that holds the values of several programs. Opening a {@code Ref} runs initializers, which need their own program as the context loader. */
    public void openRefsInContext() {
        opensRefsInContext = true;
    }
}
