package dev.knotwork.replication.raft;

import dev.knotwork.replication.raft.Message.Accepted;
import dev.knotwork.replication.raft.Message.Append;
import dev.knotwork.replication.raft.Message.Rejected;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * One term as leader: sends the log to the followers, and finds out what is committed.
 *
 * <p>A follower is first probed with empty appends, until the place where its log agrees is known. Then it gets several
 * batches ahead of its answers. A batch costs much the same CPU whatever its size, and a commit waits only for the
 * fastest majority. So a follower whose answer came too late to count gets its next batch after a pause. Those that
 * counted are never held back, and if one of them stalls, the others count again within that pause.
 */
final class Leader {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_ENTRIES = 4096;
    private static final int BATCHES_UNDER_WAY = 8;

    /** The entry that began this term. Once it is applied, so is all that earlier leaders committed. */
    final long firstIndex;

    private final Local local;
    private final Peer[] followers;
    private int successor = Raft.NOBODY;
    private long handOverBy;

    private final class Peer {
        final int seat;

        /** The last index of each batch that it has not synced yet. */
        final ArrayDeque<Long> underWay = new ArrayDeque<>();

        long next = local.log.lastIndex() + 1;
        Progress progress = Progress.NONE;
        boolean probing = true;
        boolean resting;
        long heardAt = local.now();
        long sentAt;
        long pausedUntil = local.now();

        Peer(int seat) {
            this.seat = seat;
        }
    }

    Leader(Local local) {
        this.local = local;
        followers = new Peer[local.members];
        Arrays.setAll(followers, Peer::new);
        local.others.forEach(seat -> send(followers[seat], List.of()));
        firstIndex = propose(new byte[0]);
    }

    long propose(byte[] data) {
        long index = local.log.lastIndex() + 1;
        local.append(List.of(new Entry(local.term(), index, data)));
        local.others.forEach(seat -> replicate(followers[seat]));
        return index;
    }

    void tick() {
        for (int seat : local.others) {
            Peer follower = followers[seat];
            replicate(follower);
            if (local.now() - follower.sentAt >= (follower.probing ? Timing.SURVEY_MILLIS : Timing.HEARTBEAT_MILLIS)) {
                send(follower, List.of());
            }
        }
    }

    /** The seat has started again, perhaps with less than it had, so nothing that it acknowledged counts. */
    void forget(int seat) {
        Peer follower = followers[seat];
        follower.progress = Progress.NONE;
        probe(follower, local.log.lastIndex() + 1);
    }

    void receive(int seat, Accepted reply) {
        Peer follower = followers[seat];
        long synced = reply.progress().synced();
        if (reply.matched() > local.log.lastIndex()) {
            throw new IllegalStateException("A follower has committed entries that its leader lacks");
        }
        follower.heardAt = local.now();
        follower.resting = reply.resting();
        if (synced > follower.progress.synced()) {
            boolean late = holders(synced) >= local.majority && follower.next > local.log.lastIndex();
            follower.pausedUntil = local.now() + (late && !follower.probing ? Timing.LINGER_MILLIS : 0);
        }
        follower.progress = new Progress(
                Math.max(synced, follower.progress.synced()), reply.progress().applied());
        while (!follower.underWay.isEmpty() && follower.underWay.getFirst() <= synced) {
            follower.underWay.removeFirst();
        }
        if (follower.probing && synced == reply.matched()) {
            follower.probing = false;
            follower.next = follower.progress.synced() + 1;
        }
        advanceCommit();
        replicate(follower);
    }

    void receive(int seat, Rejected reply) {
        Peer follower = followers[seat];
        follower.heardAt = local.now();
        if (follower.probing ? reply.previous() == follower.next - 1 : reply.previous() > follower.progress.synced()) {
            probe(follower, Math.max(reply.hint(), follower.progress.synced()) + 1);
            if (reply.previous() > local.log.base().index()) {
                send(follower, List.of());
            }
        }
    }

    void advanceCommit() {
        long[] synced = new long[local.members];
        Arrays.setAll(synced, seat -> seat == local.seat ? local.syncedIndex() : followers[seat].progress.synced());
        Arrays.sort(synced);
        long majorityHas = synced[local.members - local.majority];
        // An entry of an earlier term can still be replaced while a majority has it, so it commits only with a later
        // one.
        if (majorityHas >= firstIndex) {
            local.commit = Math.max(local.commit, majorityHas);
        }
        local.everyoneHas = Math.min(synced[0], local.commit);
    }

    boolean hearsMajority() {
        long heard = local.others.stream()
                .filter(seat -> local.now() - followers[seat].heardAt < Timing.ELECTION_MAX_MILLIS)
                .count();
        return heard + 1 >= local.majority;
    }

    Progress progress(int seat) {
        Peer follower = followers[seat];
        return local.now() - follower.heardAt < 2 * Timing.HEARTBEAT_MILLIS ? follower.progress : Progress.NONE;
    }

    boolean isResting(int seat) {
        return followers[seat].resting;
    }

    void beginHandOver(int seat) {
        successor = seat;
        handOverBy = local.now() + Timing.ELECTION_MIN_MILLIS;
        local.others.forEach(other -> replicate(followers[other]));
    }

    boolean isHandingOver() {
        return successor != Raft.NOBODY;
    }

    /** Tells the successor to stand once it has the whole log, or when time is up. Returns whether it did. */
    boolean finishHandOver() {
        boolean due = isHandingOver()
                && (followers[successor].progress.synced() == local.log.lastIndex() || local.now() >= handOverBy);
        if (due) {
            local.send(successor, new Message.StandNow());
        }
        return due;
    }

    /** How many members have an entry, or will without a follower's help. */
    private int holders(long index) {
        int holders = 1;
        for (int seat : local.others) {
            holders += followers[seat].progress.synced() >= index ? 1 : 0;
        }
        return holders;
    }

    private void probe(Peer follower, long next) {
        follower.probing = true;
        follower.next = next;
        follower.underWay.clear();
    }

    private void replicate(Peer follower) {
        long last = local.log.lastIndex();
        while (!follower.probing
                && follower.next <= last
                && follower.next > local.log.base().index()
                && follower.underWay.size() < BATCHES_UNDER_WAY
                && (local.now() >= follower.pausedUntil || isHandingOver())) {
            send(
                    follower,
                    local.log.slice(follower.next, Math.min(last, follower.next + BATCH_ENTRIES - 1), BATCH_BYTES));
            follower.underWay.add(follower.next - 1);
        }
    }

    private void send(Peer follower, List<Entry> entries) {
        long base = local.log.base().index();
        if (follower.next <= base) {
            probe(follower, base + 1);
        }
        Position previous = local.log.position(follower.next - 1);
        local.send(
                follower.seat,
                new Append(previous, entries, local.commit, local.everyoneHas, previous.index() == base));
        follower.next += entries.size();
        follower.sentAt = local.now();
    }
}
