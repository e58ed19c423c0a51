package dev.knotwork.worker;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.ThreadDump;
import dev.knotwork.protocol.peer.PeerChunks;
import dev.knotwork.values.Key;
import dev.knotwork.worker.call.Deadlocks;
import dev.knotwork.worker.call.Heap;
import dev.knotwork.worker.call.Helpers;
import dev.knotwork.worker.call.LongCalls;
import dev.knotwork.worker.call.Programs;
import dev.knotwork.worker.call.Stopped;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.DoorPermits;
import dev.knotwork.worker.core.Engine;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.Scheduler;
import dev.knotwork.worker.isolation.IsolatedCalls;
import dev.knotwork.worker.isolation.IsolatedFunctions;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.HeldMemory;
import dev.knotwork.worker.slot.HungCalls;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.ProfileReporter;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import dev.knotwork.worker.slot.UnwantedCalls;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Runs frames as user code on slots, and carries their news back to the scheduler's thread. */
final class SlotEngine implements Engine, RunLane.Owner {
    private static final long CHORES_NANOS = 100_000_000;

    private final Programs programs;
    private final Inbox inbox;

    private final Loop loop;
    private final Scheduler scheduler;
    private final String name;
    private final Chunks chunks;
    private final Heap heap = new Heap();
    private final Slots slots;
    private final UnwantedCalls unwanted;
    private final HungCalls hung;
    private final LongCalls longCalls;
    private final ProfileReporter profiles;
    private final DoorPermits permits;
    private final Deadlocks deadlocks;
    private final GcLoad gcLoad;
    private final IsolatedCalls isolation;
    private final IntSupplier maxCrashes;
    private final Set<RunLane> lanes = new LinkedHashSet<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private long executionsOfClosedRuns;
    private long choresAt;

    SlotEngine(
            Loop loop,
            Chunks chunks,
            @Nullable PeerChunks peers,
            Scheduler scheduler,
            WorkerConfig config,
            IntSupplier maxCrashes,
            DoorPermits permits) {
        this.permits = permits;
        this.maxCrashes = maxCrashes;
        this.loop = loop;
        this.scheduler = scheduler;
        name = config.name();
        this.chunks = chunks;
        programs = new Programs(peers == null ? chunks : peers);
        if (peers != null) {
            peers.serveFrom(programs.chunks());
        }
        Restart.standBy();
        inbox = new Inbox(config.slots() + Slots.RESERVES, this::wakeScheduler);
        IsolatedFunctions functions = new IsolatedFunctions(config.slots(), loop.now());
        isolation = new IsolatedCalls(config.childCommand(), config.slots(), functions, programs, inbox);
        slots = new Slots(
                config.slots(), Slots.RESERVES, new HeldMemory(heap::allowance), functions, this::wakeScheduler);
        ThreadDump.include(slots::threads);
        unwanted = new UnwantedCalls(slots);
        hung = new HungCalls(slots);
        longCalls = new LongCalls(slots);
        profiles = new ProfileReporter(slots);
        deadlocks = new Deadlocks(slots, scheduler, scheduler::report);
        gcLoad = new GcLoad(System.nanoTime());
        Restart.watch(() -> gcLoad.update(System.nanoTime(), FullCollections.pausedNanos(), Heap.usedShare()));
        StopCheck.onCheck(Stopped::ifUnwanted);
        Helpers.track();
    }

    private void wakeScheduler() {
        if (!woken.get() && woken.compareAndSet(false, true)) {
            loop.execute(() -> {});
        }
    }

    @Override
    public void catchUp(long now) {
        slots.beginTurn();
        woken.set(false);
        inbox.tellAll(scheduler, slots.used());
        isolation.dispatch(now);
        slots.watch();
        if (now >= choresAt) {
            choresAt = now + CHORES_NANOS;
            slots.unlistQuiet();
            chunks.expire(now);
            permits.tidy();
            heap.look();
            slots.working.look();
            slots.adjustReserves(Heap::hasRoomForAnotherCall);
            programs.tidy(lanes, scheduler.finishedLanes(), scheduler::hasWorkOf, now);
            longCalls.look();
            unwanted.look();
            deadlocks.look();
            isolation.watch(
                    !lanes.isEmpty(),
                    lanes.stream().anyMatch(lane -> lane.record.executions() > 0),
                    maxCrashes.getAsInt());
        }
    }

    @Override
    public void dispatch() {
        slots.wakeEnough();
    }

    @Override
    public void dispatchEarly() {
        slots.wakeForFullShare();
    }

    @Override
    public int slots() {
        return slots.count();
    }

    @Override
    public Isolation isolation() {
        return isolation;
    }

    @Override
    public Lane lane(long run) {
        RunLane lane = new RunLane(run, this, slots, inbox, isolation);
        lanes.add(lane);
        return lane;
    }

    @Override
    public Strand strandFor(RunLane lane, Attempt frame) {
        isolation.observe(frame);
        return programs.strandFor(lane, frame);
    }

    @Override
    public void closed(RunLane lane) {
        lanes.remove(lane);
        executionsOfClosedRuns += lane.record.executions();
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
    public long budget(long usedBytes) {
        return heap.budget(usedBytes);
    }

    @Override
    public boolean isFilledBy(long usedBytes, int depth) {
        return heap.isFilledBy(usedBytes, depth);
    }

    @Override
    public void report(boolean everything, int liveCalls, Consumer<Message> hub) {
        List<NodeMessage.Usage> usage = new ArrayList<>();
        long executions = executionsOfClosedRuns;
        for (RunLane lane : lanes) {
            executions += lane.record.executions();
            lane.record.report(everything, usage, hub);
            lane.record.reportContent(hub);
        }

        profiles.report(lanes, hub);
        hub.accept(new NodeMessage.Report(
                name,
                incarnation,
                slots.count(),
                slots.busyNanos(),
                executions,
                liveCalls,
                new NodeMessage.Vitals(
                        Heap.used(),
                        (int) (100 * gcLoad.share()),
                        isolation.longest(longCalls.longest(everything)),
                        loop.pulse(),
                        hung.look(),
                        Restart.isReplacement(),
                        Heap.MAX_BYTES),
                usage));
    }

    @Override
    public boolean received(KeyMessage message) {
        return chunks.received(message) || permits.received(message);
    }

    @Override
    public void deadlocked(List<Key> calls) {
        deadlocks.confirm(calls);
    }

    @Override
    public void dropResults() {
        programs.dropResults();
        isolation.dropResults();
    }

    @Override
    public void repeat() {
        chunks.repeat();
        permits.repeat();
    }

    @Override
    public DoorPermits permits() {
        return permits;
    }
}
