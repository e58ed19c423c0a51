package dev.knotwork.worker.call;

import dev.knotwork.guard.runtime.ProgramThreads;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.PinnedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stops the work that an abandoned attempt gave to other threads, as in a parallel stream. Nothing says whose work a
 * pool's thread is doing, so the attempt's copy of the program is spoiled, and all code of that copy is stopped.
 */
final class Orphans {
    private static final long LOOK_MILLIS = 100;
    private static final int LOOKS = 50;

    /** The threads that have been asked since the last look. A walk of the stack at each check would be too slow. */
    private static final Set<Thread> ASKED = PinnedMap.newSet();

    private static volatile boolean isLooking;

    private Orphans() {}

    static void stop(CallDispatcher spoiled, ClassLoader loader) {
        spoiled.needChecks(1);
        look(spoiled, loader, LOOKS);
    }

    private static void look(CallDispatcher spoiled, ClassLoader loader, int looksLeft) {
        ASKED.clear();
        isLooking = looksLeft > 0 && ProgramThreads.mayBeBusy(loader);
        if (isLooking) {
            CompletableFuture.delayedExecutor(LOOK_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> look(spoiled, loader, looksLeft - 1));
        } else {
            spoiled.needChecks(-1);
        }
    }

    /** Whether this thread, which is no strand, is to stop at the check that it has come to. */
    static boolean includeThisThread() {
        Thread thread = Thread.currentThread();
        if (!isLooking || Scope.current() != null || ASKED.contains(thread)) {
            return false;
        }
        CallDispatcher nearest = CallDispatcher.onStack();
        boolean isOrphan = nearest != null && nearest.program.isSpoiled();
        if (!isOrphan) {
            ASKED.add(thread);
        }
        return isOrphan;
    }
}
