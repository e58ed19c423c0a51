package dev.knotwork.replication.member;

import dev.knotwork.replication.admission.PeerStates;
import dev.knotwork.replication.link.Timing;
import dev.knotwork.replication.raft.Followers;
import dev.knotwork.replication.raft.MemberContext;
import dev.knotwork.replication.raft.Progress;
import dev.knotwork.replication.raft.RaftNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When to take the lead and when to give it up, beyond Ratis's timeouts. None of it bears on safety. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MAX_MILLIS);

    /** A slow disk can pass for a sound one while its group is idle, so its member waits this long to lead again. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final MemberContext context;
    private final DiskProbe probe;
    private final AtomicLong failedTerm = new AtomicLong(-1);
    private volatile long restedNanos = System.nanoTime();
    private long ledTerm = -1;
    private long ledSinceNanos;
    private long handOverNanos = System.nanoTime() - SETTLE_NANOS;
    private SlowLeaderDetector pace;

    /** Since when the preferred member has kept up, and what was applied here then. */
    private long preferredReadyNanos;

    private long appliedWhenReady;
    private long appliedBefore;

    Leadership(MemberContext context, DiskProbe probe) {
        this.context = context;
        this.probe = probe;
        pace = freshPace(context);
    }

    /** Whether this member has lately been too slow to lead. It may still be elected, but does not seek the lead. */
    boolean isResting() {
        return restedNanos - System.nanoTime() > 0;
    }

    /** A replica cannot know what became of a failed append. A new term settles that, and starts it afresh. */
    void appendFailed(long term) {
        failedTerm.accumulateAndGet(term, Math::max);
    }

    /** Stands at once if the survey shows that no leader is left. The timeouts can then be long, for a busy machine. */
    void claim(RaftNode node, PeerStates survey, long term) {
        try {
            if (!isResting() && survey.nominates(node.last(), context.preferred())) {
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
        List<Integer> faster = pace.review(own, followers::progress);
        boolean preferredIsReady = preferredHasKeptUp(now, own, followers);
        if (now - ledSinceNanos > SETTLE_NANOS && !followers.majorityAnswers()) {
            stepDown(node, "no majority answers");
        } else if (now - handOverNanos > SETTLE_NANOS && !yieldToFaster(node, faster)) {
            // Appends fail during a handover too, which is why that was left to finish.
            if (failedTerm.get() == term) {
                stepDown(node, "an append failed");
            } else if (preferredIsReady) {
                yieldToPreferred(node);
            }
        }
    }

    private void stepDown(RaftNode node, String why) throws IOException {
        node.handOver(null);
        LOG.warn("Giving up the lead of {}: {}", context.name(), why);
    }

    /** An election needs a majority of quick disks. Without one, the group would be left with no leader at all. */
    private boolean yieldToFaster(RaftNode node, List<Integer> faster) throws IOException {
        int majority = context.seats().majority();
        List<Integer> quick = faster.size() < majority ? List.of() : probe.quickAmong(faster);
        if (quick.size() < majority) {
            return false;
        }
        handOverNanos = System.nanoTime();
        restedNanos = handOverNanos + REST_NANOS;
        // Ratis names a successor only once it has applied an entry of its own term.
        node.handOver(node.info().isLeaderReady() ? quick.getFirst() : null);
        LOG.warn(
                "Giving the lead of {} to {}, since this disk is slower than its followers'",
                context.name(),
                context.seats().address(quick.getFirst()));
        return true;
    }

    /** This member's own disk is probed too, since the election may need its vote. */
    private void yieldToPreferred(RaftNode node) throws IOException {
        List<Integer> quick = probe.quickAmong(
                IntStream.range(0, context.seats().count()).boxed().toList());
        if (quick.contains(context.preferred())
                && quick.size() >= context.seats().majority()) {
            handOverNanos = System.nanoTime();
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
    private static SlowLeaderDetector freshPace(MemberContext context) {
        return new SlowLeaderDetector(context.seats(), context.name().hashCode());
    }

    private void awaitPreferred(long now, Progress own) {
        preferredReadyNanos = now;
        appliedWhenReady = own.applied();
    }
}
