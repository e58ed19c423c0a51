package dev.knotwork.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When to take the lead and when to give it up, beyond Ratis's timeouts. None of it bears on safety. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(Settings.ELECTION_MAX_MILLIS);

    private final MemberContext context;
    private final AtomicLong failedTerm = new AtomicLong(-1);
    private long ledTerm = -1;
    private long ledSinceNanos;
    private long preferredReadyNanos;
    private long appliedBefore;

    Leadership(MemberContext context) {
        this.context = context;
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

    /** Has a leader step down if it is cut off, and hand over once the preferred member has kept up for a while. */
    void review(RaftNode node) throws IOException {
        long now = System.nanoTime();
        long term = node.info().getCurrentTerm();
        if (!node.info().isLeader()) {
            return;
        }
        if (term != ledTerm) {
            LOG.info("Leading {} in term {}", context.name(), term);
            ledTerm = term;
            ledSinceNanos = now;
            preferredReadyNanos = now;
        }
        if (!node.followerHolds(context.preferred(), appliedBefore)) {
            preferredReadyNanos = now;
        }
        appliedBefore = node.applied().getIndex();
        if (failedTerm.getAndSet(-1) == term || (now - ledSinceNanos > SETTLE_NANOS && !node.hearsMajority())) {
            LOG.warn("Giving up the lead of {}: an append failed, or no majority answers", context.name());
            node.handOver(null);
        } else if (now - preferredReadyNanos > SETTLE_NANOS) {
            preferredReadyNanos = now;
            node.handOver(context.preferred());
        }
    }
}
