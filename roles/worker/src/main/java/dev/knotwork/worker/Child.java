package dev.knotwork.worker;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.ChildMessage.Abandon;
import dev.knotwork.protocol.ChildMessage.Execute;
import dev.knotwork.protocol.ChildMessage.ExecuteNested;
import dev.knotwork.protocol.ChildMessage.Figures;
import dev.knotwork.protocol.ChildMessage.Finished;
import dev.knotwork.protocol.ChildMessage.Preload;
import dev.knotwork.protocol.ChildMessage.Resolved;
import dev.knotwork.protocol.ChildMessage.Transferred;
import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.RunMessage.Stored;
import dev.knotwork.protocol.Wire;
import dev.knotwork.values.Key;
import dev.knotwork.worker.call.Deadlocks;
import dev.knotwork.worker.call.Heap;
import dev.knotwork.worker.call.Helpers;
import dev.knotwork.worker.call.LibraryWitness;
import dev.knotwork.worker.call.LongCalls;
import dev.knotwork.worker.call.Preloader;
import dev.knotwork.worker.call.Printing;
import dev.knotwork.worker.call.Programs;
import dev.knotwork.worker.call.Stopped;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildScheduler;
import dev.knotwork.worker.core.HeapTrial;
import dev.knotwork.worker.isolation.ChildProcess;
import dev.knotwork.worker.isolation.LastCallFile;
import dev.knotwork.worker.isolation.ParentChunks;
import dev.knotwork.worker.isolation.Pipe;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.HeldMemory;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import dev.knotwork.worker.slot.UnwantedCalls;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * A worker's child process. It executes what the worker sends, on the same kind of slots, and has no link, claim or
 * timeout of its own. It ends when the worker does.
 */
public final class Child implements RunLane.Owner {
    private static final long CHORES_NANOS = 100_000_000;

    /** The longest pause between turns while attempts run, so that stuck slots are noticed. */
    private static final long TURN_NANOS = 10_000_000;

    private final Thread loop = Thread.currentThread();
    private final Pipe worker = new Pipe();
    private final ParentChunks chunks = new ParentChunks(worker);
    private final Programs programs = new Programs(chunks);
    private final Preloader preloader = new Preloader(programs);
    private final Heap heap = new Heap();
    private final Map<Long, RunLane> lanes = new HashMap<>();
    private final BlockingQueue<ChildMessage> orders = new LinkedBlockingQueue<>();

    private Child() {}

    /** Returns only if the worker has gone before this process could reach it. */
    public static void run(int slots, Path folder) throws IOException, InterruptedException {
        // If the machine runs out of memory, the kernel is to kill this process and not its parent.
        Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        Restart.standBy(HeapTrial::settle);
        Printing.capture();
        StopCheck.onCheck(Stopped::ifUnwanted);
        Helpers.track();
        // Its first use takes a while, and no call should wait for that.
        Wire.decode(Wire.encode(new Figures(List.of(), List.of(), List.of(), LongestCall.NONE, 0)));
        Child child = new Child();
        LastCallFile lastCalls = new LastCallFile(folder.resolve(ChildProcess.LAST_CALLS), slots);
        if (child.connect(folder)) {
            try {
                child.serve(slots, lastCalls);
            } catch (Error exhausted) {
                // A call that fills the heap may have this thread get the error. Were it to end, the JVM would exit
                // with a status that says nothing of memory.
                Restart.after(exhausted);
                while (true) {
                    LockSupport.park();
                }
            }
        }
    }

    /** Returns false if the worker has gone already. */
    private boolean connect(Path folder) throws IOException {
        SocketChannel channel;
        try {
            channel = SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve(ChildProcess.SOCKET)));
        } catch (IOException _) {
            ChildProcess.deleteFiles(folder);
            return false;
        }
        Restart.essential("pipe").start(() -> {
            worker.serve(channel, this::received);
            Runtime.getRuntime().halt(0);
        });
        return true;
    }

    private void received(ChildMessage message) {
        switch (message) {
            case Transferred transferred -> chunks.received(transferred);
            case Preload order -> preloader.load(order);

            default -> {
                orders.add(message);
                wake();
            }
        }
    }

    private void wake() {
        LockSupport.unpark(loop);
    }

    private void serve(int slotCount, LastCallFile lastCalls) throws InterruptedException {
        LibraryWitness.listen(lastCalls::noteLibraries);
        Execute first = (Execute) orders.take();
        if (first.alone()) {
            HeapTrial.allow();
        }
        int count = first.alone() ? 1 : slotCount;
        Slots slots = new Slots(
                count, first.alone() ? 0 : Slots.RESERVES, new HeldMemory(heap::allowance), lastCalls, this::wake);
        Inbox inbox = new Inbox(count + Slots.RESERVES, this::wake);
        UnwantedCalls unwanted = new UnwantedCalls(slots);
        LongCalls longCalls = new LongCalls(slots);
        ChildScheduler scheduler = new ChildScheduler(
                message -> send(message, longCalls),
                run -> lanes.computeIfAbsent(run, _ -> new RunLane(run, this, slots, inbox, Child::refuse)),
                count);
        // Nobody here can tell whether a call that a lock's holder waits for will end, so it is taken not to.
        List<Key> awaited = new ArrayList<>();
        Deadlocks deadlocks = new Deadlocks(slots, scheduler, wait -> awaited.addAll(wait.awaited()));
        scheduler.execute(first);
        long choresAt = System.nanoTime();
        GcLoad gcLoad = GcLoad.ofChild(choresAt, first.alone());
        while (true) {
            slots.beginTurn();
            for (ChildMessage order; (order = orders.poll()) != null; ) {
                obey(order, scheduler, slots);
            }
            inbox.tellAll(scheduler, slots.used());
            scheduler.resume(readySteps());
            slots.watch();
            slots.wakeEnough();
            if (System.nanoTime() - choresAt >= 0) {
                choresAt = System.nanoTime() + CHORES_NANOS;
                slots.adjustReserves(Heap::hasRoomForAnotherCall);
                longCalls.look();
                unwanted.look();
                scheduler.tidy();
                deadlocks.look();
                deadlocks.confirm(awaited);
                awaited.clear();
                sendFigures(longCalls);
                if (gcLoad.update(System.nanoTime(), FullCollections.pausedNanos(), heap.oldShare())) {
                    throw new OutOfMemoryError("A child process spends most of its time collecting garbage.");
                }
            }
            LockSupport.parkNanos(scheduler.isIdle() ? CHORES_NANOS : TURN_NANOS);
        }
    }

    private void obey(ChildMessage order, ChildScheduler scheduler, Slots slots) {
        switch (order) {
            case Execute execute -> scheduler.execute(execute);
            case ExecuteNested nested -> scheduler.execute(nested);
            case Resolved resolved -> scheduler.resolve(resolved);
            case ChildMessage.DropResults _ -> programs.dropResults();
            case ChildMessage.Proceed proceed -> scheduler.proceed(proceed.attempt(), slots.isStuck());
            case ChildMessage.LookAhead look -> scheduler.lookAhead(look.request());
            case Abandon abandon -> scheduler.abandon(abandon.attempt());
            default -> throw new IllegalArgumentException("A child has no use for " + order.getClass());
        }
    }

    /** An outcome may end its run, whose figures must be complete by then. */
    private void send(ChildMessage message, LongCalls longCalls) {
        if (message instanceof Finished) {
            sendFigures(longCalls);
        }
        worker.send(message);
    }

    private int readySteps() {
        return lanes.values().stream().mapToInt(lane -> lane.load().ready()).sum();
    }

    private void sendFigures(LongCalls longCalls) {
        List<Usage> usage = new ArrayList<>();
        List<Printed> printed = new ArrayList<>();
        lanes.values().forEach(lane -> lane.record.report(false, usage, text -> printed.add((Printed) text)));
        List<Stored> stored = new ArrayList<>();
        lanes.values().forEach(lane -> lane.record.reportContent(stored::add));
        // A decoded copy of the arguments could fill the heap, and the call would be blamed.
        worker.send(new Figures(usage, printed, stored, longCalls.longest(false), readySteps()));
    }

    private static void refuse(Attempt attempt) {
        throw new IllegalStateException("A child has no children");
    }

    @Override
    public Strand strandFor(RunLane lane, Attempt attempt) {
        return programs.strandFor(lane, attempt);
    }

    @Override
    public void closed(RunLane lane) {}
}
