package dev.knotwork.cli;

import java.util.concurrent.locks.LockSupport;

/** Does something if the process is told to end, as by Ctrl-C, before this is closed. */
final class OnInterrupt implements AutoCloseable {
    private final Thread hook;

    OnInterrupt(Runnable action) {
        hook = new Thread(action, "knotwork-interrupted");
        Runtime.getRuntime().addShutdownHook(hook);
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
