package dev.knotwork.cli.common;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.Session;
import java.util.concurrent.locks.LockSupport;

/** Does something if the process is told to end, as by Ctrl-C, before this is closed. */
public final class OnInterrupt implements AutoCloseable {
    private final Thread hook;

    public OnInterrupt(Runnable action) {
        hook = new Thread(action, "knotwork-interrupted");
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Cancels a run if the process is told to end. */
    public static OnInterrupt cancelling(String run, Runnable cancel) {
        return new OnInterrupt(() -> cancel(run, cancel));
    }

    /** Cancels a run, and says whether that worked. */
    public static void cancel(String run, Runnable cancel) {
        try {
            cancel.run();
            Session.STANDARD_ERROR.accept("Cancelled the unfinished calls of run " + run + ". Results stay saved.");
        } catch (KnotworkException e) {
            Session.STANDARD_ERROR.accept(e.getMessage() + " To stop the run later: knotwork cancel " + run);
        }
    }

    /** Never returns once the process is ending, so that the errors which the action causes are not reported. */
    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException ending) {
            while (true) {
                LockSupport.park();
            }
        }
    }
}
