package dev.knotwork.replication.raft;

import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * The threads of one Ratis server. After a failed write Ratis closes its log under them, and the next to use it throws.
 * That is no reason to halt the process: the member finds its log closed, and deals with the disk.
 */
final class RatisThreads extends ThreadGroup {
    private final BooleanSupplier logHasClosed;

    RatisThreads(ThreadGroup parent, BooleanSupplier logHasClosed) {
        super(parent, "ratis");
        this.logHasClosed = logHasClosed;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable error) {
        if (error instanceof RuntimeException && logHasClosed.getAsBoolean()) {
            LoggerFactory.getLogger(RatisThreads.class).debug("{} ended with its log", thread.getName(), error);
        } else {
            super.uncaughtException(thread, error);
        }
    }
}
