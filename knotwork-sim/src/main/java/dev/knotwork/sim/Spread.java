package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Suspicion;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Sum;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A partition that reaches each machine at its own moment, so that a lost worker's calls can pass to the next victim.
 * Short calls are made throughout, on workers that trees keep busy.
 */
final class Spread implements Network.Tap {
    private static final long SPREAD_NANOS = 10 * SECONDS;
    private static final int SHORT_CALLS = 2000;
    private static final int FAN_OUT = 20;

    private final Clock clock;
    private final Map<Long, Long> submitted = new HashMap<>();
    private final Map<Long, Long> saved = new HashMap<>();
    private final Map<Long, Long> answered = new HashMap<>();
    private final Set<Machine> withSuspects = new HashSet<>();

    private Spread(Clock clock) {
        this.clock = clock;
    }

    static void play(Trial trial) {
        Clock clock = trial.clock;
        int workers = trial.workers(320);
        long trees = 20L * workers;
        Program program = id -> id < SHORT_CALLS
                ? Script.of(new Script.Work(300 * MILLIS))
                : id < SHORT_CALLS + trees
                        ? Script.of(new Script.Each(Programs.range(trees + FAN_OUT * id, FAN_OUT), true))
                        : Script.of(new Script.Work(50 * MILLIS));
        World world = trial.start(Shape.of(workers), program);
        Spread times = new Spread(clock);
        world.network.taps.add(times);
        world.submitPaced(Programs.range(SHORT_CALLS, trees));
        Client client = world.submit(List.of());
        clock.after(2 * SECONDS, () -> cut(trial, world));
        for (long id = 0; id < SHORT_CALLS; id++) {
            times.submitted.put(id, clock.now());
            client.add(id);
            clock.pass(10 * MILLIS);
        }
        world.finish(120 * SECONDS);
        times.note(trial, "saved", times.saved);
        times.note(trial, "answered", times.answered);
        trial.note("workers given a strong suspect", times.withSuspects.size());
        times.saved.forEach((id, nanos) -> Violation.unless(
                nanos < 10 * SECONDS, () -> "P4: short call " + id + " was saved after " + nanos / MILLIS + " ms"));
    }

    /** Cuts off half of the hubs, up to two coordinators and a tenth of the workers. */
    private static void cut(Trial trial, World world) {
        Clock clock = trial.clock;
        List<Machine> few = new ArrayList<>(world.hubs.subList(0, world.hubs.size() / 2));
        clock.random.ints(2, 0, world.coordinators.size()).distinct().forEach(i -> few.add(world.coordinators.get(i)));
        few.addAll(world.workerMachines.subList(0, world.workerMachines.size() / 10));
        // Half of the time the servers come last, and so go on dealing to the workers that they are losing.
        long serversFrom = clock.oneIn(2) ? SPREAD_NANOS * 4 / 5 : 0;
        new Faults(world, trial::log)
                .spread(few, machine -> clock.random.nextLong(
                        world.servers().contains(machine) ? serversFrom : 0, SPREAD_NANOS));
    }

    private void note(Trial trial, String end, Map<Long, Long> waits) {
        trial.noteSeconds(
                "longest seconds until a short call is " + end,
                waits.values().stream().mapToLong(wait -> wait).max().orElseThrow());
        trial.note(
                "short calls " + end + " after over 7 s",
                waits.values().stream().filter(wait -> wait > 7 * SECONDS).count());
    }

    @Override
    public void received(SimLink link, Message message) {
        switch (message) {
            case KeyMessage.Saved value -> end(saved, value.value());
            case WorkMessage.Answer answer when link.node.name.startsWith("client") -> end(answered, answer.outcome());
            case KeyMessage.Granted granted
            when granted.suspicion() == Suspicion.STRONG && link.node.name.startsWith("worker") ->
                withSuspects.add(link.node.machine);
            default -> {}
        }
    }

    private void end(Map<Long, Long> waits, byte[] value) {
        long id = Sum.idOf(value);
        Long since = submitted.get(id);
        if (since != null) {
            waits.putIfAbsent(id, clock.now() - since);
        }
    }
}
