package dev.knotwork.replication.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.RaftLog;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Applies entries to a {@link Replica}, takes its checkpoints, and trims the log behind them. */
final class ReplicaDriver {
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int IDLE_CHECKPOINTS = 3;
    private static final int TRIMMED_SEGMENTS = 2;

    /** For so long after giving out a checkpoint, more log is kept, since its taker needs time to open it. */
    private static final long COPY_GRACE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final int COPY_FACTOR = 3;

    private final MemberContext context;
    private final MemberFolder folder;
    private final LogFiles log;
    private final Replica replica;
    private final Verdicts verdicts;
    private final LongSupplier everyoneHas;
    private final LongSupplier settled;
    private final LongConsumer compact;
    private final long openedAt;
    private final AtomicInteger idleCheckpointsDue = new AtomicInteger(IDLE_CHECKPOINTS);
    private volatile Position applied;
    private volatile long checkpointNanos = System.nanoTime();
    private long bytesSinceCheckpoint;
    private long bytesSinceTrim;
    private long copyDeadlineNanos = System.nanoTime();

    @GuardedBy("this")
    private boolean stopped;

    private interface Step {
        void run() throws IOException;
    }

    /** @param compact has Raft forget the entries up to an index, before their files go */
    ReplicaDriver(
            MemberContext context,
            LogFiles log,
            Replica replica,
            Verdicts verdicts,
            LongSupplier everyoneHas,
            LongSupplier settled,
            LongConsumer compact)
            throws IOException {
        this.context = context;
        this.log = log;
        this.replica = replica;
        this.verdicts = verdicts;
        this.everyoneHas = everyoneHas;
        this.settled = settled;
        this.compact = compact;
        folder = context.folder();
        applied = folder.checkpoint();
        openedAt = Math.max(replica.openedAt(), Position.FOUNDING.index());
        if (openedAt < applied.index()) {
            throw new DamagedDataException(folder.state() + " ends at " + openedAt + ", before its last checkpoint");
        }
    }

    /**
     * A crash may fall between the replica's checkpoint and its record here. What the replica has was committed, and a
     * leader cannot wait to learn that again, since its majority may need a copy first.
     *
     * @return the index of the last entry that is applied
     */
    long skipWhatTheReplicaHas(RaftLog entries) {
        if (openedAt <= entries.lastIndex()) {
            applied = entries.position(openedAt);
        }
        return applied.index();
    }

    /** Returns false if this or an earlier step failed, or the driver has stopped. */
    boolean apply(Entry entry) {
        return guard(() -> {
            if (entry.index > openedAt && entry.size > 0) {
                if (!folder.isWitness()) {
                    byte[] data = entry.data;
                    boolean whole = replica.apply(
                            entry.index,
                            ByteBuffer.wrap(data != null ? data : log.read(entry))
                                    .asReadOnlyBuffer(),
                            log.fileOf(entry),
                            LogFiles.dataOffset(entry),
                            verdicts.covers(entry));
                    verdicts.applied(entry, whole);
                }
                idleCheckpointsDue.set(IDLE_CHECKPOINTS);
            } else if (entry.position().era() > applied.era()) {
                // Every term begins with an empty entry.
                if (entry.index <= openedAt) {
                    throw new DamagedDataException(folder.state() + " ends at " + openedAt + ", beyond its log");
                }
                replica.resumed(entry.index);
            }
            applied = entry.position();
            bytesSinceCheckpoint += entry.size;
            bytesSinceTrim += entry.size;
            // The replica's files may be the log's too, and then take their room until the log drops them as well.
            boolean frees = replica.wantsCheckpoint();
            if (frees) {
                log.endFileOf(entry);
            }
            boolean due = hasReplayed() && (frees || isCheckpointDue());
            if (due) {
                checkpoint();
            }
            if (due || bytesSinceTrim >= context.settings().segmentBytes()) {
                // A little as the log grows: freeing many segments at once stalls every sync on the disk.
                trim(frees ? 0 : context.settings().checkpointBytes(), log.startAfter(TRIMMED_SEGMENTS));
            }
        });
    }

    /** Pins a checkpoint for a peer, which will need the log from there on. */
    synchronized Pin offerCheckpoint() throws IOException {
        Pin pin = pin();
        copyDeadlineNanos = System.nanoTime() + COPY_GRACE_NANOS;
        return pin;
    }

    /** Takes a checkpoint, and holds its files before a later one can remove them. */
    synchronized Pin pin() throws IOException {
        if (stopped || !hasReplayed() || folder.isWitness()) {
            throw new RefusedException("The replica is not ready");
        }
        try {
            List<Replica.Part> parts = checkpoint();
            return new Pin(folder.cluster(), folder.checkpoint(), folder.state(), parts);
        } catch (IOException | UncheckedIOException e) {
            stopped = true;
            context.onFailure().accept(e);
            throw new RefusedException("The checkpoint failed");
        }
    }

    /** A replica may free space only some checkpoints after an entry told it to, so a few follow the last entry. */
    void checkpointIfStale() {
        if (idleCheckpointsDue.get() > 0 && System.nanoTime() - checkpointNanos > STALE_NANOS && hasReplayed()) {
            idleCheckpointsDue.decrementAndGet();
            checkpointNanos = System.nanoTime();
            context.spawn(
                    "checkpoint",
                    () -> guard(() -> {
                        checkpoint();
                        trim(0, Long.MAX_VALUE);
                    }));
        }
    }

    /** Applies nothing more. A last checkpoint spares the next start from applying the log again. */
    synchronized void stop(boolean checkpoint) {
        if (checkpoint && bytesSinceCheckpoint > 0 && hasReplayed()) {
            guard(this::checkpoint);
        }
        stopped = true;
    }

    /** The replica may have opened at an entry that the log has lost. */
    private boolean hasReplayed() {
        return applied.index() >= openedAt;
    }

    private boolean isCheckpointDue() {
        return bytesSinceCheckpoint >= context.settings().checkpointBytes()
                || applied.index() - folder.checkpoint().index() >= LogSizes.KEPT_ENTRIES / 4;
    }

    private List<Replica.Part> checkpoint() throws IOException {
        List<Replica.Part> parts = replica.checkpoint(applied.index());
        folder.checkpointed(applied);
        bytesSinceCheckpoint = 0;
        checkpointNanos = System.nanoTime();
        return parts;
    }

    /** Drops what every member has, and for a member that lags keeps only so much. */
    private void trim(long spareBytes, long limit) throws IOException {
        bytesSinceTrim = 0;
        long unwanted = Math.min(everyoneHas.getAsLong(), log.startOfLast(spareBytes));
        long checkpoint = folder.checkpoint().index();
        long kept = context.settings().keptBytes() * (copyDeadlineNanos - System.nanoTime() > 0 ? COPY_FACTOR : 1);
        long from = spareBytes == 0 ? log.startOfLast(kept) : Math.min(log.startOfLast(kept), startForHolders());
        long budget = Math.max(from, checkpoint - LogSizes.KEPT_ENTRIES);
        // The first entry that stays is the log's base, whose term is needed to send the one after it.
        long start = log.startIfTrimmed(Math.min(Math.min(checkpoint, limit), Math.max(unwanted, budget)));
        compact.accept(start);
        log.trim(start);
    }

    /** Where the log must start for every holder to go on from it, unless it is too late or too long for that. */
    private long startForHolders() {
        long held = settled.getAsLong();
        boolean reaches = held
                >= Math.max(
                        log.startAfter(0), log.startOfLast(context.settings().holderBytes()));
        return reaches ? held : Long.MAX_VALUE;
    }

    /** Runs a step on the replica, unless an earlier one failed. */
    private synchronized boolean guard(Step step) {
        if (stopped) {
            return false;
        }
        try {
            step.run();
            return true;
        } catch (IOException | UncheckedIOException e) {
            context.onFailure().accept(e);
        } catch (RuntimeException | Error e) {
            context.threads().uncaughtException(Thread.currentThread(), e);
        }
        stopped = true;
        return false;
    }
}
