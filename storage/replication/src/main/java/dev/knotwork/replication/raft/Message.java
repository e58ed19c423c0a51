package dev.knotwork.replication.raft;

import java.util.List;

/** What the members of a group tell each other. Any message may be lost, repeated, late or out of order. */
public sealed interface Message {
    /** A message with what its sender knew when it was made. */
    record Envelope(long cluster, long term, List<Long> incarnations, Message message) {}

    /** Asks for a {@link Report}. */
    record Survey() implements Message {}

    /** Sent once the sender's disk has all of this, and the incarnations on its envelope. */
    record Report(Standing standing, Position last, Position floor) implements Message {}

    /** @param trial whether it is a pre-vote, which asks about the next term and binds nobody */
    record VoteRequest(boolean trial, Position last) implements Message {}

    record Vote(boolean trial, boolean granted) implements Message {}

    /**
     * @param everyoneHas the index up to which no member needs the log
     * @param earliest whether the leader has nothing before these entries, so that only a checkpoint could fill a gap
     * @param settled the last entry that the leader knows to be settled, as {@link Placement} defines it
     * @param steady whether the holders have kept up for so long that no other member need keep the state
     */
    record Append(
            Position previous,
            List<Entry> entries,
            long commit,
            long everyoneHas,
            boolean earliest,
            Position settled,
            boolean steady)
            implements Message {
        public Append with(List<Entry> others) {
            return new Append(previous, others, commit, everyoneHas, earliest, settled, steady);
        }
    }

    /**
     * @param matched how far the follower's log is the leader's
     * @param progress how much of that it has synced, and what it has applied
     * @param resting whether it has lately been too slow to lead
     * @param witness whether it has no state
     */
    record Accepted(long matched, Progress progress, boolean resting, boolean witness) implements Message {}

    /** The follower does not have the entry before those sent. The logs may agree up to the hint. */
    record Rejected(long previous, long hint) implements Message {}

    /**
     * Answers an append of an earlier term, and says nothing but the term on its envelope. A {@link Rejected} would
     * mislead a sender that has been elected again meanwhile.
     */
    record Deposed() implements Message {}

    /** The leader has stepped down in favour of the receiver. */
    record StandNow() implements Message {}
}
