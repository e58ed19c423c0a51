package dev.knotwork.replication.raft;

import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Message.Vote;
import dev.knotwork.replication.raft.Message.VoteRequest;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of one group, from a start to the next stop. One thread at a time calls it.
 *
 * <p>An election has two rounds. The trial round, or pre-vote, changes nothing, and fails while a majority still hears
 * a leader. So a member may try as often as it likes, and one that was cut off cannot depose anybody by coming back.
 * Only a member that wins it raises the term.
 */
public final class Raft {
    public static final int NOBODY = -1;

    private final Local local;
    private final Admission admission;
    private final RandomGenerator random;
    private final BitSet votes = new BitSet();
    private Campaign campaign = Campaign.NONE;
    private @Nullable Leader leading;
    private @Nullable Follower following;
    private long standAt;
    private long followedTerm;
    private long toleratedUntil = Long.MIN_VALUE;
    private boolean resting;
    private boolean logUseless;

    private enum Campaign {
        NONE,
        TRIAL,
        REAL
    }

    /**
     * @param patienceMillis how long to wait for all the peers. It is 0 if the disk cannot have been swapped since the
     *     member was last admitted, and otherwise {@link Timing#ALL_PEERS_MILLIS}.
     */
    public record Options(int seat, Placement placement, int patienceMillis, RandomGenerator random) {}

    /** What a member's disk holds when it starts. All of it is synced. */
    public record Stored(HardState state, Position checkpoint, List<Entry> entries, boolean witness) {}

    /** What a stopped member does with a checkpoint. */
    public enum Installing {
        REFUSED,
        /** The checkpoint replaces the state, and the log stays. */
        UNDER_LOG,
        /** It replaces both. */
        OVER_LOG
    }

    /** Why a member cannot help to elect a leader. */
    public enum Obstacle {
        NONE,
        /** Too few peers have answered since it started. */
        TOO_FEW_PEERS,
        /** Its own data is new or in doubt, and too few peers with intact data have answered. */
        TOO_FEW_INTACT_PEERS,
        /** It has learned of entries that it lacks. */
        BELOW_FLOOR
    }

    public Raft(Options options, Stored stored, RaftHost host) {
        local = new Local(options.seat(), options.placement(), host, stored);
        random = options.random();
        admission = new Admission(local, random, options.patienceMillis(), this::restarted);
        standInTurn();
    }

    /**
     * Judges a checkpoint once this member has stopped. It may have acknowledged later entries during the copy.
     *
     * @param empty whether the checkpoint has no state, and so makes the member a witness
     */
    public Installing installing(Position checkpoint, boolean empty) {
        if (checkpoint.reaches(local.log.last()) || (empty && logUseless) || isContradicted()) {
            return Installing.OVER_LOG;
        }
        boolean continued = local.log.contains(checkpoint)
                && checkpoint.index() <= local.syncedIndex()
                && (empty || checkpoint.index() >= local.log.wholeAfter());
        return continued && empty != local.witness ? Installing.UNDER_LOG : Installing.REFUSED;
    }

    public void tick() {
        admission.tick(leader() == NOBODY);
        if (leading != null) {
            leading.tick();
            if (leading.isLogUseless()) {
                logUseless = true;
                local.host.wantEmptyCheckpoint(Position.FOUNDING);
            } else if (!leading.hearsMajority() || leading.finishHandOver()) {
                stepDown();
            }
        } else if (!admission.isAdmitted()) {
            standInTurn();
        } else if (local.now() >= standAt && local.isAllSynced() && supports(local.log.last())) {
            standAt = local.now() + random.nextInt(Timing.HEARTBEAT_MILLIS, 2 * Timing.HEARTBEAT_MILLIS);
            campaign(Campaign.TRIAL);
        }
    }

    public void receive(int from, Envelope envelope) {
        if (!admission.receive(from, envelope)) {
            return;
        }
        Message message = envelope.message();
        if (message instanceof VoteRequest request && request.trial()) {
            boolean granted =
                    envelope.term() >= term() && (!hearsLeader() || shunsLeader()) && supports(request.last());
            local.send(from, new Vote(true, granted));
            if (granted && campaign == Campaign.TRIAL && turn(from) < turn(local.seat)) {
                // If both won their trials, they could split the vote.
                campaign = Campaign.NONE;
            }
            return;
        }
        if (envelope.term() > term()) {
            local.save(local.state().withVote(envelope.term(), NOBODY));
            stepDown();
        }
        if (message instanceof Vote vote && vote.trial()) {
            count(from, vote.granted() && campaign == Campaign.TRIAL);
        } else if (envelope.term() == term()) {
            receiveInTerm(from, message);
        } else if (message instanceof Message.Append) {
            local.send(from, new Message.Deposed());
        }
    }

    /** So many more of the host's writes are on the disk. */
    public void synced(int writes) {
        local.synced(writes);
        if (leading != null) {
            leading.advanceCommit();
        } else if (following != null) {
            following.synced(resting);
        }
    }

    /** The link from a seat has closed. If the leader's process has ended, that spares the wait for a timeout. */
    public void disconnected(int seat) {
        if (leading != null) {
            leading.lost(seat);
        } else if (following != null && following.leader == seat) {
            following = null;
            standInTurn();
        }
    }

    /** Appends an entry if this member leads and is not handing over, and returns its index. */
    public OptionalLong propose(byte[] data) {
        return leading == null || leading.isHandingOver()
                ? OptionalLong.empty()
                : OptionalLong.of(leading.propose(data));
    }

    /** The next entries to apply, up to about this size. They are committed, and on the disk here. */
    public List<Entry> toApply(long bytes) {
        return local.log.slice(local.applied + 1, local.lastToApply(), bytes);
    }

    public List<Entry> syncedEntries() {
        return local.log.slice(local.log.base().index() + 1, local.syncedIndex(), Long.MAX_VALUE);
    }

    public long lastToApply() {
        return local.lastToApply();
    }

    public boolean hasEntriesToApply() {
        return local.applied < local.lastToApply();
    }

    public void applied(long index) {
        local.applied = Math.max(local.applied, index);
        local.commit = Math.max(local.commit, index);
    }

    /** Forgets the entries up to an index that a checkpoint covers. */
    public void compact(long index) {
        applied(index);
        local.log.compact(index);
    }

    /** Takes no more entries, and passes the lead to a seat. The term ends whether or not that one takes it. */
    public void handOver(int seat) {
        if (leading != null && !leading.isHandingOver()) {
            leading.beginHandOver(seat);
        }
    }

    /** Gives up the lead, a campaign or a leader, and waits to hear from the next. */
    public void stepDown() {
        leading = null;
        following = null;
        campaign = Campaign.NONE;
        awaitLeader();
    }

    /** Has a witness copy the state, for a holder that must give up its own. That holder repeats it until there is a copy. */
    public void standIn() {
        local.standsInUntil = local.now() + Timing.ASKED_MILLIS;
    }

    /** A member that rests is not handed the lead, and stands after the others. */
    public void setResting(boolean resting) {
        this.resting = resting;
    }

    /**
     * Names the seats whose processes are being kept from running. Heartbeats need so little CPU that theirs may go on. This
     * member hands them no lead, and takes part in trial rounds as if such a leader were silent, so a majority deposes it.
     */
    public void shun(Set<Integer> seats) {
        boolean before = shunsLeader();
        local.shunned = seats;
        if (!before && shunsLeader()) {
            standInTurn();
        }
    }

    public long term() {
        return local.term();
    }

    public int leader() {
        return leading != null ? local.seat : following != null && hearsLeader() ? following.leader : NOBODY;
    }

    /** Whether this member leads, and has applied all that earlier leaders committed. A witness never is. */
    public boolean isReadyLeader() {
        return leading != null && !local.witness && local.applied >= leading.firstIndex;
    }

    public RaftLog log() {
        return local.log;
    }

    /** The index up to which no member needs the log, as far as this one knows. */
    public long everyoneHas() {
        return local.everyoneHas;
    }

    /** The index up to which every holder has had the log, as far as this member knows. */
    public long settled() {
        return local.settled;
    }

    /** Whether the group has gone on without entries that are committed here, as it does after a restore. */
    public boolean isContradicted() {
        return local.isContradicted();
    }

    public boolean isWitness() {
        return local.witness;
    }

    /** Whether this member leads, and knows nothing against the seat's having the state. */
    public boolean hasState(int seat) {
        return leading != null && leading.hasState(seat);
    }

    /** This member's own progress, or what it knows of a follower that is answering. */
    public Progress progress(int seat) {
        if (seat == local.seat) {
            return new Progress(local.syncedIndex(), local.applied);
        }
        return leading == null ? Progress.NONE : leading.progress(seat);
    }

    /** If it leads, the seats that it cannot count on. */
    public List<Integer> laggards() {
        return leading == null ? List.of() : leading.laggards();
    }

    public boolean wouldLead(int seat) {
        return leading != null && seat != local.seat && !leading.isResting(seat) && leading.hasState(seat);
    }

    public boolean isAdmitted() {
        return admission.isAdmitted();
    }

    /** Whether its disk holds every entry that it can have acknowledged, so that a peer may rely on it for a copy. */
    public boolean holdsAllItAcknowledged() {
        return isAdmitted() && reachesFloor(local.log.position(local.syncedIndex()));
    }

    /** Whether it has also applied them. */
    public boolean isCaughtUp() {
        return local.witness
                ? holdsAllItAcknowledged()
                : isAdmitted() && reachesFloor(local.log.position(local.applied));
    }

    /** How far a member that keeps up will soon have applied the log. There is no telling without a leader. */
    public OptionalLong soonApplied() {
        return leader() == NOBODY
                ? OptionalLong.empty()
                : OptionalLong.of(following == null || local.witness ? local.applied : following.leadersCommit);
    }

    /** Whether a majority belongs to another cluster. */
    public boolean isMostlyForeign() {
        return admission.isMostlyForeign();
    }

    public Obstacle obstacle() {
        if (!isAdmitted()) {
            return local.state().standing().isTrusted() ? Obstacle.TOO_FEW_PEERS : Obstacle.TOO_FEW_INTACT_PEERS;
        }
        return supports(local.log.last()) ? Obstacle.NONE : Obstacle.BELOW_FLOOR;
    }

    /** While there is an {@link #obstacle} and no leader, the peers that do not answer. */
    public List<Integer> absentPeers() {
        return admission.absent();
    }

    private void receiveInTerm(int from, Message message) {
        switch (message) {
            case Message.Append append -> follow(from).receive(append, resting);
            case Message.Accepted reply
            when leading != null -> {
                leading.receive(from, reply);
                if (leading.finishHandOver()) {
                    stepDown();
                }
            }
            case Message.Rejected reply when leading != null -> leading.receive(from, reply);
            case VoteRequest request -> vote(from, request);
            case Vote vote -> count(from, vote.granted() && campaign == Campaign.REAL);
            case Message.StandNow _ when leading == null && supports(local.log.last()) -> campaign(Campaign.REAL);
            default -> {}
        }
    }

    private Follower follow(int seat) {
        if (leading != null || (following != null && following.leader != seat)) {
            throw new IllegalStateException("Term " + term() + " has two leaders");
        }
        if (following == null) {
            following = new Follower(local, seat);
        }
        if (followedTerm != term()) {
            followedTerm = term();
            toleratedUntil = local.now() + (local.shunned.contains(seat) ? Timing.TOLERATE_MILLIS : 0);
        }
        if (!shunsLeader()) {
            campaign = Campaign.NONE;
            awaitLeader();
        }
        return following;
    }

    private void vote(int candidate, VoteRequest request) {
        int given = local.state().vote();
        if ((given == NOBODY || given == candidate) && supports(request.last())) {
            local.save(local.state().withVote(term(), candidate));
            local.promise(candidate, new Vote(false, true));
            campaign = Campaign.NONE;
            // The candidate's time runs from when it can have this vote, however slow the disk here is.
            local.afterSync(this::awaitLeader);
        }
    }

    private void campaign(Campaign round) {
        campaign = round;
        votes.clear();
        if (round == Campaign.REAL) {
            following = null;
            local.save(local.state().withVote(term() + 1, local.seat));
        }
        VoteRequest request = new VoteRequest(round == Campaign.TRIAL, local.log.last());
        local.others.forEach(seat -> local.send(seat, request));
        if (round == Campaign.TRIAL) {
            count(local.seat, true);
        } else {
            // The others sync their votes meanwhile. If this member stops first, they answer an incarnation that is
            // gone.
            long term = term();
            local.afterSync(() -> {
                awaitLeader();
                count(local.seat, campaign == Campaign.REAL && term() == term);
            });
        }
    }

    private void count(int voter, boolean granted) {
        if (granted) {
            votes.set(voter);
            if (votes.get(local.seat) && votes.cardinality() >= local.majority) {
                if (campaign == Campaign.TRIAL) {
                    campaign(Campaign.REAL);
                } else {
                    campaign = Campaign.NONE;
                    leading = new Leader(local);
                }
            }
        }
    }

    /** Nothing that the seat's earlier incarnations said may count any more. See {@link Admission}. */
    private void restarted(int seat) {
        if (seat == local.seat) {
            stepDown();
        } else if (leading != null) {
            leading.forget(seat);
        } else {
            votes.clear(seat);
            disconnected(seat);
        }
    }

    private boolean supports(Position last) {
        return last.reaches(local.log.last()) && reachesFloor(last);
    }

    private boolean reachesFloor(Position last) {
        return last.reaches(local.state().floor());
    }

    private boolean hearsLeader() {
        return leading != null || (following != null && local.now() - following.heardAt < Timing.ELECTION_MIN_MILLIS);
    }

    private boolean shunsLeader() {
        return following != null && local.shunned.contains(following.leader) && local.now() >= toleratedUntil;
    }

    private void awaitLeader() {
        standAt = local.now() + (resting || local.witness ? Timing.ELECTION_MAX_MILLIS : timeoutInTurn());
    }

    /** Each seat has its own part of the range, so that a silent leader has the same successor as one whose links close. */
    private int timeoutInTurn() {
        int part = (Timing.ELECTION_MAX_MILLIS - Timing.ELECTION_MIN_MILLIS) / local.members;
        return Timing.ELECTION_MIN_MILLIS + turn(local.seat) * part + random.nextInt(1 + part / 2);
    }

    private int turn(int seat) {
        return local.placement.turn(seat);
    }

    private void standInTurn() {
        standAt = local.now() + (long) (1 + turn(local.seat) + (resting ? local.members : 0)) * Timing.TURN_MILLIS;
    }
}
