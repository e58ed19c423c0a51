package dev.knotwork.coordinator.member;

import dev.knotwork.protocol.Loop;
import dev.knotwork.replication.Group;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's entries on their way into the log. One that fails is tried again, so it may be applied twice. Nothing
 * happens outside {@link #tick}, so a leader that has stepped down neither retries nor answers.
 */
public final class Appends {
    private static final Logger LOG = LoggerFactory.getLogger(Appends.class);
    private static final long RETRY_NANOS = 100_000_000;

    private final Loop loop;
    private final Group group;
    private final ArrayDeque<Runnable> applied = new ArrayDeque<>();
    private final ArrayDeque<Retry> retries = new ArrayDeque<>();
    private int underWay;

    private record Retry(long at, byte[] entry, Runnable then) {}

    public Appends(Loop loop, Group group) {
        this.loop = loop;
        this.group = group;
    }

    /** Appends an entry, and runs an action once it is on a majority's disks and applied here. */
    public void append(byte[] entry, Runnable then) {
        underWay++;
        attempt(entry, then);
    }

    public int underWay() {
        return underWay;
    }

    /** Returns when to call it again. */
    public long tick(long now) {
        while (!applied.isEmpty()) {
            underWay--;
            applied.removeFirst().run();
        }
        while (!retries.isEmpty() && retries.getFirst().at() <= now) {
            Retry retry = retries.removeFirst();
            attempt(retry.entry(), retry.then());
        }
        return retries.isEmpty() ? Long.MAX_VALUE : retries.getFirst().at();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback takes the failure too.
    private void attempt(byte[] entry, Runnable then) {
        group.append(entry)
                .whenComplete((unused, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        applied.add(then);
                    } else {
                        LOG.debug("An append failed", failure);
                        retries.add(new Retry(loop.now() + RETRY_NANOS, entry, then));
                    }
                }));
    }
}
