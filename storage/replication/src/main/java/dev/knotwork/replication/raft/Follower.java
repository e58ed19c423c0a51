package dev.knotwork.replication.raft;

import dev.knotwork.replication.raft.Message.Append;
import java.util.List;

/** One term of following one leader: takes its entries, and acknowledges them once they are on the disk. */
final class Follower {
    final int leader;
    long heardAt;

    /** What the leader has committed, whether or not it is here. */
    long leadersCommit;

    private final Local local;
    private long matched;
    private long acknowledged;
    private long repliedAt;
    private long weighedAt;
    private boolean wantsState;

    Follower(Local local, int leader) {
        this.local = local;
        this.leader = leader;
        repliedAt = local.now();
        weighedAt = local.now();
    }

    void receive(Append append, boolean resting) {
        heardAt = local.now();
        leadersCommit = append.commit();
        RaftLog log = local.log;
        long previous = append.previous().index();
        if (contradictsCommitted(append)) {
            local.contradictedIn = local.term();
        }
        if (local.isContradicted()
                || (previous < log.base().index() ? !sharesBase() : !log.contains(append.previous()))) {
            local.send(leader, new Message.Rejected(previous, hint(previous)));
            if (append.earliest()) {
                skipGap(append);
            }
            return;
        }
        List<Entry> entries = append.entries();
        int known = 0;
        while (known < entries.size() && has(entries.get(known))) {
            known++;
        }
        if (known < entries.size()) {
            if (entries.get(known).headerOnly && !local.witness) {
                // It was sent while this member was still a witness.
                return;
            }
            local.append(entries.subList(known, entries.size()));
        }
        matched = Math.max(matched, previous + entries.size());
        local.commit = Math.max(local.commit, Math.min(append.commit(), matched));
        local.everyoneHas = append.everyoneHas();
        local.settled = Math.max(local.settled, Math.min(append.settled().index(), matched));
        reviewState(append);
        // Answering before the sync as well keeps the leader from taking a slow disk for a lost follower.
        if (known == entries.size() || heardAt - repliedAt >= Timing.HEARTBEAT_MILLIS) {
            reply(resting);
        }
    }

    void synced(boolean resting) {
        if (safe() > acknowledged) {
            reply(resting);
        }
    }

    /** The base is committed, so every leader of its era has it. A later one must have shown that. */
    private boolean sharesBase() {
        Position base = local.log.base();
        return matched >= base.index() || base.era() == new Position(local.term(), 0).era();
    }

    private boolean contradictsCommitted(Append append) {
        Position theirs = append.previous();
        if (theirs.index() > local.commit) {
            return false;
        }
        int committed = (int) Math.min(append.entries().size(), local.commit - theirs.index());
        if (committed > 0) {
            theirs = append.entries().get(committed - 1).position();
        }
        Position base = local.log.base();
        return theirs.index() < base.index() ? theirs.term() > base.term() : !local.log.contains(theirs);
    }

    /** The leader's log does not reach back to this one. A witness need not copy anything to skip what is settled. */
    private void skipGap(Append append) {
        Position settled = append.settled();
        if (!local.placement.isHolder(local.seat)
                && settled.index() >= append.previous().index()
                && settled.reaches(local.log.last())) {
            local.host.wantEmptyCheckpoint(settled);
        } else {
            local.host.wantCheckpoint(leader);
        }
    }

    /** Has a witness copy the state if its log grows too long, and drop it again when the holders are back. */
    private void reviewState(Append append) {
        Placement placement = local.placement;
        long from = Math.max(local.settled, local.log.base().index());
        if (local.witness && heardAt - weighedAt >= Timing.HEARTBEAT_MILLIS) {
            weighedAt = heardAt;
            wantsState = local.log.weightAfter(from, Placement.ENTRY_WEIGHT) > placement.witnessBytes();
        }
        boolean holder = placement.isHolder(local.seat);
        if (local.witness && (wantsState || holder || heardAt < local.standsInUntil)) {
            local.host.wantCheckpoint(leader);
            return;
        }
        local.host.unwantCheckpoint();
        long at = Math.min(local.settled, local.syncedIndex());
        if (append.steady()
                && !holder
                && !local.witness
                && at >= local.log.base().index()) {
            local.host.wantEmptyCheckpoint(local.log.position(at));
        }
    }

    private boolean has(Entry entry) {
        RaftLog log = local.log;
        return entry.index <= log.base().index()
                || (entry.index <= log.lastIndex() && log.get(entry.index).term == entry.term);
    }

    /** Skips the whole term that disagrees, so that the leader needs a probe for each term and not for each entry. */
    private long hint(long previous) {
        if (local.isContradicted()) {
            return Position.FOUNDING.index();
        } else if (previous < local.log.base().index() || previous > local.log.lastIndex()) {
            return local.log.lastIndex();
        }
        long term = local.log.position(previous).term();
        long index = previous - 1;
        while (index > local.commit && local.log.get(index).term == term) {
            index--;
        }
        return index;
    }

    /** Until the term is on the disk, a restart would let an earlier leader replace even entries that are. */
    private long safe() {
        return local.isTermSynced() ? Math.min(matched, local.syncedIndex()) : 0;
    }

    private void reply(boolean resting) {
        acknowledged = safe();
        repliedAt = local.now();
        local.send(
                leader,
                new Message.Accepted(matched, new Progress(acknowledged, local.applied), resting, local.witness));
    }
}
