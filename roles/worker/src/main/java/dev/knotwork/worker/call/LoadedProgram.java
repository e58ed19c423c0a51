package dev.knotwork.worker.call;

import dev.knotwork.code.BundleLoader;
import dev.knotwork.code.Program;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.RunLane;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One bundle on this worker, and the runs that use it.
 *
 * <p>Unloading ends a program's threads, after which its code may misbehave. So a run claims a program before any of its
 * code runs there, and a program is unloaded only while no open run has claimed it. A cancelled run's code may still be
 * going then, and {@link Body} discards what it returns.
 */
final class LoadedProgram {
    final Key bundle;
    final CallDispatcher dispatcher;

    private final Programs programs;

    private final Set<RunLane> runs = ConcurrentHashMap.newKeySet();

    /** Many strands may wait for one download, and the scheduler's thread must not. */
    private final ReentrantLock loading = new ReentrantLock();

    private volatile @Nullable Program program;
    private volatile boolean unloaded;

    /** When it was last seen in use. Only the scheduler's thread uses this and {@link #weighed}. */
    long usedAt;

    boolean weighed;

    /** What its static fields held when it was last weighed. */
    volatile long heapBytes;

    LoadedProgram(Key bundle, Programs programs, KeyCache<Outcome> results) {
        this.bundle = bundle;
        this.programs = programs;
        this.dispatcher = new CallDispatcher(results, this);
    }

    /** One of its functions, or its like in a fresh copy, which will stay loaded while this run is open. */
    Function claim(Function function, RunLane run) {
        return claim(run) ? function : programs.again(function, run);
    }

    /** Keeps it loaded for as long as a run is open. Returns false if it is too late for that. */
    boolean claim(RunLane run) {
        if (runs.contains(run)) {
            return true;
        }
        synchronized (this) {
            if (!unloaded) {
                runs.add(run);
            }
            return !unloaded;
        }
    }

    /** Drops the claims of runs that have closed, and returns whether none is left. */
    boolean isIdle(Set<RunLane> open) {
        runs.retainAll(open);
        return runs.isEmpty();
    }

    /** Returns false if a run has just claimed it. */
    synchronized boolean tryUnload() {
        unloaded = runs.isEmpty();
        return unloaded;
    }

    boolean isUnloaded() {
        return unloaded;
    }

    Program load(ChunkStore chunks) {
        loading.lock();
        try {
            Program known = program;
            if (known == null) {
                known = Program.load(bundle, chunks, dispatcher);
                dispatcher.loader = known.loader();
                // Every call passes this lock first, so none of the program's code runs meanwhile.
                ((BundleLoader) known.loader()).asContext(((Suspects.Owner) known.loader()).suspects()::initialize);
                program = known;
            }
            return known;
        } finally {
            loading.unlock();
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
