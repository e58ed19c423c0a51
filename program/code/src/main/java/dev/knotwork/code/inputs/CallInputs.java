package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.settings.Bindings;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.jar.JarFile;

/** What one attempt at a call has had of its machine. */
public final class CallInputs {
    final TemporaryFiles temporary = new TemporaryFiles();
    final Processes processes = new Processes();

    /** They are noted only for a first answer. */
    public final Bindings bindings = new Bindings();

    /** See {@link JarFileSystems}. */
    final Map<Path, FileSystem> fileSystems = new ConcurrentHashMap<>();

    /** Those that it has not found, nor opened since. */
    final Map<Path, JarFileSystems.Miss> missedJars = new ConcurrentHashMap<>();

    final Map<Object, JarFile> jars = Collections.synchronizedMap(new WeakHashMap<>());

    /** See {@link NullMessages}. */
    volatile boolean mayNameVariable;

    /** Its outcome, or a {@code Ref} that it has made, may hold what other calls of its run have put in a cache. */
    volatile boolean hasCopiedCache;

    /** The same, where such a cache is known to exist. */
    private volatile boolean hasCopiedLiveCache;

    /** It has been given such an outcome, whose {@code Ref}s it could hand on unopened. */
    volatile boolean wasGivenCache;

    /** See {@link OutsideUse}. */
    volatile boolean hasUsedOutside;

    private final ConcurrentSkipListSet<Key> contained =
            new ConcurrentSkipListSet<>(Comparator.comparingLong(Key::high).thenComparingLong(Key::low));

    private final AtomicReference<Circumstances> circumstances = new AtomicReference<>(Circumstances.NONE);

    /** Those of the harms that it came of. */
    public Circumstances circumstances() {
        return Objects.requireNonNull(circumstances.get());
    }

    /** Returns whether they are its first. */
    boolean restOn(Circumstances more) {
        return circumstances.getAndAccumulate(more, Circumstances::and) == Circumstances.NONE;
    }

    /**
     * A cache with something in it goes into its outcome, or into a {@code Ref}.
     *
     * @param mayShare whether its code can come to a cache that other calls fill
     * @param isLive whether this copy of the program has one by now
     */
    public void copyingFilledCache(boolean mayShare, boolean isLive) {
        if (mayShare || wasGivenCache) {
            hasCopiedCache = true;
        }
        if (isLive || wasGivenCache) {
            hasCopiedLiveCache = true;
        }
    }

    /** Throws if a first answer, which every later run gets, may hold what this run has cached. */
    public void requireNoCacheIn(byte[] firstAnswer, String function) {
        if (hasCopiedLiveCache || (wasGivenCache && !Envelope.names(firstAnswer).isEmpty())) {
            throw new KnotworkException(
                    function + " accepts its first answer, and that has a filled @Cache field, which"
                            + " may hold what other calls of this run have cached. Later runs would get that too. Return the"
                            + " field empty, or make it a plain HashMap or ConcurrentHashMap, which is saved without its entries.");
        }
    }

    /** It has been given a contained failure, or a result that came of one. */
    public void cameOf(Key containedCall) {
        if (contained.add(containedCall)) {
            HeldNames.hold(containedCall);
        }
    }

    /** It has used a cache, which may hold something that came of one. */
    public void mayComeOf(Key containedCall) {
        if (contained.add(containedCall)) {
            contained.add(Footnote.THROUGH_CACHE);
        }
    }

    /** For an attempt that is to stop. Its thread may be reading a process's pipe, where nothing else reaches it. */
    public void killProcesses() {
        processes.release(true);
    }

    public List<Key> contained() {
        return contained.stream().limit(Footnote.MOST_CONTAINED + 1).toList();
    }
}
