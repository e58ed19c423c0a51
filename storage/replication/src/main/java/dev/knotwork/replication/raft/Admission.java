package dev.knotwork.replication.raft;

import static dev.knotwork.replication.raft.HardState.NO_CLUSTER;

import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Message.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Keeps a member that has just started from breaking promises that it may have forgotten.
 *
 * <p>Raft trusts a member to remember its term, its vote and the entries that it acknowledged. One with an empty or
 * rolled-back disk does not, and cannot always know. So every start is a new <em>incarnation</em>, with a greater
 * number, and takes no part in Raft until enough peers have stored that number and reported their term and last entry.
 * Enough means that one of them is in every majority that the member can have been part of.
 *
 * <p>Take any commit that counts an acknowledgement of an earlier incarnation, and the reporter in its majority. If
 * the reporter acknowledged the entry first, its report covers the entry. The member makes the best reported log its
 * <em>floor</em>, and supports no candidate below that, just as if it still had those entries. If the reporter reported
 * first, its acknowledgement names the new incarnation, since every message lists all that its sender knows of. The
 * leader then drops what the old one acknowledged, before it counts. Votes go the same way, with the highest reported
 * term in place of the floor. No timeout comes into it.
 *
 * <p>The floor is stored, and does not fall when its holder goes away, since nobody else can tell whether it was
 * committed. It falls only when every member answers and none has that much, for then there is nothing to wait for.
 *
 * <p>Two starts with the same count of starts before them come from one disk that was set back. Whoever hears of both
 * raises the seat's number above either. So a member hears a greater number than its own from any peer that knows of a
 * start as late as its present one, and is then in doubt.
 *
 * <p>If a majority have lost data, committed entries may be gone for good. Whoever sees that begins a new {@linkplain
 * Position#era era}. They may have lost it one after another, so a member counts as such until it has reached its floor.
 *
 * <p>A new cluster is the same case. All members are blank and all answer, so the floor is the empty log.
 */
final class Admission {
    /** The low bits of an incarnation are random, so that two starts from one disk image differ. */
    private static final int RANDOM_BITS = 32;

    /** The low bits that no start has, which mark a count that two starts have had. */
    private static final long CONTESTED = (1L << RANDOM_BITS) - 1;

    private final Local local;
    private final RandomGenerator random;
    private final IntConsumer onRestart;
    private final long patientUntil;
    private final Map<Integer, Answer> answers = new TreeMap<>();
    private final Set<Integer> foreign = new HashSet<>();

    /** The peers whose report waits for the disk here. */
    private final Set<Integer> owed = new HashSet<>();

    /** The best log heard of in each cluster, since a blank member does not know yet which it will join. */
    private final Map<Long, Position> bestHeard = new HashMap<>();

    private long highestTerm;
    private long askAt;
    private boolean admitted;
    private boolean askedAgain;

    /** Whether it has been admitted in doubt since it started, which covers every start that it may have forgotten. */
    private boolean doubted;

    private record Answer(Envelope envelope, Report report, long at) {}

    /** @param onRestart takes each seat that turns out to have a new incarnation, this member's included */
    Admission(Local local, RandomGenerator random, int patienceMillis, IntConsumer onRestart) {
        this.local = local;
        this.random = random;
        this.onRestart = onRestart;
        patientUntil = local.now() + patienceMillis;
        // It may have caught up just before it stopped, and the peers' reports are about to raise its floor.
        noteIfRecovered();
        reincarnate();
    }

    boolean isAdmitted() {
        return admitted;
    }

    boolean isMostlyForeign() {
        return foreign.size() >= local.majority;
    }

    /** The peers that have not answered lately. */
    List<Integer> absent() {
        return local.others.stream().filter(seat -> !answers.containsKey(seat)).toList();
    }

    /** Learns what any message tells of incarnations, and returns whether it is one for Raft to act on. */
    boolean receive(int from, Envelope envelope) {
        long cluster = local.state().cluster();
        Message message = envelope.message();
        if (cluster != NO_CLUSTER && envelope.cluster() != NO_CLUSTER && envelope.cluster() != cluster) {
            foreign.add(from);
            if (message instanceof Message.Survey) {
                report(from);
            }
            return false;
        }
        foreign.remove(from);
        learn(envelope.incarnations());
        if (message instanceof Report report) {
            if (isCurrent(envelope, from) && isCurrent(envelope, local.seat)) {
                consider(from, new Answer(envelope, report, local.now()));
            }
            return false;
        }
        if (message instanceof Message.Survey || !isCurrent(envelope, from)) {
            report(from);
            return false;
        }
        boolean isReply = message instanceof Message.Vote
                || message instanceof Message.Accepted
                || message instanceof Message.Rejected;
        return admitted && (!isReply || isCurrent(envelope, local.seat));
    }

    void tick(boolean leaderless) {
        long now = local.now();
        answers.values().removeIf(answer -> now - answer.at > Timing.REPORT_MILLIS);
        if (!admitted) {
            admitIfVouchedFor();
        } else if (local.others.isEmpty()) {
            lowerFloorIfNobodyHoldsIt();
        }
        boolean belowFloor = !local.log.last().reaches(local.state().floor());
        if (admitted) {
            noteIfRecovered();
        }
        if ((!admitted || (leaderless && belowFloor)) && now >= askAt && local.isAllSynced()) {
            askAt = now + Timing.SURVEY_MILLIS;
            local.others.forEach(seat -> local.send(seat, new Message.Survey()));
        }
    }

    private void noteIfRecovered() {
        HardState state = local.state();
        if (state.standing() == Standing.RECOVERING && local.log.last().reaches(state.floor())) {
            local.save(state.admittedTo(state.cluster(), Standing.INTACT));
        }
    }

    private boolean isCurrent(Envelope envelope, int seat) {
        return envelope.incarnations()
                .get(seat)
                .equals(local.state().incarnations().get(seat));
    }

    private void learn(List<Long> theirs) {
        for (int seat = 0; seat < local.members; seat++) {
            long ours = local.state().incarnations().get(seat);
            long heard = theirs.get(seat);
            if (heard != ours && heard >>> RANDOM_BITS == ours >>> RANDOM_BITS) {
                heard |= CONTESTED;
            }
            if (heard > ours) {
                if (seat == local.seat && !doubted) {
                    // This disk has forgotten a start, and so whatever that one acknowledged.
                    local.save(local.state().inDoubt());
                }
                setIncarnation(seat, heard);
                answers.remove(seat);
                if (seat == local.seat) {
                    reincarnate();
                }
                onRestart.accept(seat);
            }
        }
    }

    private void reincarnate() {
        long starts = (local.state().incarnations().get(local.seat) >>> RANDOM_BITS) + 1;
        setIncarnation(local.seat, (starts << RANDOM_BITS) | random.nextLong(CONTESTED));
        admitted = false;
        answers.clear();
        askAt = local.now();
    }

    private void setIncarnation(int seat, long incarnation) {
        List<Long> known = new ArrayList<>(local.state().incarnations());
        known.set(seat, incarnation);
        local.save(local.state().withIncarnations(known));
    }

    private void report(int to) {
        if (owed.add(to)) {
            HardState state = local.state();
            local.promise(to, new Report(state.standing(), local.log.last(), state.floor()));
            local.afterSync(() -> owed.remove(to));
        }
    }

    private void consider(int from, Answer answer) {
        answers.put(from, answer);
        if (admitted) {
            lowerFloorIfNobodyHoldsIt();
            return;
        }
        // Every report counts, and not only a peer's first, since it may have been admitted itself in between.
        bestHeard.merge(answer.envelope.cluster(), answer.report.last().max(answer.report.floor()), Position::max);
        highestTerm = Math.max(highestTerm, answer.envelope.term());
        raiseFloor(local.state().cluster());
        admitIfVouchedFor();
    }

    private void raiseFloor(long cluster) {
        HardState state = local.state();
        local.save(state.withFloor(state.floor().max(bestHeard.getOrDefault(cluster, Position.FOUNDING))));
    }

    private boolean isVouchedFor() {
        if (answers.size() == local.others.size()) {
            return true;
        }
        // A rolled-back disk can pass for intact. Waiting gives every holder of what it lacks a chance to say so.
        if (local.now() < patientUntil) {
            return false;
        }
        return local.state().standing().isTrusted()
                ? answers.size() + 1 >= local.majority
                : answers.values().stream()
                                .filter(answer -> answer.report.standing().isTrusted())
                                .count()
                        >= local.majority;
    }

    private void admitIfVouchedFor() {
        long cluster = isVouchedFor() ? clusterToJoin() : NO_CLUSTER;
        if (cluster != NO_CLUSTER) {
            raiseFloor(cluster);
            boolean loss = hasMajorityLostData();
            if (loss && !askedAgain) {
                // The reports may be from before a new cluster's first election. Those to a new incarnation are not.
                askedAgain = true;
                reincarnate();
                onRestart.accept(local.seat);
                return;
            }
            HardState state = local.state();
            // A peer's checkpoint can be from a term that this member never saw.
            long term = Math.max(highestTerm, local.log.last().term());
            term = loss ? Position.firstOfNextEra(Math.max(term, state.term()), local.host.epochSecond()) : term;
            if (term > state.term() || state.vote() == Raft.NOBODY) {
                // It may have voted in that term, so it spends the vote on itself.
                state = state.withVote(Math.max(term, state.term()), local.seat);
            }
            doubted |= !state.standing().isTrusted();
            boolean whole =
                    state.standing() == Standing.INTACT || local.log.last().reaches(state.floor());
            local.save(state.admittedTo(cluster, whole ? Standing.INTACT : Standing.RECOVERING));
            admitted = true;
        }
    }

    private boolean hasMajorityLostData() {
        return isMajority(standing -> !standing.isTrusted())
                && !Position.FOUNDING.reaches(local.state().floor().max(local.log.last()));
    }

    private boolean isMajority(Predicate<Standing> counted) {
        return Stream.concat(
                                Stream.of(local.state().standing()),
                                answers.values().stream().map(answer -> answer.report.standing()))
                        .filter(counted)
                        .count()
                >= local.majority;
    }

    /** A blank member takes its peers' cluster id. In a new cluster the first coordinator makes one up. */
    private long clusterToJoin() {
        if (local.state().cluster() != NO_CLUSTER) {
            return local.state().cluster();
        }
        List<Long> clusters = answers.values().stream()
                .map(answer -> answer.envelope.cluster())
                .filter(cluster -> cluster != NO_CLUSTER)
                .distinct()
                .toList();
        if (clusters.size() == 1) {
            return clusters.getFirst();
        }
        return clusters.isEmpty() && local.seat == 0 ? random.nextLong(1, Long.MAX_VALUE) : NO_CLUSTER;
    }

    /** The reports must name the same incarnations, or the entries could have moved between two of them unseen. */
    private void lowerFloorIfNobodyHoldsIt() {
        HardState state = local.state();
        Position best = local.log.last();
        int agreeing = 0;
        for (Answer answer : answers.values()) {
            best = best.max(answer.report.last());
            agreeing += answer.envelope.incarnations().equals(state.incarnations()) ? 1 : 0;
        }
        if (agreeing == local.others.size() && !best.reaches(state.floor()) && !mayStillBeFounding()) {
            bestHeard.clear();
            long term = termWithoutFloor();
            if (new Position(term, 0).era() > new Position(state.term(), 0).era()) {
                state = state.withVote(term, local.seat);
                onRestart.accept(local.seat);
            }
            local.save(state.withFloor(best));
        }
    }

    /**
     * A floor can come at second hand from a new group's first leader, while the reports here are from before its election.
     * Those who elected it were blank then and are intact now, so the next report of a blank peer tells that from a loss.
     */
    private boolean mayStillBeFounding() {
        return isMajority(standing -> standing != Standing.INTACT)
                && answers.values().stream().anyMatch(answer -> answer.report.standing() == Standing.BLANK);
    }

    /** A peer may have seen the same loss first, and begun an era. */
    private long termWithoutFloor() {
        long term = answers.values().stream()
                .mapToLong(answer -> answer.envelope.term())
                .reduce(local.term(), Math::max);
        return isMajority(standing -> standing != Standing.INTACT)
                ? Position.firstOfNextEra(term, local.host.epochSecond())
                : term;
    }
}
