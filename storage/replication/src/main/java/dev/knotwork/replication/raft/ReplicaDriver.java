package dev.knotwork.replication.raft;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedRunnable;

/** Drives a {@link Replica} from Ratis's log, takes its checkpoints, and trims the log behind them. */
final class ReplicaDriver extends BaseStateMachine {
    private static final CompletableFuture<Message> APPLIED = CompletableFuture.completedFuture(Message.EMPTY);
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int IDLE_CHECKPOINTS = 3;
    private static final int TRIMMED_SEGMENTS = 2;

    /** For so long after giving out a checkpoint, more log is kept, since its taker needs time to open it. */
    private static final long COPY_GRACE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final int COPY_FACTOR = 3;

    private final MemberContext context;
    private final MemberFolder folder;
    private final LogFiles logFiles;
    private final Replica replica;
    private final long openedAt;
    private final CompletableFuture<RaftServer.Division> division = new CompletableFuture<>();

    /** Held around each apply and checkpoint. */
    private final Object applying = new Object();

    private long bytesSinceCheckpoint;
    private long bytesSinceTrim;
    private long copyDeadlineNanos = System.nanoTime();
    private volatile long checkpointNanos = System.nanoTime();
    private final AtomicInteger idleCheckpointsDue = new AtomicInteger(IDLE_CHECKPOINTS);
    private volatile boolean stopped;

    /** Guarded by the division's monitor, under which Ratis changes roles. */
    private boolean leading;

    ReplicaDriver(MemberContext context, Replica replica) throws IOException {
        this.context = context;
        this.replica = replica;
        folder = context.folder();
        logFiles = folder.log();
        openedAt = Math.max(replica.openedAt(), MemberFolder.FOUNDING.getIndex());
        if (openedAt < folder.checkpoint().getIndex()) {
            throw new IOException(folder.state() + " ends at " + openedAt + ", before its last checkpoint");
        }
        setLastAppliedTermIndex(folder.checkpoint());
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        division.complete(server.getDivision(group));
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return new FileListSnapshotInfo(List.<FileInfo>of(), folder.checkpoint());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        boolean applied = guard(() -> {
            if (entry.getIndex() > openedAt) {
                replica.apply(entry.getIndex(), data.asReadOnlyByteBuffer().slice());
            }
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            bytesSinceCheckpoint += data.size();
            idleCheckpointsDue.set(IDLE_CHECKPOINTS);
            if (hasReplayed() && isCheckpointDue(entry.getIndex())) {
                checkpoint();
            }
            bytesSinceTrim += data.size();
            if (bytesSinceTrim >= context.settings().segmentBytes() || bytesSinceCheckpoint == 0) {
                // A little as the log grows: freeing many segments at once stalls every sync on the disk.
                trim(context.settings().checkpointBytes(), logFiles.startAfter(TRIMMED_SEGMENTS));
            }
        });
        return applied ? APPLIED : CompletableFuture.failedFuture(new IOException("The replica has stopped"));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        guard(() -> updateLastAppliedTermIndex(term, index));
    }

    /** Takes a checkpoint for a peer, and opens its files before a later one can remove them. */
    CheckpointCopy.Offer offerCheckpoint() throws IOException {
        synchronized (applying) {
            if (stopped || !hasReplayed()) {
                throw new Connection.RefusedException("The replica is not ready");
            }
            try {
                List<Replica.Part> parts = checkpoint();
                copyDeadlineNanos = System.nanoTime() + COPY_GRACE_NANOS;
                return new CheckpointCopy.Offer(folder.checkpoint(), folder.state(), parts);
            } catch (IOException | UncheckedIOException e) {
                stopped = true;
                context.onFailure().accept(e);
                throw new Connection.RefusedException("The checkpoint failed");
            }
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

    /** Whether Ratis has closed the log, which it also does by itself when a write fails. */
    boolean logHasClosed() {
        return division.isDone() && !division.join().getRaftLog().isOpened();
    }

    /** Applies nothing more. A last checkpoint spares the next start from applying the log again. */
    void stop(boolean checkpoint) {
        synchronized (applying) {
            if (checkpoint && bytesSinceCheckpoint > 0 && hasReplayed()) {
                guard(this::checkpoint);
            }
            stopped = true;
        }
    }

    /** The replica may have opened at a later entry than the last checkpoint that was recorded here. */
    private boolean hasReplayed() {
        return getLastAppliedTermIndex().getIndex() >= openedAt;
    }

    private boolean isCheckpointDue(long index) {
        return bytesSinceCheckpoint >= context.settings().checkpointBytes()
                || replica.wantsCheckpoint()
                || index - folder.checkpoint().getIndex() >= Settings.KEPT_ENTRIES / 4;
    }

    private List<Replica.Part> checkpoint() throws IOException {
        TermIndex at = getLastAppliedTermIndex();
        List<Replica.Part> parts = replica.checkpoint(at.getIndex());
        folder.checkpointed(at);
        bytesSinceCheckpoint = 0;
        checkpointNanos = System.nanoTime();
        return parts;
    }

    /** Drops what every member has, and for a member that lags keeps only so much. */
    private void trim(long spareBytes, long limit) throws IOException {
        bytesSinceTrim = 0;
        Collection<CommitInfoProto> members = division.join().getCommitInfos();
        long everyoneHas = members.size() < context.seats().count()
                ? 0
                : members.stream()
                        .mapToLong(CommitInfoProto::getCommitIndex)
                        .min()
                        .orElse(0);
        long unwanted = Math.min(everyoneHas, logFiles.startOfLast(spareBytes));
        long checkpoint = folder.checkpoint().getIndex();
        long kept = context.settings().keptBytes() * (copyDeadlineNanos - System.nanoTime() > 0 ? COPY_FACTOR : 1);
        long budget = Math.max(logFiles.startOfLast(kept), checkpoint - Settings.KEPT_ENTRIES);
        long bound = Math.min(Math.min(checkpoint, limit), Math.max(unwanted, budget));
        // The entry at the bound stays: its term is needed to send the one after it.
        var unused = division.join().getRaftLog().purge(bound - 1);
    }

    /** Runs a step on the replica, unless an earlier one failed. Ratis would skip a failed entry and go on. */
    private boolean guard(CheckedRunnable<IOException> step) {
        synchronized (applying) {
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

    /** Ratis's log thread calls this just before each sync. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            logFiles.syncOpenSegmentName();
            return DONE;
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        context.onFailure().accept(cause);
    }

    @Override
    public void notifyLeaderReady() {
        RaftServer.Division raft = division.join();
        synchronized (raft) {
            if (!stopped && raft.getInfo().isLeader() && raft.getInfo().isLeaderReady()) {
                leading = true;
                announce(() -> replica.leading(raft.getInfo().getCurrentTerm()));
            }
        }
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        synchronized (division.join()) {
            if (leading) {
                leading = false;
                announce(replica::following);
            }
        }
    }

    private void announce(Runnable change) {
        try {
            change.run();
        } catch (RuntimeException | Error e) {
            context.threads().uncaughtException(Thread.currentThread(), e);
        }
    }
}
