package dev.knotwork.replication.raft;

import dev.knotwork.replication.raft.Message.Accepted;
import dev.knotwork.replication.raft.Message.Append;
import dev.knotwork.replication.raft.Message.Rejected;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * One term as leader: sends the log to the followers, and finds out what is committed.
 *
 * <p>A follower is first probed with empty appends, until the place where its log agrees is known. Then it gets several
 * batches ahead of its answers. A batch costs much the same CPU whatever its size, and a commit waits only for the
 * fastest majority. So a follower whose answer came too late to count gets its next batch after a pause. Those that
 * counted are never held back, and if one of them stalls, the others count again within that pause.
 *
 * <p>{@link Placement} says what the witnesses are sent.
 */
final class Leader {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_ENTRIES = 4096;
    private static final int BATCHES_UNDER_WAY = 8;

    /** The entry that began this term. Once it is applied, so is all that earlier leaders committed. */
    final long firstIndex;

    private final Local local;
    private final Peer[] followers;
    private final HolderWatch holders;
    private final long electedAt;
    private int successor = Raft.NOBODY;
    private long handOverBy;

    /** The witness that is sent entries while one is enough. */
    private int standIn = Raft.NOBODY;

    private final class Peer {
        final int seat;

        /** The last index of each batch that it has not synced yet. */
        final ArrayDeque<Long> underWay = new ArrayDeque<>();

        long next = local.log.lastIndex() + 1;
        Progress progress = Progress.NONE;
        boolean probing = true;
        boolean resting;
        boolean witness;

        /** Whether its log ends before any entry that could be sent to it. */
        boolean stranded;

        /** Whether it had no log at all when it last rejected an append. */
        boolean blank;

        long heardAt = local.now();

        /** What was committed when it last reached its goal, which was then. */
        long goal = local.log.lastIndex();

        long keptUpAt = local.now() - Timing.KEEP_UP_MILLIS;

        long sentAt;
        long pausedUntil = local.now();

        Peer(int seat) {
            this.seat = seat;
        }
    }

    Leader(Local local) {
        this.local = local;
        electedAt = local.now();
        holders = new HolderWatch(electedAt);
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
        holders.review(local.now(), held(), local.commit, local.log.lastIndex());
        // A holder that rests may be slow, though never by enough at once to count as lagging.
        if (local.others.stream().anyMatch(seat -> isResting(seat) && local.placement.isHolder(seat))) {
            holders.mayBeSlow(local.now());
        }
        local.others.stream().filter(seat -> !isAnswering(seat)).forEach(this::lost);
        standIn = local.others.stream()
                .filter(seat -> !local.placement.isHolder(seat) && isAnswering(seat))
                .min(Comparator.comparing(this::isResting).thenComparing(local.placement::turn))
                .orElse(Raft.NOBODY);
        if (local.witness && !isHandingOver()) {
            local.others.stream()
                    .filter(seat -> hasState(seat) && progress(seat).synced() == local.log.lastIndex())
                    .filter(seat -> !isResting(seat) || !awaitsFitHolder())
                    .min(Comparator.comparing(this::isResting).thenComparing(local.placement::turn))
                    .ifPresent(this::beginHandOver);
        }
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
        follower.keptUpAt = local.now() - Timing.KEEP_UP_MILLIS;
        follower.stranded = false;
        lost(seat);
        probe(follower, local.log.lastIndex() + 1);
    }

    /** The seat is not answering, or its link has closed. */
    void lost(int seat) {
        if (local.placement.isHolder(seat)) {
            holders.lost(local.now());
        }
    }

    /**
     * Whether this is a witness whose log continues nobody's state, though all answer. That takes the loss of data on
     * every holder, as when a whole cluster is restored from backups and the witnesses' are the newest. If nobody
     * has any state, the log stays: it is the only sign that the group ever held anything.
     */
    boolean isLogUseless() {
        return local.witness
                && local.others.stream().filter(local.placement::isHolder).anyMatch(seat -> !followers[seat].blank)
                && local.others.stream()
                        .allMatch(seat -> isAnswering(seat) && (followers[seat].stranded || followers[seat].witness));
    }

    void receive(int seat, Accepted reply) {
        Peer follower = followers[seat];
        long synced = reply.progress().synced();
        if (reply.matched() > local.log.lastIndex()) {
            throw new IllegalStateException("A follower has committed entries that its leader lacks");
        }
        follower.heardAt = local.now();
        follower.resting = reply.resting();
        follower.witness = reply.witness();
        follower.stranded = false;
        if (synced > follower.progress.synced()) {
            boolean needed = local.placement.hasWitnesses() && local.placement.isHolder(seat);
            boolean late = !needed && copies(synced) >= local.majority && follower.next > local.log.lastIndex();
            follower.pausedUntil = local.now() + (late && !follower.probing ? Timing.LINGER_MILLIS : 0);
        }
        follower.progress = new Progress(
                Math.max(synced, follower.progress.synced()), reply.progress().applied());
        if (follower.progress.synced() >= follower.goal) {
            follower.goal = local.commit;
            follower.keptUpAt = local.now();
        }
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
            probe(follower, Math.clamp(reply.hint(), follower.progress.synced(), local.log.lastIndex()) + 1);
            follower.blank = reply.hint() == Position.FOUNDING.index();
            follower.stranded = reply.previous() <= local.log.wholeAfter();
            if (!follower.stranded) {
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
        local.settled = Math.max(local.settled, Math.min(held(), local.commit));
    }

    /** How far every holder has synced the log. */
    private long held() {
        long held = Long.MAX_VALUE;
        for (int seat = 0; seat < local.members; seat++) {
            if (local.placement.isHolder(seat)) {
                long synced = seat == local.seat ? local.syncedIndex() : followers[seat].progress.synced();
                held = Math.min(held, hasState(seat) ? synced : 0);
            }
        }
        return held;
    }

    /** A holder whose disk hangs still answers, so the wait has a limit. */
    private boolean awaitsFitHolder() {
        return local.now() - electedAt < Timing.FIT_HOLDER_MILLIS
                && local.others.stream().anyMatch(this::willBeFit);
    }

    /** Whether the seat could lead once it has the rest of this log. */
    private boolean willBeFit(int seat) {
        return isAnswering(seat) && hasState(seat) && !isResting(seat) && !followers[seat].stranded;
    }

    boolean hasState(int seat) {
        return !(seat == local.seat ? local.witness : followers[seat].witness);
    }

    boolean hearsMajority() {
        long heard = local.others.stream()
                .filter(seat -> local.now() - followers[seat].heardAt < Timing.ELECTION_MAX_MILLIS)
                .count();
        return heard + 1 >= local.majority;
    }

    /** The followers that would not keep a majority going, since they are silent or behind. */
    List<Integer> laggards() {
        return local.others.stream()
                .filter(seat -> local.now() - followers[seat].heardAt >= Timing.ELECTION_MAX_MILLIS
                        || local.now() - followers[seat].keptUpAt >= Timing.KEEP_UP_MILLIS)
                .toList();
    }

    Progress progress(int seat) {
        return isAnswering(seat) ? followers[seat].progress : Progress.NONE;
    }

    private boolean isAnswering(int seat) {
        return local.now() - followers[seat].heardAt < Timing.ANSWER_MILLIS;
    }

    boolean isResting(int seat) {
        return followers[seat].resting || local.shunned.contains(seat);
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
    private int copies(long index) {
        int copies = 1;
        for (int seat : local.others) {
            copies += followers[seat].progress.synced() >= index ? 1 : 0;
        }
        return copies;
    }

    private void probe(Peer follower, long next) {
        follower.probing = true;
        follower.next = next;
        follower.underWay.clear();
    }

    private void replicate(Peer follower) {
        long last = local.log.lastIndex();
        if (follower.witness && !standsIn(follower.seat)) {
            // The headers go in place of a heartbeat.
            last = local.now() - follower.sentAt >= Timing.HEARTBEAT_MILLIS ? local.settled : 0;
        }
        while (!follower.probing
                && follower.next <= last
                && follower.next > local.log.wholeAfter()
                && follower.underWay.size() < BATCHES_UNDER_WAY
                && (local.now() >= follower.pausedUntil || isHandingOver())) {
            send(follower, batch(follower, Math.min(last, follower.next + BATCH_ENTRIES - 1)));
            follower.underWay.add(follower.next - 1);
        }
    }

    private boolean standsIn(int seat) {
        return holders.needsAllWitnesses(local.now()) || (seat == standIn && holders.needsOneWitness(local.now()));
    }

    private List<Entry> batch(Peer follower, long last) {
        if (!follower.witness || follower.next > local.settled) {
            return local.log.slice(follower.next, last, BATCH_BYTES);
        }
        return local.log.slice(follower.next, Math.min(last, local.settled), Long.MAX_VALUE).stream()
                .map(entry -> Entry.headerOnly(entry.term, entry.index))
                .toList();
    }

    private void send(Peer follower, List<Entry> entries) {
        long base = local.log.wholeAfter();
        if (follower.next <= base) {
            probe(follower, base + 1);
        }
        Position previous = local.log.position(follower.next - 1);
        // A witness has no checkpoint to give.
        boolean earliest = previous.index() == base && !local.witness;
        Position settled =
                local.settled < local.log.base().index() ? Position.FOUNDING : local.log.position(local.settled);
        boolean steady = holders.haveKeptUpFor(Timing.STAND_IN_MILLIS + local.placement.steadyMillis(), local.now());
        local.send(
                follower.seat,
                new Append(previous, entries, local.commit, local.everyoneHas, earliest, settled, steady));
        follower.next += entries.size();
        follower.sentAt = local.now();
    }
}
