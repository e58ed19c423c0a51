package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.replication.raft.Placement;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Overlapping faults on one Raft group, within what the product promises to survive: any number of stops, cuts, stalls and
 * wrong clocks, and lost data on a minority at a time. No fault aims at a known schedule.
 */
public final class ReplicationChaos {
    private static final int BURSTS = 150;
    private static final long RECOVERY_NANOS = 10 * SECONDS;

    private final Clock clock;
    private final SimGroup group;
    private final List<SimMember> members;
    private final Consumer<String> trace;

    private enum Fault {
        PARTITION,
        CUT_ONE_WAY,
        CUT_OFF_FROM_SOME,
        STALL,
        FREEZE,
        CLOCK_RATE,
        CRASH,
        EMPTY_DISK,
        OLD_COPY,
        CUT_LOG,
        OLD_IMAGES,
        OLD_FOLDER,
        BACKUP,
        HAND_OVER
    }

    private ReplicationChaos(Clock clock, Consumer<String> trace) {
        this.clock = clock;
        this.trace = trace;
        int size = clock.oneIn(5) ? 3 : 5;
        // The limits range so low that witnesses often take a state and drop it again.
        Placement witnessed =
                Placement.onMajority(size, 0, clock.spread(50_000, 50_000_000), (int) clock.spread(10, 5000));
        group = new SimGroup(clock, clock.oneIn(3) ? Placement.everywhere(size, 0) : witnessed);
        members = group.members;
    }

    /** Throws if a promise is broken, and otherwise returns how often things happened. */
    public static Map<String, Integer> play(Clock clock, Consumer<String> trace) {
        return new ReplicationChaos(clock, trace).play(false);
    }

    /** The same, but the faults are any eight, the bursts are longer, and respites are rarer and leave the clocks wrong. */
    public static Map<String, Integer> playRelentlessly(Clock clock, Consumer<String> trace) {
        return new ReplicationChaos(clock, trace).play(true);
    }

    private Map<String, Integer> play(boolean relentless) {
        awaitProgress("forming the group");
        // Each seed has its own mix and pace, which reaches corners that an even mix of all does not.
        List<Fault> mix = new ArrayList<>();
        for (int kinds = relentless ? 8 : clock.random.nextInt(1, 8); kinds > 0; kinds--) {
            mix.add(clock.pick(List.of(Fault.values())));
        }
        if (!relentless) {
            mix.add(clock.pick(List.of(Fault.PARTITION, Fault.CUT_ONE_WAY, Fault.CUT_OFF_FROM_SOME)));
            mix.add(clock.pick(List.of(Fault.EMPTY_DISK, Fault.OLD_COPY, Fault.CUT_LOG)));
        }
        int burstsInARow = (int) clock.spread(2, relentless ? 30 : 10);
        long longestGap = clock.spread(200 * MILLIS, 5 * SECONDS);
        for (int i = 0; i < BURSTS; i++) {
            // Faults come in bursts, and often strike one member together, as they do when a machine fails.
            SimMember member = target();
            do {
                inject(clock.pick(mix), member);
                member = clock.oneIn(2) ? member : target();
            } while (clock.oneIn(relentless ? 2 : 3));
            clock.pass(clock.spread(MILLIS, longestGap));
            if (clock.oneIn(burstsInARow)) {
                // Without a respite the group would seldom have a leader, and so little to lose.
                heal();
                if (!relentless) {
                    rightClocks();
                }
                passUntil(progress());
            }
        }
        heal();
        rightClocks();
        group.counts.put("ms to recover", (int) (awaitProgress("the last fault") / MILLIS));
        for (int i = 0; i < members.size() / 2; i++) {
            SimMember victim = target();
            victim.crash();
            victim.downUntil = Long.MAX_VALUE;
        }
        group.counts.put("ms to go on without a minority", (int) (awaitProgress("losing a minority") / MILLIS));
        group.counts.put("entries committed", group.oracle.committed());
        return group.counts;
    }

    private void inject(Fault fault, SimMember member) {
        long until = clock.now() + clock.spread(100 * MILLIS, 8 * SECONDS);
        trace.accept(fault + ", seat " + member.seat + ", until " + until / MILLIS + " ms");
        switch (fault) {
            case PARTITION -> partition(member, clock.pick(members), until);
            case CUT_ONE_WAY -> group.cutUntil[member.seat][clock.pick(members).seat] = until;
            case CUT_OFF_FROM_SOME -> {
                for (SimMember other : members) {
                    int directions = clock.random.nextInt(4);
                    if ((directions & 1) != 0) {
                        group.cutUntil[member.seat][other.seat] = until;
                    }
                    if ((directions & 2) != 0) {
                        group.cutUntil[other.seat][member.seat] = until;
                    }
                }
            }
            case STALL ->
                members.stream()
                        .filter(each -> each == member || clock.oneIn(4))
                        .forEach(each -> each.stalledUntil = until);
            case FREEZE -> member.frozenUntil = until;
            case CLOCK_RATE -> spoilClock(member);
            case CRASH -> {
                member.crash();
                member.downUntil = until;
            }
            case EMPTY_DISK, OLD_COPY, CUT_LOG -> loseData(clock.oneIn(2) ? member : bestHolder(), fault, until);
            case OLD_IMAGES -> restoreImages();
            case OLD_FOLDER -> bringBackOldFolder(bestHolder());
            case BACKUP -> members.forEach(each -> each.backup = each.lost ? each.backup : each.disk.copy());
            case HAND_OVER -> {
                int successor = (member.seat + clock.random.nextInt(1, members.size())) % members.size();
                member.tell(raft -> raft.handOver(successor));
            }
        }
    }

    /** Parts two members, or one, from the rest. */
    private void partition(SimMember one, SimMember another, long until) {
        for (SimMember inside : List.of(one, another)) {
            for (SimMember outside : members) {
                if (outside != one && outside != another) {
                    group.cutBothWays(inside, outside, until);
                }
            }
        }
    }

    private void spoilClock(SimMember member) {
        member.setClockRate(clock.spread(10, 2000));
    }

    /** One of the two members with the best logs, whose disks matter most. */
    private SimMember bestHolder() {
        return clock.pick(members.stream()
                .sorted(Comparator.comparing((SimMember member) -> member.disk.last())
                        .reversed())
                .limit(2)
                .toList());
    }

    private void loseData(SimMember member, Fault how, long until) {
        if (!mayLose(member)) {
            return;
        }
        member.crash();
        member.lost = true;
        member.downUntil = clock.now() + clock.spread(MILLIS, SECONDS);
        group.count("disks lost");
        if (clock.oneIn(2)) {
            // It comes back on another machine, which has one bad link and may have a fast clock.
            SimMember unreachable = target();
            members.forEach(other -> group.cutBothWays(member, other, other == unreachable ? until + SECONDS : 0));
            member.setClockRate(clock.spread(100, 4000));
        }
        switch (how) {
            case EMPTY_DISK -> member.disk = member.blankDisk();
            case OLD_COPY -> member.disk = member.backup.copy();
            default ->
                member.disk.truncate(clock.random.nextLong(
                                member.disk.checkpoint.index(),
                                member.disk.last().index() + 1)
                        + 1);
        }
        member.disk.state = member.disk.state.inDoubt();
    }

    /**
     * An old disk that passes for intact is survived only if a holder of what it lacks answers when it starts. So all
     * members start together on a sound network, and the faults go on as soon as they have heard each other.
     */
    private void restoreImages() {
        members.forEach(SimMember::crash);
        for (SimMember member : members) {
            if (clock.oneIn(2) && mayLose(member)) {
                group.count("old images restored");
                member.lost = true;
                member.rolledBack = true;
                member.disk = member.backup.copy();
            }
        }
        heal();
        rightClocks();
        await(
                "restoring images",
                () -> members.stream()
                        .allMatch(member -> !member.rolledBack
                                && member.raft().filter(Raft::isAdmitted).isPresent()));
    }

    /**
     * A folder from before the member's last start passes for intact, and the holder of what it lacks may be out of reach.
     * But every peer knows of that start. The faults go on once one has said so, or else the mark outside the disk does.
     */
    private void bringBackOldFolder(SimMember member) {
        long starts = member.backup.state.incarnations().get(member.seat) >>> 32;
        if (!mayLose(member)
                || members.stream()
                        .anyMatch(each -> each.disk.state.incarnations().get(member.seat) >>> 32 <= starts)) {
            return;
        }
        group.count("old folders brought back");
        // A minority falls behind, and is then all that the member reaches.
        List<SimMember> behind = members.stream()
                .filter(each -> each != member)
                .sorted(Comparator.comparing((SimMember each) -> each.disk.last()))
                .limit(members.size() / 2)
                .toList();
        long end = clock.now() + 5 * SECONDS;
        partition(behind.getFirst(), behind.getLast(), end);
        clock.pass(SECONDS);
        member.crash();
        member.lost = true;
        member.rolledBack = true;
        member.disk = member.backup.copy();
        member.downUntil = 0;
        behind.forEach(each -> group.cutBothWays(member, each, 0));
        members.stream().filter(each -> !behind.contains(each)).forEach(each -> group.cutBothWays(member, each, end));
        passUntil(() -> !member.rolledBack || clock.now() >= end);
        if (member.rolledBack) {
            member.crash();
            member.disk.state = member.disk.state.inDoubt();
            member.rolledBack = false;
        }
    }

    private boolean mayLose(SimMember member) {
        return members.stream().filter(each -> each.lost || each == member).count() <= members.size() / 2;
    }

    private SimMember target() {
        return group.leader().filter(_ -> clock.oneIn(2)).orElseGet(() -> clock.pick(members));
    }

    private void heal() {
        for (SimMember member : members) {
            member.downUntil = 0;

            member.stalledUntil = 0;
            member.frozenUntil = 0;
            Arrays.fill(group.cutUntil[member.seat], 0);
        }
    }

    private void rightClocks() {
        members.forEach(member -> member.setClockRate(100));
    }

    private long awaitProgress(String after) {
        return await(after, progress());
    }

    /** Holds once every member that is not gone for good has applied entries that come after this call. */
    private BooleanSupplier progress() {
        long goal = group.oracle.committed() + 3L;
        return () -> members.stream()
                .filter(member -> member.downUntil != Long.MAX_VALUE)
                .allMatch(member -> member.raft()
                        .filter(raft -> raft.isCaughtUp()
                                && group.oracle.committed() >= goal
                                && reached(raft, member.seat) >= goal)
                        .isPresent());
    }

    /** While a holder is away a witness applies nothing. */
    private static long reached(Raft raft, int seat) {
        return raft.isWitness()
                ? raft.progress(seat).synced()
                : raft.progress(seat).applied();
    }

    /** Returns how long it took. */
    private long await(String after, BooleanSupplier done) {
        long start = clock.now();
        passUntil(done);
        Violation.unless(done.getAsBoolean(), () -> "The group is stuck after " + after);
        return clock.now() - start;
    }

    private void passUntil(BooleanSupplier done) {
        for (long end = clock.now() + RECOVERY_NANOS; !done.getAsBoolean() && clock.now() < end; ) {
            clock.pass(2 * MILLIS);
        }
    }
}
