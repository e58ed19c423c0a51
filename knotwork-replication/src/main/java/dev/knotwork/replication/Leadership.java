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

    /** Ratis commits nothing that the leader itself has not synced. An election follows, and calls must move within 10 s. */
    private static final long HUNG_DISK_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final MemberContext context;
    private final AtomicLong failedTerm = new AtomicLong(-1);
    private long ledTerm = -1;
    private long ledSinceNanos;
    private long preferredReadyNanos;
    private long handOverNanos = System.nanoTime() - SETTLE_NANOS;
    private long appliedBefore;
    private long syncingAfterBefore;
    private long syncedNanos;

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

    /** Has a leader step down if it is cut off or stuck, and hand over to a preferred member that has kept up. */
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
            syncedNanos = now;
            preferredReadyNanos = now;
        }
        if (!node.followers().keepsUp(context.preferred(), appliedBefore)) {
            preferredReadyNanos = now;
        }
        appliedBefore = node.applied().getIndex();
        long syncingAfter = node.syncingAfter();
        if (syncingAfter < 0 || syncingAfter != syncingAfterBefore) {
            syncingAfterBefore = syncingAfter;
            syncedNanos = now;
        }
        // Appends fail during a handover too, which must be left to finish.
        if ((failedTerm.get() == term && now - handOverNanos > SETTLE_NANOS)
                || now - syncedNanos > HUNG_DISK_NANOS
                || (now - ledSinceNanos > SETTLE_NANOS && !node.followers().majorityAnswers())) {
            LOG.warn(
                    "Giving up the lead of {}: an append failed, its disk hangs, or no majority answers",
                    context.name());
            node.handOver(null);
        } else if (now - preferredReadyNanos > SETTLE_NANOS) {
            preferredReadyNanos = now;
            handOverNanos = now;
            node.handOver(context.preferred());
        }
    }
}
