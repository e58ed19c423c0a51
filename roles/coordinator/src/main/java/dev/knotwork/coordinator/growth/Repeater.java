package dev.knotwork.coordinator.growth;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step on a thread of its own until it is done. A failure is logged, and the step is tried again. */
public final class Repeater implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Repeater.class);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    public enum Next {
        NOW,
        SOON,
        DONE
    }

    public interface Step {
        Next take() throws IOException;
    }

    private volatile boolean closed;

    /** @param effect what a failure means, for the log */
    public Repeater(String name, String effect, Step step) {
        Thread.ofPlatform().daemon().name(name).start(() -> repeat(effect, step));
    }

    private void repeat(String effect, Step step) {
        for (Next next = Next.NOW; next != Next.DONE && !closed; ) {
            try {
                next = step.take();
                if (next == Next.SOON) {
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("{}: {}", effect, e.toString());
                LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
            }
        }
    }

    /** Every step may stop at any point, so this does not wait. An interrupt would close the files of a store. */
    @Override
    public void close() {
        closed = true;
    }
}
