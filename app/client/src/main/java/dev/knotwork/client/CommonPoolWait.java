package dev.knotwork.client;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/**
 * Lets the common pool go on with its other tasks while one of its threads waits for a call, since that wait uses none of
 * this machine's cores. A program's own pool is left alone, since its size may be meant as a limit.
 */
public final class CommonPoolWait implements ForkJoinPool.ManagedBlocker {
    /** The pool has 256 spare threads, and fails a wait of the program's own if none is left. */
    private static final Semaphore SPARES = new Semaphore(192);

    private final Runnable wait;
    private boolean hasBegun;

    private CommonPoolWait(Runnable wait) {
        this.wait = wait;
    }

    /** Runs a wait, on any thread. */
    public static void during(Runnable wait) {
        CommonPoolWait blocker = new CommonPoolWait(wait);
        if (ForkJoinPool.commonPool().equals(ForkJoinTask.getPool())
                && ForkJoinPool.getCommonPoolParallelism() > 1
                && SPARES.tryAcquire()) {
            try {
                ForkJoinPool.managedBlock(blocker);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RejectedExecutionException _) {
                // The program has used up the spare threads itself.
            } finally {
                SPARES.release();
            }
        }
        if (!blocker.hasBegun) {
            wait.run();
        }
    }

    @Override
    public boolean block() {
        hasBegun = true;
        wait.run();
        return true;
    }

    @Override
    public boolean isReleasable() {
        return hasBegun;
    }
}
