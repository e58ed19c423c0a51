package dev.knotwork.worker.call;

import dev.knotwork.code.branch.Lessons;
import dev.knotwork.code.bundle.BundleLoader;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.load.Program;
import dev.knotwork.guard.runtime.ProgramThreads;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.RunLane;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a bundle on this worker, and the runs that use it.
 *
 * <p>Unloading ends a program's threads, after which its code may misbehave. So a run claims a program before any of its
 * code runs there, and a sound program is unloaded only while no open run has claimed it.
 *
 * <p>A program that {@linkplain Program#hasOwnCaches has caches of its own} gets copies for each run, since in plain Java
 * what is in those dies with the process. None of its code runs in the copy that all runs share. The same holds from when a
 * program has loaded a native library, since the JVM binds a native method for good. A copy whose run has made no cache and
 * loaded no such library is as good as new, and passes to a later run.
 *
 * <p>A copy is <em>spoiled</em> once an attempt that has used a cache is stopped, starts over or meets a fault. The cache may then
 * hold a fallback, a failed future, or one that nobody will complete. Nothing says who has seen that, so {@link Body}
 * accepts no further outcome from the copy, and runs each attempt again in another.
 */
final class LoadedProgram {
    /**
     * Names a copy.
     *
     * @param tier how many spoiled copies its attempts have had to leave. Keeping those apart from new calls, their own
     *     callees included, lets them end however often new calls are stopped. It is {@link #ALONE} for the copy that
     *     has one thread at a time.
     * @param owner the only run that it serves, or null if it serves all
     */
    record Name(Key bundle, int tier, @Nullable RunLane owner) {
        static Name shared(Key bundle) {
            return new Name(bundle, 0, null);
        }
    }

    private static final int ALONE = -1;

    /** Its owner changes when it {@linkplain #passTo passes} to another run. */
    volatile Name name;

    final Turnstile turnstile = new Turnstile(this);
    final HelperCaches helperCaches = new HelperCaches(this);
    final CachedFailures cachedFailures = new CachedFailures();
    final CallDispatcher dispatcher;
    final Lessons lessons;

    /** How many initializers its attempts are in. Those cannot be stopped, and may be waiting for the program's threads. */
    final AtomicInteger initializers = new AtomicInteger();

    /** The bundle stays stored while this very object lives, so no table is keyed by it. */
    private final Key held;

    private final Programs programs;
    private final int lessonsAtFirst;

    /** When each run claimed it. */
    private final Map<RunLane, Long> runs = new PinnedMap<>();

    private final ClosedRuns closedRuns = new ClosedRuns();

    /** Many strands may wait for one download, and the scheduler's thread must not. */
    private final ReentrantLock loading = new ReentrantLock();

    private final ReentrantLock surveying = new ReentrantLock();
    private final Map<Map.Entry<Routine, String>, String> surveys = new HashMap<>();

    private volatile @Nullable Program program;
    private volatile boolean hasOwnCaches;
    private volatile boolean unloaded;
    private volatile boolean spoiled;

    /** No run has a claim on it, and none of its code is running. */
    private volatile boolean isAtRest;

    /** It has served an earlier run, which may have left a task with the JDK, such as a delayed one. */
    private volatile boolean hasPassed;

    /** A cache has been used on a thread that the program started, for an attempt that nobody can name. */
    private volatile boolean anyMayUseCaches;

    private volatile boolean hasUsedCaches;

    /** An attempt that gave work to other threads has been abandoned since the copy was last idle. */
    private volatile boolean mayHaveOrphans;

    /** The latest refusal or passing fault on such a thread. Only its words are kept, which hold no class. */
    private volatile @Nullable String stray;

    /** When it was last seen in use. Only the scheduler's thread uses this and {@link #weighed}. */
    long usedAt;

    boolean weighed;

    /** What its static fields held when it was last weighed. */
    volatile long heapBytes;

    LoadedProgram(Name name, Programs programs, KeyCache<Outcome> results, Lessons lessons) {
        this.name = name;
        held = new Key(name.bundle.high(), name.bundle.low());
        this.lessons = lessons;
        lessonsAtFirst = lessons.count();
        this.programs = programs;
        this.dispatcher = new CallDispatcher(results, this);
    }

    /** One of its functions, or its like in the copy for new calls, which will stay loaded while this run is open. */
    Function claim(Function function, RunLane run) {
        return name.tier == 0 && name.owner == ownerFor(run) && claim(run)
                ? function
                : programs.again(function, 0, run);
    }

    /** The owner of the copies in which a run's calls belong. It is null until the program has been fetched. */
    @Nullable
    RunLane ownerFor(RunLane run) {
        boolean isForOneRun = hasOwnCaches
                || name.owner != null
                || (program != null && dispatcher.machine().footnotes.haveBoundLibrary());
        return isForOneRun ? run : null;
    }

    /** The like of one of its functions in a copy of the next tier. */
    Function afresh(Function function, RunLane run) {
        return programs.again(function, name.tier + 1, run);
    }

    /** The like of a function in the copy for those that run {@link Alone}. */
    Function alone(Function function, RunLane run) {
        return programs.again(function, ALONE, run);
    }

    /** Whether a new copy would begin with more {@link Lessons} than this one did. */
    boolean isOutlearned() {
        return lessons.count() > lessonsAtFirst;
    }

    boolean hasUsedCaches() {
        return hasUsedCaches;
    }

    /** Whether a run that has yet to use it must have a new copy, as a new process would load a native library's new version. */
    boolean isOutdatedFor(RunLane run) {
        return program != null
                && !runs.containsKey(run)
                && dispatcher.machine().footnotes.areOutdated();
    }

    /** Keeps it loaded for as long as a run is open. Returns false if it is too late for that. */
    boolean claim(RunLane run) {
        if (spoiled) {
            return false;
        }
        if (runs.containsKey(run)) {
            return true;
        }
        return Pinned.get(this, () -> {
            boolean isFree = !unloaded && (name.owner == null || name.owner == run);
            if (isFree) {
                runs.put(run, System.nanoTime());
                isAtRest = false;
            }
            return isFree;
        });
    }

    /** Whether a later run could not tell it from a new copy, once it is at rest. */
    boolean isAsGoodAsNew() {
        Program known = program;
        return known != null
                && name.tier == 0
                && !spoiled
                && !known.mayHaveMadeCaches()
                && cachedFailures.isEmpty()
                && !dispatcher.machine().footnotes.haveBoundLibrary()
                && !dispatcher.machine().footnotes.areOutdated()
                && !dispatcher.machine().faults().isSpoiled();
    }

    /** Makes a closed run's copy that of another run of the same bundle, if it can. */
    boolean passTo(Name next, RunLane run) {
        return isAtRest
                && name.owner != null
                && name.bundle.equals(next.bundle)
                && isAsGoodAsNew()
                && Pinned.get(this, () -> {
                    if (!isAtRest || unloaded) {
                        return false;
                    }
                    hasPassed = true;
                    name = next;
                    return claim(run);
                });
    }

    /** Each {@code forget} or {@code drop} can give a client's code a new bundle, and a service's run stays open through many. */
    void dropOutdatedClaims(Set<LoadedProgram> all, Predicate<Key> hasWork) {
        runs.forEach((run, since) -> {
            if (all.stream()
                            .anyMatch(other ->
                                    other.runs.getOrDefault(run, since) - since > 0 && differsInSaltsFrom(other))
                    && !hasWork.test(name.bundle)) {
                runs.remove(run);
                tryUnload(); // Kept as an idle one, it would keep its bundle stored too.
            }
        });
    }

    private boolean differsInSaltsFrom(LoadedProgram other) {
        Program own = program;
        Program others = other.program;
        return own != null && others != null && own.isSameCodeUnderOtherSalts(others);
    }

    /** Drops the claims of runs that have closed, and returns whether none is left. */
    boolean isIdle(Set<RunLane> open) {
        runs.keySet().stream().filter(run -> !open.contains(run)).forEach(closedRuns::add);
        runs.keySet().retainAll(open);
        if (closedRuns.haveAllStopped() && runs.isEmpty() && !isAtRest && !hasThreadsAtWork()) {
            Pinned.run(this, () -> isAtRest = runs.isEmpty());
        }
        return runs.isEmpty();
    }

    private boolean hasThreadsAtWork() {
        ClassLoader loader = dispatcher.loader;
        return loader != null && ProgramThreads.mayBeBusy(loader);
    }

    /** One that waits now may have a task for later, and so may the common pool, for any program. */
    boolean hasThreads() {
        ClassLoader loader = dispatcher.loader;
        return loader != null
                && (ProgramThreads.anyIsAlive(loader)
                        || ForkJoinPool.commonPool().getDelayedTaskCount() > 0);
    }

    boolean hasOpenRuns() {
        return !runs.isEmpty();
    }

    /**
     * An attempt that gave work to other threads has been abandoned. Stopping those costs the copy, so it is put off
     * until that is idle, unless the attempt had to be stopped itself.
     */
    void mayHaveOrphans(boolean isUrgent) {
        mayHaveOrphans = true;
        if (isUrgent) {
            stopOrphans();
        }
    }

    void stopOrphans() {
        ClassLoader loader = dispatcher.loader;
        if (mayHaveOrphans && loader != null) {
            mayHaveOrphans = false;
            if (ProgramThreads.mayBeBusy(loader)) {
                spoil();
                Orphans.stop(dispatcher, loader);
            }
        }
    }

    /** Returns false if a run has just claimed it. */
    boolean tryUnload() {
        return Pinned.get(this, () -> {
            unloaded = (spoiled && initializers.get() == 0) || runs.isEmpty();
            spoiled |= unloaded;
            return unloaded;
        });
    }

    boolean isUnloaded() {
        return unloaded;
    }

    /** It is true of an unloaded copy too, in which a cancelled run's code may still be going. */
    boolean isSpoiled() {
        return spoiled;
    }

    void spoil() {
        Pinned.run(this, () -> spoiled = true);
    }

    /** Call it after either of an attempt's two notes has been set, and before the program's code goes on. */
    void spoilIfLeftHalfMade(Attempt attempt) {
        if (attempt.disturbedIn == this && (attempt.usesCaches || anyMayUseCaches)) {
            spoil();
        }
    }

    void usingCacheOnOtherThread() {
        if (hasPassed && !spoiled) {
            spoil(); // Nothing says which run this thread works for.
        }
        if (!anyMayUseCaches) {
            anyMayUseCaches = true;
        }
        helperCaches.using();
    }

    void usingCache() {
        if (!hasUsedCaches) {
            hasUsedCaches = true;
        }
        if (stray != null) {
            spoil();
        }
    }

    /** Nothing says whose thread has been disturbed, so it may be that of any attempt that uses a cache. */
    void strayed(Throwable cause) {
        stray = cause.getMessage();
        if (hasUsedCaches) {
            spoil();
        }
    }

    @Nullable
    String stray() {
        return stray;
    }

    /** Whether it may have got hold of one that the program vouches for, where it can leave anything. */
    boolean mayUseOwnCaches(Attempt attempt) {
        return hasOwnCaches && (anyMayUseCaches || attempt.usesCaches);
    }

    /** Whether this attempt's code may have got hold of something that a cache shares. */
    boolean mayUseCaches(@Nullable UserStrand strand) {
        return anyMayUseCaches || (strand != null && strand.frame.usesCaches);
    }

    Program load(ChunkStore chunks) {
        Program known = program;
        return known != null ? known : fetch(chunks);
    }

    private Program fetch(ChunkStore chunks) {
        loading.lock();
        try {
            Program known = program;
            if (known == null) {
                known = Program.load(held, chunks, dispatcher);
                hasOwnCaches = known.hasOwnCaches();
                dispatcher.loader = known.loader();
                // Every call waits for this lock, so none of the program's code runs meanwhile.
                ((BundleLoader) known.loader()).asContext(((Suspects.Owner) known.loader()).suspects()::initialize);
                program = known;
            }
            return known;
        } finally {
            loading.unlock();
        }
    }

    /** What a {@link FieldSurvey} adds to an error. It is dear, so a routine's first call with a refusal stands for the rest. */
    String survey(Routine routine, String refusal, byte[] arguments) {
        surveying.lock();
        try {
            return surveys.computeIfAbsent(
                    Map.entry(routine, refusal), _ -> FieldSurvey.of(routine, arguments, programs.chunks()));
        } finally {
            surveying.unlock();
        }
    }

    /** Null until it has been fetched. */
    @Nullable
    Program program() {
        return program;
    }

    long classBytes() {
        Program known = program;
        return known == null ? 0 : ((BundleLoader) known.loader()).definedBytes();
    }
}
