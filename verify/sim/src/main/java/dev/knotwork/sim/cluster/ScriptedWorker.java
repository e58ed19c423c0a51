package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLoop;
import dev.knotwork.sim.program.Program;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Engine;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.Loneness;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker process: the real {@link Scheduler}, over an engine that runs scripts in simulated time. */
public final class ScriptedWorker implements Engine, Callee, Isolation {
    /** How long a spare child process takes to load the program. */
    private static final long CHILD_LOAD_NANOS = 700 * MILLIS;

    private static final long RESTART_NANOS = 1000 * MILLIS;

    final World world;
    public final Node node;
    final Scheduler scheduler;
    final WorkerCensus census;
    public final Slots slots;

    /** The frames that it has been handed, and has not finished or given back. */
    public final Set<Attempt> frames = new LinkedHashSet<>();

    /** How many requests for each key have been made and not answered. */
    public final Map<Key, Integer> awaited = new HashMap<>();

    /** The calls that are at work on its slots. */
    public final List<Long> computing = new ArrayList<>();

    public long executions;
    long stepNanos;

    private final SimLoop loop;

    private final long incarnation;
    private final ArrayDeque<Runnable> news = new ArrayDeque<>();
    private final SequencedMap<Key, Outcome> cache = new LinkedHashMap<>();

    private final Loneness loneness;

    private boolean woken;
    private long usedBytes;
    private int liveCalls;

    ScriptedWorker(World world, Machine machine) {
        this.world = world;

        node = new Node(world.network, machine, machine.name);
        incarnation = world.clock.random.nextLong();
        loneness = world.eagerSections && incarnation % 4 != 0 ? new Loneness(0, 0) : new Loneness();

        slots = new Slots(node, world.shape.slots(), this::wake);
        Hello hello = new Hello(Hello.Role.WORKER, node.name, Hello.HUB);
        loop = new SimLoop(node);
        Uplink uplink = new Uplink(loop, hello, world.seeds(), incarnation);
        scheduler = new Scheduler(loop, uplink, 1, false, _ -> this);
        census = new WorkerCensus(scheduler, uplink, cache::clear, this::restart);
        node.start(Hello.HUB, loop, world.forgets ? census : scheduler);
        world.workers.put(node, this);
    }

    void countAwaited(Key key, int change) {
        awaited.merge(key, change, (before, more) -> before + more == 0 ? null : before + more);
    }

    /** Leaves something for the scheduler's next turn. */
    void post(Runnable told, boolean urgent) {
        news.add(told);
        if (urgent) {
            wake();
        }
    }

    private void wake() {
        if (!woken) {
            woken = true;
            loop.execute(() -> {});
        }
    }

    private void restart() {
        node.after(MILLIS, () -> {
            node.kill();
            world.clock.after(RESTART_NANOS, () -> {
                if (node.machine.powered) {
                    node.machine.restart();
                }
            });
        });
    }

    void drain(long limitNanos) {
        loop.execute(() -> scheduler.drain(limitNanos, () -> node.after(MILLIS, node.machine::kill)));
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** As of its last report. */
    public int liveCalls() {
        return liveCalls;
    }

    public long longestTurnNanos() {
        return loop.longestTurnNanos;
    }

    /** What it still holds, or nothing. */
    Optional<String> leftovers() {
        int steps = slots.lanes.stream()
                .map(Lane::load)
                .mapToInt(load -> load.ready() + load.running() + load.blocked())
                .sum();
        return steps == 0 && frames.isEmpty() && awaited.isEmpty() && usedBytes == 0 && liveCalls == 0
                ? Optional.empty()
                : Optional.of("%s has %d frames, %d steps, %d awaited keys, %d calls and %d bytes of its budget"
                        .formatted(node, frames.size(), steps, awaited.size(), liveCalls, usedBytes));
    }

    @Override
    public int slots() {
        return world.shape.slots();
    }

    @Override
    public Isolation isolation() {
        return this;
    }

    @Override
    public Lane lane(long run) {
        return new ScriptedLane(this);
    }

    @Override
    public void catchUp(long now) {
        woken = false;
        while (!news.isEmpty()) {
            news.remove().run();
        }
    }

    @Override
    public void dispatch() {
        slots.dispatch();
    }

    @Override
    public int idleSlots() {
        return slots.idle();
    }

    @Override
    public boolean isStuck() {
        return slots.isStuck();
    }

    @Override
    public long budget(long used) {
        usedBytes = used;
        return world.shape.budgetBytes();
    }

    @Override
    public void report(boolean everything, int calls, Consumer<Message> hub) {
        liveCalls = calls;

        hub.accept(new NodeMessage.Report(
                node.name,
                incarnation,
                slots(),
                0,
                executions,
                calls,
                NodeMessage.Vitals.of(loop.pulse(), List.of()),
                List.of()));
    }

    @Override
    public boolean received(KeyMessage message) {
        return false;
    }

    @Override
    public void dropResults() {}

    @Override
    public void repeat() {}

    /** A child process only executes, so here it is just a delay. */
    @Override
    public void run(Attempt frame) {
        node.after(CHILD_LOAD_NANOS, () -> post(() -> frame.lane().start(frame, true), true));
    }

    @Override
    public Key bundle() {
        return Program.FUNCTION;
    }

    @Override
    public String name() {
        if (world.readNanos > 0) {
            loop.spend(world.readNanos);
        }
        return label();
    }

    @Override
    public String label() {
        return "f";
    }

    @Override
    public long claimNanos(long now) {
        return world.eagerRows ? 1 : stepNanos / Math.max(1, executions);
    }

    @Override
    public boolean isLone() {
        return loneness.isLone();
    }

    @Override
    public void sawDuplicate() {
        loneness.sawDuplicate();
    }

    @Override
    public void remember(Outcome outcome) {
        loneness.sawResult(outcome.bytes);
        cache.put(outcome.key(), outcome);
        if (cache.size() > world.shape.cachedResults()) {
            cache.pollFirstEntry();
        }
    }

    @Override
    public @Nullable Outcome recall(Key key) {
        return cache.get(key);
    }
}
