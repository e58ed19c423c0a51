package dev.knotwork.replication.raft;

import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Timing;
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
import org.slf4j.event.Level;

/**
 * Sends a leader's log to one follower, one batch at a time, on its own thread and link. Ratis's own appender can miss
 * a wake-up and sleep until the next heartbeat, and never lets a follower go back before what it once acknowledged.
 *
 * <p>A batch costs much the same CPU whatever its size, and a commit waits only for the fastest majority. So a follower
 * whose answer came too late to count gets its next batch after a pause. Those that counted are never held back, and
 * if one of them stalls, the others count again within that pause.
 */
final class Appender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(Appender.class);
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_ENTRIES = 4096;
    private static final int LINGER_MILLIS = 100;
    private static final int RETRY_MILLIS = 100;
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.HEARTBEAT_MILLIS);

    private final MemberContext context;
    private final Followers followers;
    private final int seat;
    private volatile @Nullable Thread thread;
    private volatile @Nullable Connection link;

    /** Whether the follower's log is known to end where the next batch begins. Until then, batches are empty. */
    private boolean inStep;

    /** Whether the thread is parked for want of entries. */
    private volatile boolean hungry;

    /** What the follower last said of itself. */
    private volatile long applied;

    private volatile boolean resting;

    Appender(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower,
            Followers followers,
            MemberContext context) {
        super(division, leader, follower);
        this.followers = followers;
        this.context = context;
        seat = Membership.seat(follower.getId());
    }

    boolean heardWithin(long millis) {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs() < millis;
    }

    Progress progress() {
        return new Progress(getFollower().getMatchIndex(), applied);
    }

    boolean isResting() {
        return resting;
    }

    @Override
    public void run() throws InterruptedException {
        thread = Thread.currentThread();
        while (isRunning()) {
            try (Connection opened = context.transport().connect(seat)) {
                link = opened;
                stream(opened);
            } catch (IOException | RuntimeException e) {
                // Ratis throws unchecked exceptions once the lead is lost.
                LOGGER.atLevel(e instanceof RuntimeException && isRunning() ? Level.WARN : Level.DEBUG)
                        .log("{} failed", this, e);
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
            hungry = true;
            while (inStep && isRunning() && !hasAppendEntries() && due - System.nanoTime() > 0) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            hungry = false;
        }
    }

    /** The follower may come back with less than it had, so what it acknowledged no longer counts. */
    private void forgetProgress() {
        inStep = false;
        applied = 0;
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
        long end = getRaftLog().getNextIndex();
        List<LogEntryProto> entries = inStep ? batch(next, end) : List.of();
        context.request(to, Op.APPEND);
        to.write(getLeaderState().newAppendEntriesRequestProto(follower, entries, previous, 0));
        to.awaitReply(follower::updateLastRpcResponseTime);
        AppendEntriesReplyProto reply = to.read(AppendEntriesReplyProto.parser());
        applied = to.in.readLong();
        resting = to.in.readBoolean();
        follower.updateLastRpcResponseTime();
        follower.updateCommitIndex(reply.getFollowerCommit());
        switch (reply.getResult()) {
            case SUCCESS -> {
                inStep = true;
                long last = next + entries.size() - 1;
                boolean needed = !followers.majorityHas(last);
                follower.setNextIndex(last + 1);
                if (follower.updateMatchIndex(last)) {
                    getLeaderState().onFollowerSuccessAppendEntries(follower);
                }
                if (!needed && !entries.isEmpty() && last + 1 == end) {
                    Thread.sleep(LINGER_MILLIS);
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

    private List<LogEntryProto> batch(long first, long end) throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        int bytes = 0;
        for (long index = first; index < end && bytes < BATCH_BYTES && entries.size() < BATCH_ENTRIES; index++) {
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
        if (hungry && hasAppendEntries()) {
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
