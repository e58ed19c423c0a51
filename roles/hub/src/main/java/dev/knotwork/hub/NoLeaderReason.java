package dev.knotwork.hub;

import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.NodeMessage.AfterLoss;
import dev.knotwork.protocol.NodeMessage.NoShardLeader;
import java.util.Optional;

/** What to tell clients while a group has no leader: a coordinator's own account, or else the usual cause. */
final class NoLeaderReason {
    private static final String USUAL = "Check that a majority of its coordinators are up and can reach each other.";

    /** A coordinator repeats its account each second for as long as it holds. */
    private static final long VALID_NANOS = 2_500_000_000L;

    private static final AfterLoss NO_LOSS = new AfterLoss(false, false);

    private String account = USUAL;
    private long validUntil;
    private AfterLoss loss = NO_LOSS;

    /** Several coordinators may have one. The first is kept while it holds, so that the message stays the same. */
    void heard(String why, long now) {
        if (now >= validUntil || why.equals(account)) {
            account = why;
            validUntil = now + VALID_NANOS;
        }
    }

    void heard(AfterLoss news) {
        loss = news;
    }

    void newControlLeader() {
        loss = NO_LOSS;
    }

    /** What to say of a silent shard. A refusal needs no notice beside it. */
    Optional<NodeMessage> ofShards() {
        return loss.refusing() ? Optional.empty() : Optional.of(loss.mending() ? loss : new NoShardLeader());
    }

    String text(long now) {
        return "The cluster has no leader. " + (now < validUntil ? account : USUAL);
    }
}
