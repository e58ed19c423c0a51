package dev.knotwork.replication.member;

import dev.knotwork.replication.driver.CheckpointCopy;
import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.driver.RaftNode;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link CheckpointCopy} in the background, so that the member goes on answering its leader and voting. */
final class Fetcher implements RaftNode.Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

    /** A leader repeats its word several times a second, for as long as the member is behind. */
    private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** After so many tries that bring nothing, let another group copy, and then start again. */
    private static final int PATIENCE = 10;

    private static final int RETRY_MILLIS = 500;

    private final MemberContext context;
    private final Semaphore copying;
    private final Runnable onDone;
    private volatile int leader = -1;
    private volatile long wantedNanos;
    private volatile boolean cancelled;
    private volatile @Nullable Thread thread;
    private volatile @Nullable Connection link;
    private volatile @Nullable Position fetched;
    private volatile @Nullable Position empty;

    /** A checkpoint that is ready to install. An empty one makes the member a witness. */
    record Ready(Position at, boolean empty) {}

    /** @param copying lets one group copy at a time, which bounds the extra disk space */
    Fetcher(MemberContext context, Semaphore copying, Runnable onDone) {
        this.context = context;
        this.copying = copying;
        this.onDone = onDone;
    }

    /** The leader in this seat can no longer bring the member up to date from its log. */
    @Override
    public void want(int seat) {
        wantedNanos = System.nanoTime();
        leader = seat;
    }

    /** A leader's log does continue the member's, after all. */
    @Override
    public void unwant() {
        if (isBusy()) {
            leader = -1;
            interrupt();
        }
    }

    @Override
    public void wantEmpty(Position at) {
        empty = at;
        onDone.run();
    }

    boolean isBusy() {
        return leader >= 0;
    }

    /** Starts a copy if one is wanted, and returns a checkpoint once it is ready. */
    @Nullable
    Ready poll() throws InterruptedException {
        Position at = empty;
        if (at != null) {
            cancel();
            return new Ready(at, true);
        }
        Thread running = thread;
        // A request names the cluster that is on the disk, where a new member may not have written it yet.
        if (running == null && leader >= 0 && context.folder().cluster() != HardState.NO_CLUSTER) {
            cancelled = false;
            thread = context.spawn("fetch", this::run);
        } else if (running != null && !running.isAlive() && fetched == null) {
            cancel();
        }
        at = fetched;
        return at == null ? null : new Ready(at, false);
    }

    /** Stops the copy, and removes whatever of it was not installed. */
    void cancel() throws InterruptedException {
        interrupt();
        Thread running = thread;
        if (running != null) {
            running.join();
        }
        thread = null;
        fetched = null;
        empty = null;
        leader = -1;
        try {
            context.folder().discardIncoming();
        } catch (IOException e) {
            LOG.warn("Cannot remove an unfinished copy of {}", context.name(), e);
        }
    }

    private void interrupt() {
        cancelled = true;
        Connection current = link;
        if (current != null) {
            current.close();
        }
    }

    private void run() {
        try {
            for (int seat; (seat = leader) >= 0 && isWanted(); ) {
                if (copying.tryAcquire(RETRY_MILLIS, TimeUnit.MILLISECONDS)) {
                    try {
                        copyFrom(seat);
                    } finally {
                        copying.release();
                    }
                }
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("Cannot copy {}", context.name(), e);
        }
        onDone.run();
    }

    /** It stays with one peer while that delivers, since another's files are not the same. */
    private void copyFrom(int first) throws IOException, InterruptedException {
        CheckpointCopy copy = new CheckpointCopy(context);
        Set<Integer> failed = new HashSet<>();
        for (int failures = 0, seat = first; failures < PATIENCE && isWanted(); ) {
            LOG.info(
                    "{} needs the whole state. Copying it from {}.",
                    context.name(),
                    context.seats().address(seat));
            long before = copy.receivedBytes();
            try (Connection opened = context.transport().connect(seat)) {
                link = opened;
                if (!cancelled) {
                    fetched = copy.fetch(opened, seat, earliestUseful(seat));
                }
            } catch (IOException e) {
                LOG.warn("The copy of {} broke off: {}", context.name(), e.toString());
                boolean useless = e instanceof DamagedDataException || e instanceof RefusedException;
                failures = !useless && copy.receivedBytes() > before ? 0 : failures + 1;
                if (useless || seat != leader) {
                    failed.add(seat);
                    seat = nextSource(failed);
                }
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    private long earliestUseful(int seat) {
        return seat == leader || context.folder().isWitness()
                ? 0
                : context.folder().checkpoint().index() + 1;
    }

    /** The leader if it has not failed, then the holders, then the rest, and then round again. */
    private int nextSource(Set<Integer> failed) {
        if (failed.containsAll(context.seats().others())) {
            failed.clear();
        }
        int leading = leader;
        return context.seats().others().stream()
                .filter(seat -> !failed.contains(seat))
                .max(Comparator.comparing((Integer seat) -> seat == leading)
                        .thenComparing(context.placement()::isHolder))
                .orElseThrow();
    }

    private boolean isWanted() {
        return !cancelled && fetched == null && System.nanoTime() - wantedNanos < WANTED_NANOS;
    }
}
