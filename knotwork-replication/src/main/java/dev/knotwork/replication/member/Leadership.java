package dev.knotwork.replication.member;

import dev.knotwork.replication.admission.Survey;
import dev.knotwork.replication.link.Timing;
import dev.knotwork.replication.raft.Followers;
import dev.knotwork.replication.raft.MemberContext;
import dev.knotwork.replication.raft.Progress;
import dev.knotwork.replication.raft.RaftNode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When to take the lead and when to give it up, beyond Ratis's timeouts. None of it bears on safety. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MAX_MILLIS);

    /** A slow disk can pass for a sound one while its group is idle, so its member waits this long to lead again. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final MemberContext context;
    private final AtomicLong failedTerm = new AtomicLong(-1);
    private volatile long restedNanos = System.nanoTime();
    private long ledTerm = -1;
    private long ledSinceNanos;
    private long handOverNanos = System.nanoTime() - SETTLE_NANOS;
    private Pace pace;

    /** Since when the preferred member has kept up, and what was applied here then. */
    private long preferredReadyNanos;

    private long appliedWhenReady;
    private long appliedBefore;

    Leadership(MemberContext context) {
        this.context = context;
        pace = freshPace(context);
    }

    /** Whether this member has lately been too slow to lead. It may still be elected, but is not handed the lead back. */
    boolean isResting() {
        return restedNanos - System.nanoTime() > 0;
    }

    /** A replica cannot know what became of a failed append. A new term settles that, and starts it afresh. */
    void appendFailed(long term) {
        failedTerm.accumulateAndGet(term, Math::max);
    }

    /** Stands at once if the survey shows that no leader is left. The timeouts can then be long, for a busy machine. */
    void claim(RaftNode node, Survey survey, long term) {
        try {
            if (survey.nominates(node.last(), context.preferred())) {
                node.stand(term);
            }
        } catch (IOException e) {
            LOG.debug("{} could not stand", context.name(), e);
        }
    }

    /**
     * Has a leader step down if it is cut off, and hand over to a faster member, or to a preferred one that has kept up.
     * It acts before it logs, since the log may be on the disk that is at fault.
     */
    void review(RaftNode node) throws IOException {
        long now = System.nanoTime();
        long term = node.info().getCurrentTerm();
        if (!node.info().isLeader()) {
            return;
        }
        Progress own = node.progress();
        if (term != ledTerm) {
            LOG.info("Leading {} in term {}", context.name(), term);
            ledTerm = term;
            ledSinceNanos = now;
            pace = freshPace(context);
            awaitPreferred(now, own);
        }
        Followers followers = node.followers();
        Optional<Integer> faster = pace.review(own, followers::progress);
        boolean handingOver = now - handOverNanos <= SETTLE_NANOS;
        // Appends fail during a handover too, which must be left to finish.
        if ((failedTerm.get() == term && !handingOver)
                || (now - ledSinceNanos > SETTLE_NANOS && !followers.majorityAnswers())) {
            node.handOver(null);
            LOG.warn("Giving up the lead of {}: an append failed, or no majority answers", context.name());
        } else if (faster.isPresent() && !handingOver) {
            restedNanos = now + REST_NANOS;
            handOverNanos = now;
            // Ratis hands over only once it has applied an entry of its own term.
            node.handOver(node.info().isLeaderReady() ? faster.get() : null);
            LOG.warn("Giving up the lead of {}: this disk is slower than those of its followers", context.name());
        } else if (preferredHasKeptUp(now, own, followers) && !handingOver) {
            handOverNanos = now;
            node.handOver(context.preferred());
        }
    }

    /** A follower learns of a commit one message late, and tells of applying it in the next. So that gets more time. */
    private boolean preferredHasKeptUp(long now, Progress own, Followers followers) {
        Progress preferred = followers.progress(context.preferred());
        boolean inStep = followers.isWilling(context.preferred()) && preferred.synced() >= Math.max(1, appliedBefore);
        boolean due = now - preferredReadyNanos > SETTLE_NANOS;
        boolean keptUp = inStep && due && preferred.applied() >= appliedWhenReady;
        appliedBefore = own.applied();
        if (due || !inStep) {
            awaitPreferred(now, own);
        }
        return keptUp;
    }

    /** Groups favour different seats, so that those of one slow coordinator do not all go to the same other. */
    private static Pace freshPace(MemberContext context) {
        return new Pace(context.seats(), context.name().hashCode());
    }

    private void awaitPreferred(long now, Progress own) {
        preferredReadyNanos = now;
        appliedWhenReady = own.applied();
    }
}
