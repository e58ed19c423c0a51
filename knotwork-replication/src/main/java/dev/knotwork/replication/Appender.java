package dev.knotwork.replication;

import dev.knotwork.replication.Connection.Op;
import dev.knotwork.replication.Connection.RefusedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's log to one follower, one batch at a time, on its own thread and link. Ratis's own appender can miss
 * a wake-up and sleep until the next heartbeat, and never lets a follower go back before what it once acknowledged.
 */
final class Appender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(Appender.class);
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_ENTRIES = 4096;
    private static final int RETRY_MILLIS = 100;
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(Settings.HEARTBEAT_MILLIS);

    private final MemberContext context;
    private final int seat;
    private volatile @Nullable Thread thread;
    private volatile @Nullable Connection link;

    /** Whether the follower's log is known to end where the next batch begins. Until then, batches are empty. */
    private volatile boolean inStep;

    Appender(RaftServer.Division division, LeaderState leader, FollowerInfo follower, MemberContext context) {
        super(division, leader, follower);
        this.context = context;
        seat = Seats.seat(follower.getId());
    }

    int seat() {
        return seat;
    }

    boolean heardWithin(long millis) {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs() < millis;
    }

    /** Whether the follower is answering, and has the log up to this index. */
    boolean holds(long index) {
        return inStep
                && heardWithin(2L * Settings.HEARTBEAT_MILLIS)
                && getFollower().getMatchIndex() >= index;
    }

    @Override
    public void run() throws InterruptedException {
        thread = Thread.currentThread();
        while (isRunning()) {
            try (Connection opened = context.transport().connect(seat)) {
                link = opened;
                stream(opened);
            } catch (IOException e) {
                LOGGER.debug("{} failed", this, e);
            } catch (Error e) {
                // Ratis would log it and go on.
                context.threads().uncaughtException(Thread.currentThread(), e);
            }
            forgetProgress();
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private void stream(Connection to) throws IOException, InterruptedException {
        while (isRunning()) {
            try {
                send(to);
            } catch (RefusedException e) {
                forgetProgress();
                Thread.sleep(RETRY_MILLIS);
            }
            long due = System.nanoTime() + HEARTBEAT_NANOS;
            while (inStep && isRunning() && !hasAppendEntries() && due - System.nanoTime() > 0) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
        }
    }

    /** The follower may come back with less than it had, so what it acknowledged no longer counts. */
    private void forgetProgress() {
        inStep = false;
        long next = getRaftLog().getNextIndex();
        getFollower().setSnapshotIndex(0); // The only call that lowers the match index.
        getFollower().setNextIndex(next);
    }

    private void send(Connection to) throws IOException, InterruptedException {
        FollowerInfo follower = getFollower();
        long next = follower.getNextIndex();
        TermIndex previous = getPrevious(next);
        if (previous == null) {
            context.request(to, Op.BEHIND);
            to.awaitReply();
            forgetProgress();
            Thread.sleep(RETRY_MILLIS);
            return;
        }
        List<LogEntryProto> entries = inStep ? batchFrom(next) : List.of();
        context.request(to, Op.APPEND);
        to.write(getLeaderState().newAppendEntriesRequestProto(follower, entries, previous, 0));
        to.awaitReply(follower::updateLastRpcResponseTime);
        AppendEntriesReplyProto reply = to.read(AppendEntriesReplyProto.parser());
        follower.updateLastRpcResponseTime();
        follower.updateCommitIndex(reply.getFollowerCommit());
        switch (reply.getResult()) {
            case SUCCESS -> {
                inStep = true;
                follower.setNextIndex(next + entries.size());
                if (follower.updateMatchIndex(next + entries.size() - 1)) {
                    getLeaderState().onFollowerSuccessAppendEntries(follower);
                }
            }
            case INCONSISTENCY -> {
                inStep = false;
                long wanted = Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
                follower.setNextIndex(Math.min(wanted, getRaftLog().getNextIndex()));
            }
            default -> {
                onFollowerTerm(reply.getTerm());
                throw new RefusedException("The follower is in term " + reply.getTerm());
            }
        }
    }

    private List<LogEntryProto> batchFrom(long first) throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long end = Math.min(getRaftLog().getNextIndex(), first + BATCH_ENTRIES);
        int bytes = 0;
        for (long index = first; index < end && bytes < BATCH_BYTES; index++) {
            LogEntryProto entry = read(index);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    /** Returns null if the entry has just been trimmed. */
    private @Nullable LogEntryProto read(long index) throws RaftLogIOException {
        try {
            return getRaftLog().get(index);
        } catch (RaftLogIOException e) {
            if (isRunning() && getRaftLog().getTermIndex(index) != null) {
                context.onFailure().accept(e);
            }
            throw e;
        }
    }

    @Override
    public void notifyLogAppender() {
        if (hasAppendEntries()) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var unused = super.stopAsync();
        Connection current = link;
        if (current != null) {
            current.close();
        }
        // Ratis would wait for the thread, which may be connecting to a dead peer, and has nothing left to do.
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Long::compare;
    }
}
