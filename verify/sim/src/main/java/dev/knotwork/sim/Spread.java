package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Task;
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
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A partition that reaches each machine at its own moment, so that a lost worker's calls can pass to the next victim.
 * Short calls are made throughout, on workers that trees keep busy.
 */
final class Spread implements Network.Tap {
    private static final long SPREAD_NANOS = 10 * SECONDS;
    private static final int SHORT_CALLS = 2000;
    private static final int FAN_OUT = 20;
    private static final int STEPS = 8;

    private final Clock clock;
    private final Map<Job, List<Task>> jobs = new HashMap<>();
    private final Map<Long, Long> submitted = new HashMap<>();
    private final Map<Long, Long> accepted = new HashMap<>();
    private final Map<Long, Long> saved = new HashMap<>();
    private final Map<Key, Long> committed = new HashMap<>();
    private final Map<Long, Long> answered = new HashMap<>();
    private final Set<Machine> withSuspects = new HashSet<>();

    private record Job(long run, long number) {}

    private Spread(Clock clock) {
        this.clock = clock;
    }

    static void play(Trial trial) {
        int workers = trial.workers(320);
        long trees = 20L * workers;
        Program program = id -> id < SHORT_CALLS
                ? Script.of(new Script.Work(300 * MILLIS))
                : id < SHORT_CALLS + trees
                        ? Script.of(new Script.Each(Programs.range(trees + FAN_OUT * id, FAN_OUT), true))
                        : Script.of(new Script.Work(50 * MILLIS));
        World world = trial.start(Shape.of(workers), program);
        world.submitPaced(Programs.range(SHORT_CALLS, trees));
        time(trial, world, SHORT_CALLS, () -> cut(trial, world));
    }

    /**
     * A small cluster loses two thirds of its workers, a hub and two leaders, one after another. Each short call makes
     * several in a row, so it finishes only if the cluster gets going again between one cut and the next.
     */
    static void playSeries(Trial trial, Faults.Kind kind) {
        World world = startSmall(trial);
        time(trial, world, 100, () -> strikeInTurn(trial, world, kind));
    }

    /** A worker, a hub and a leader freeze at once, as in the fault harness. Here only the timers take time. */
    static void playChain(Trial trial) {
        World world = startSmall(trial);
        Clock clock = trial.clock;
        time(trial, world, 100, () -> {
            Machine leader = clock.pick(world.groups).leader().orElseThrow();
            List<Machine> chain = List.of(clock.pick(world.workerMachines), clock.pick(world.hubs), leader);
            new Faults(world, trial::log).strike(Faults.Kind.PAUSE, chain, 15 * SECONDS);
        });
    }

    private static World startSmall(Trial trial) {
        int workers = trial.workers(3);
        Program program = id -> id < SHORT_CALLS
                ? Script.of(Programs.range(SHORT_CALLS + STEPS * id, STEPS).stream()
                        .map(step -> new Script.Call(step, false))
                        .toArray(Script.Step[]::new))
                : Script.of(new Script.Work(50 * MILLIS));
        return trial.start(new Shape(workers, Math.max(4, 24 / workers), 2, 1500 * MICROS, 300 << 20, 10_000), program);
    }

    /** Makes calls at even intervals for 20 s, and starts the cuts 2 s in. */
    private static void time(Trial trial, World world, int calls, Runnable cut) {
        Clock clock = trial.clock;
        Spread times = new Spread(clock);
        world.network.taps.add(times);
        Client client = world.submit(List.of());
        clock.after(2 * SECONDS, cut);
        long lastCut = clock.now() + 2 * SECONDS + SPREAD_NANOS;
        for (long id = 0; id < calls; id++) {
            times.mark(times.submitted, id);
            client.add(id);
            clock.pass(20 * SECONDS / calls);
        }
        world.finish(120 * SECONDS);
        Map.Entry<Long, Long> worst = note(trial, "from acceptance to disk", times.accepted, times.saved);
        note(trial, "from call to answer", times.submitted, times.answered);
        trial.note("workers given a strong suspect", times.withSuspects.size());
        Violation.unless(
                worst.getValue() < 10 * SECONDS,
                () -> "P4: short call " + worst.getKey() + " was saved after " + worst.getValue() / MILLIS + " ms");
        times.accepted.forEach((id, since) -> Violation.unless(
                Objects.requireNonNull(times.answered.get(id)) < Math.max(since, lastCut) + 10 * SECONDS,
                () -> "P4: short call " + id + " was answered over 10 s after the last cut"));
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
                .spread(
                        few,
                        machine -> clock.random.nextLong(
                                world.servers().contains(machine) ? serversFrom : 0, SPREAD_NANOS));
    }

    /** Takes the workers first or last. */
    private static void strikeInTurn(Trial trial, World world, Faults.Kind kind) {
        List<Machine> victims = new ArrayList<>(world.workerMachines.subList(0, world.workerMachines.size() * 2 / 3));
        victims.add(world.hubs.getFirst());
        world.groups.reversed().stream()
                .flatMap(group -> group.leader().stream())
                .distinct()
                .limit(2)
                .forEach(victims::add);
        if (trial.clock.oneIn(3)) {
            Collections.reverse(victims);
        }
        Faults faults = new Faults(world, trial::log);
        for (int i = 0; i < victims.size(); i++) {
            List<Machine> victim = List.of(victims.get(i));
            trial.clock.after(i * SPREAD_NANOS / (victims.size() - 1), () -> faults.strike(kind, victim, 60 * SECONDS));
        }
    }

    /** Returns the short call that took longest, and its time. */
    private static Map.Entry<Long, Long> note(Trial trial, String span, Map<Long, Long> from, Map<Long, Long> to) {
        Map<Long, Long> waits = new HashMap<>();
        from.forEach((id, since) -> waits.put(id, Objects.requireNonNull(to.get(id)) - since));
        Map.Entry<Long, Long> worst = Collections.max(waits.entrySet(), Map.Entry.comparingByValue());
        trial.noteSeconds("longest seconds " + span, worst.getValue());
        trial.note(
                "short calls over 7 s " + span,
                waits.values().stream().filter(wait -> wait > 7 * SECONDS).count());
        return worst;
    }

    @Override
    public void sent(SimLink link, Message message) {
        if (message instanceof KeyMessage.Commit commit) {
            committed.put(commit.key(), Sum.idOf(commit.value()));
        } else if (message instanceof RunMessage.Submit submit) {
            jobs.put(new Job(submit.run(), submit.job()), Task.singles(submit.tasks()));
        } else if (message instanceof RunMessage.Accepted job) {
            jobs.getOrDefault(new Job(job.run(), job.job()), List.of())
                    .forEach(task -> mark(accepted, Program.idOf(task.arguments())));
        }
    }

    @Override
    public void received(SimLink link, Message message) {
        switch (message) {
            case KeyMessage.Saved value -> mark(saved, Sum.idOf(value.value()));
            case KeyMessage.Won won -> mark(saved, Objects.requireNonNull(committed.get(won.key())));
            case WorkMessage.Answer answer
            when link.node.name.startsWith("client") -> mark(answered, Sum.idOf(answer.outcome()));
            case WorkMessage.Answers block -> block.answers().forEach(answer -> received(link, answer));
            case KeyMessage.Granted granted
            when granted.crashes() == CrashCount.OVER_LIMIT && link.node.name.startsWith("worker") ->
                withSuspects.add(link.node.machine);
            default -> {}
        }
    }

    private void mark(Map<Long, Long> firstTimes, long id) {
        if (id < SHORT_CALLS) {
            firstTimes.putIfAbsent(id, clock.now());
        }
    }
}
