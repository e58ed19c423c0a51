package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.ScriptedWorker;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** P4, call by call: the time from the loss of the worker that was computing a call to that call's next start. */
final class Restarts {
    private static final long HOUR = 3600 * SECONDS;

    /** Each part of a program has the numbers from a multiple of this. */
    private static final long PART = 1L << 40;

    private static final long NESTED = PART;
    private static final long TREES = 2 * PART;
    private static final long CHAIN = 3 * PART;

    /** A tree's call has its level in these bits of its number, and its place in the level below them. */
    private static final long LEVEL = 1L << 36;

    private record Lost(long at, int executions) {}

    private final Trial trial;
    private final World world;
    private final Map<Long, Lost> awaited = new LinkedHashMap<>();
    private final Set<Machine> gone = new HashSet<>();
    private long longest;

    private Restarts(Trial trial, World world) {
        this.trial = trial;
        this.world = world;
        trial.clock.every(10 * MILLIS, this::look);
    }

    /**
     * Workers are lost in turn, perhaps with a hub and the control leader, while far more work waits than they can do.
     * It is any mix of a stream of calls that may begin with quick ones, some trees, and a chain that ends in two long
     * leaves.
     */
    static void underLoad(Trial trial) {
        Clock clock = trial.clock;
        long leaf = clock.pick(List.of(6 * MILLIS, 300 * MILLIS, 1500 * MILLIS));
        int quick = clock.oneIn(2) ? 0 : 4000;
        int levels = clock.random.nextInt(1, 6);
        int chain = clock.random.nextInt(6);
        boolean deferring = clock.oneIn(2);
        Program program = id -> {
            long level = id % PART / LEVEL;
            if (id < TREES) {
                Script.Work work = new Script.Work(id < quick ? 6 * MILLIS : leaf);
                return id < NESTED && id % 16 == 0
                        ? Script.of(work, new Script.Call(NESTED + id, false))
                        : Script.of(work);
            }
            if (id < CHAIN) {
                int fanOut = level == levels - 1 ? 2000 : 3;
                long first = TREES + (level + 1) * LEVEL + id % LEVEL * fanOut;
                return Script.of(
                        level == levels
                                ? new Script.Work(leaf)
                                : new Script.Each(Programs.range(first, fanOut), deferring));
            }
            long step = id - CHAIN;
            return Script.of(
                    step < chain
                            ? new Script.Call(id + 1, false)
                            : step == chain ? new Script.Each(Programs.range(id + 1, 2), true) : new Script.Work(HOUR));
        };
        int workers = trial.workers(clock.random.nextInt(3, 7));
        World world = trial.start(shape(workers, clock.random.nextInt(6, 9), clock.random.nextInt(3)), program);
        List<Long> stream = Programs.range(0, leaf < 100 * MILLIS ? 70_000 : 8000);
        List<Long> trees = Programs.range(TREES, 4);
        int mix = clock.random.nextInt(3);
        trial.log("Leaves of %d ms, %d quick calls, %d levels, a chain of %d, mix %d"
                .formatted(leaf / MILLIS, quick, levels, chain, mix));
        List<Long> first = new ArrayList<>(List.of(CHAIN));
        first.addAll(mix == 0 ? stream : trees);
        world.submitPaced(first);
        if (mix == 2) {
            world.submitPaced(stream);
        }
        clock.pass(clock.random.nextLong(SECONDS, 6 * SECONDS));

        Restarts restarts = new Restarts(trial, world);
        Faults.Kind kind = clock.pick(List.of(Faults.Kind.KILL, Faults.Kind.PAUSE, Faults.Kind.PARTITION));
        int losses = clock.random.nextInt(1, workers);
        for (int i = 0; i < losses; i++) {
            restarts.lose(world.workerMachines.get(i), kind, i == 0 && clock.oneIn(3));
            clock.pass(clock.random.nextLong(2500 * MILLIS, 5 * SECONDS));
        }
        world.await(10 * SECONDS, "P4: not every lost call began again", restarts.awaited::isEmpty);
        trial.noteSeconds("longest seconds to the next start", restarts.longest);
    }

    /**
     * Every slot is in a call of an hour, with more waiting, when a worker is lost. The calls that it was running must begin
     * again although no slot comes free. One call then ends on each survivor that has more of the victim's, and one of those
     * must take its slot. On half of the seeds the calls are one parent's, which the victim may hold.
     *
     * @param hasReserves without them lost calls have to wait, and only the freed slots are checked
     */
    static void amidLongCalls(Trial trial, boolean hasReserves) {
        Clock clock = trial.clock;
        int workers = trial.workers(clock.random.nextInt(3, 9));
        int slots = clock.random.nextInt(1, 4);
        int calls = 8 * workers * slots;
        Program program =
                id -> Script.of(id == NESTED ? new Script.Each(Programs.range(0, calls), true) : new Script.Work(HOUR));
        World world = trial.start(shape(workers, slots, clock.random.nextInt(3)), program);
        Holdings holdings = new Holdings();
        world.network.taps.add(holdings);
        world.submit(clock.oneIn(2) ? List.of(NESTED) : Programs.range(0, calls));
        clock.pass(10 * SECONDS);

        List<ScriptedWorker> survivors = new ArrayList<>(world.liveWorkers());
        ScriptedWorker victim = clock.pick(survivors);
        survivors.remove(victim);
        survivors.forEach(survivor -> survivor.slots.hasReserves = hasReserves);
        Set<Long> lost = Set.copyOf(victim.computing);
        List<Long> givenAway = survivors.stream()
                .flatMap(survivor -> survivor.frames.stream())
                .map(frame -> Program.idOf(frame.arguments()))
                .toList();
        Restarts restarts = new Restarts(trial, world);
        restarts.lose(
                victim.node.machine,
                clock.pick(List.of(Faults.Kind.KILL, Faults.Kind.PAUSE, Faults.Kind.PARTITION)),
                false);
        if (!hasReserves) {
            restarts.awaited.clear();
            clock.pass(7 * SECONDS);
        }
        world.await(7 * SECONDS, "P4: not every lost call began again", restarts.awaited::isEmpty);
        trial.noteSeconds("longest seconds to the next start", restarts.longest);
        clock.pass(SECONDS);
        int contested = 0;
        for (ScriptedWorker free : survivors) {
            List<Long> before = List.copyOf(free.computing);
            List<Long> waiting = free.frames.stream()
                    .filter(frame -> frame.task() == null)
                    .map(frame -> Program.idOf(frame.arguments()))
                    .filter(id ->
                            id != NESTED && holdings.has(victim, id) && !givenAway.contains(id) && !before.contains(id))
                    .toList();
            contested += waiting.isEmpty() ? 0 : 1;
            free.slots.cutShort();
            clock.pass(500 * MILLIS);
            Violation.unless(
                    waiting.isEmpty() || waiting.stream().anyMatch(free.computing::contains),
                    () -> "P4: " + free.node + " runs " + free.computing + " while " + waiting + " wait");
        }
        trial.note("lost calls", lost.size());
        trial.note("freed slots that a lost call waited for", contested);
    }

    /** The calls that each worker has been dealt or granted. */
    private static final class Holdings implements Network.Tap {
        private record Held(Node worker, Key key) {}

        private final Set<Held> held = new HashSet<>();

        boolean has(ScriptedWorker worker, long id) {
            return held.contains(new Held(worker.node, Program.keyOf(id)));
        }

        @Override
        public void received(SimLink link, Message message) {
            if (message instanceof KeyMessage.Granted granted) {
                held.add(new Held(link.node, granted.key()));
            } else if (message instanceof WorkMessage.Tasks tasks) {
                Task.singles(tasks.tasks())
                        .forEach(task -> held.add(new Held(link.node, Program.keyOf(Program.idOf(task.arguments())))));
            }
        }
    }

    private static Shape shape(int workers, int slots, int hubs) {
        return new Shape(workers, slots, hubs, 1500 * MICROS, 300 << 20, 10_000);
    }

    private void lose(Machine worker, Faults.Kind kind, boolean withServers) {
        List<Machine> victims = new ArrayList<>(List.of(worker));
        if (withServers) {
            worker.nodes.getFirst().links().stream()
                    .filter(link -> link.isOpen())
                    .forEach(link -> victims.add(link.remote));
            world.groups.getLast().leader().filter(it -> !victims.contains(it)).ifPresent(victims::add);
        }
        long now = trial.clock.now();
        gone.add(worker);
        for (ScriptedWorker live : world.liveWorkers()) {
            if (live.node.machine == worker) {
                // Each loss has its own 10 seconds, also for a call that was about to begin again there.
                Stream.concat(
                                live.computing.stream(),
                                live.frames.stream()
                                        .map(frame -> Program.idOf(frame.arguments()))
                                        .filter(awaited::containsKey))
                        .toList()
                        .forEach(id -> awaited.put(id, new Lost(now, world.oracle.executions(id))));
            }
        }
        new Faults(world, trial::log).strike(kind, victims, HOUR);
    }

    private boolean isComputedElsewhere(long id) {
        return world.liveWorkers().stream()
                .anyMatch(live -> !gone.contains(live.node.machine) && live.computing.contains(id));
    }

    private void look() {
        awaited.entrySet()
                .removeIf(call -> world.oracle.isSaved(call.getKey())
                        || isComputedElsewhere(call.getKey())
                        || world.oracle.executions(call.getKey())
                                > call.getValue().executions());
        awaited.forEach((id, lost) -> {
            longest = Math.max(longest, trial.clock.now() - lost.at());
            Violation.unless(
                    longest < 10 * SECONDS,
                    () -> "P4: call %x (%s) did not begin again within 10 s".formatted(id, Program.keyOf(id)));
        });
    }
}
