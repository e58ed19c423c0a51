package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Placement;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Timing;
import dev.knotwork.sim.net.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The members of one group, the links between them, and a steady flow of entries to whoever believes that it leads. */
final class SimGroup {
    final Clock clock;
    final Placement placement;
    final List<SimMember> members = new ArrayList<>();
    final LogOracle oracle = new LogOracle(members);
    final Map<String, Integer> counts = new TreeMap<>();

    /** For each direction between two seats, until when nothing gets through. */
    final long[][] cutUntil;

    private final long[][] latency;

    SimGroup(Clock clock, Placement placement) {
        int size = placement.members();
        this.placement = placement;
        this.clock = clock;
        cutUntil = new long[size][size];
        latency = new long[size][size];
        for (int seat = 0; seat < size; seat++) {
            SimMember member = new SimMember(this, seat);
            members.add(member);
            Arrays.setAll(latency[seat], _ -> clock.spread(100 * MICROS, 50 * MILLIS));
            clock.after(clock.spread(1, SECONDS), () -> clock.every(Timing.TICK_MILLIS * MILLIS, member::tick));
        }
        propose();
    }

    void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }

    Optional<SimMember> leader() {
        return members.stream()
                .filter(member -> member.raft().filter(Raft::isReadyLeader).isPresent())
                .findFirst();
    }

    void cutBothWays(SimMember one, SimMember another, long until) {
        cutUntil[one.seat][another.seat] = until;
        cutUntil[another.seat][one.seat] = until;
    }

    /** A cut drops some messages and holds up others, which may then come out of order, or to a later life. */
    void send(int from, int to, Envelope envelope) {
        long held = Math.max(0, cutUntil[from][to] - clock.now());
        if (held == 0 || clock.oneIn(2)) {
            for (int copies = clock.oneIn(100) ? 2 : 1; copies > 0; copies--) {
                long delay = held + (clock.oneIn(200) ? clock.spread(MILLIS, 100 * MILLIS) : latency[from][to]);
                clock.after(delay, () -> members.get(to).tell(raft -> raft.receive(from, envelope)));
            }
        }
    }

    /** Peers learn of a killed process at once, and never of a machine that has lost power. */
    void linksClosed(int seat) {
        boolean killed = clock.oneIn(2);
        for (SimMember peer : members) {
            if (killed && cutUntil[seat][peer.seat] <= clock.now()) {
                clock.after(MILLIS, () -> peer.tell(raft -> raft.disconnected(seat)));
            }
        }
    }

    private void propose() {
        for (SimMember member : members) {
            member.tell(raft -> {
                if (raft.isReadyLeader()) {
                    raft.propose(new byte[1]);
                }
            });
        }
        clock.after(clock.spread(MILLIS, 200 * MILLIS), this::propose);
    }
}
