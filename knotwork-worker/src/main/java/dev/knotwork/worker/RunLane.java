package dev.knotwork.worker;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Frame;
import dev.knotwork.worker.core.Lane;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One run's strands that need only a slot. Started work goes before new work. The window bounds the queues. */
final class RunLane implements Lane {
    /** Each slot has its own counters, on a cache line of their own. */
    private static final int STRIDE = 16;

    private static final int RUNNING = 0;
    private static final int STEPS = 1;
    private static final int NANOS = 2;
    private static final int SHARE = 3;

    final SlotEngine engine;
    final RunRecord record;
    final AtomicInteger blocked = new AtomicInteger();
    volatile boolean listed;

    private final Slots slots;
    private final Queue<Strand> started = new ConcurrentLinkedQueue<>();
    private final Queue<Strand> awaited = new ConcurrentLinkedQueue<>();
    private final Queue<Strand> others = new ConcurrentLinkedQueue<>();
    private final LongAdder startedCount = new LongAdder();
    private final LongAdder unstartedCount = new LongAdder();
    private final AtomicLongArray counters;
    private volatile boolean urgent = true;
    private long stepsSeen = -1;

    RunLane(SlotEngine engine, Slots slots, RunRecord record) {
        this.engine = engine;
        this.slots = slots;
        this.record = record;
        counters = new AtomicLongArray(slots.countWithReserves() * STRIDE);
    }

    @Override
    public void start(Frame frame, boolean isAwaited) {
        Task task = frame.task();
        if (task != null) {
            resume(new TaskStrand(this, frame, task, engine.programs));
            return;
        }
        unstartedCount.increment();
        queue(isAwaited ? awaited : others, new Body(this, frame));
    }

    /** Queues a strand that carries on work already begun. */
    void resume(Strand strand) {
        startedCount.increment();
        queue(started, strand);
    }

    private void queue(Queue<Strand> queue, Strand strand) {
        queue.add(strand);
        if (!listed) {
            slots.list(this);
        }
        engine.queued();
    }

    @Nullable
    Strand take() {
        Strand strand = started.poll();
        if (strand != null) {
            startedCount.decrement();
            return strand;
        }
        return takeUnstarted(awaited, others);
    }

    @Override
    public @Nullable Frame takeBack() {
        Strand strand = takeUnstarted(others, awaited);
        return strand == null ? null : strand.frame;
    }

    private @Nullable Strand takeUnstarted(Queue<Strand> first, Queue<Strand> second) {
        Strand strand = first.poll();
        if (strand == null) {
            strand = second.poll();
        }
        if (strand != null) {
            unstartedCount.decrement();
        }
        return strand;
    }

    boolean hasWork() {
        return !others.isEmpty() || !started.isEmpty() || !awaited.isEmpty();
    }

    boolean needsReserve() {
        return !started.isEmpty() || (hasWork() && total(RUNNING) == 0);
    }

    boolean wasQuiet() {
        long before = stepsSeen;
        stepsSeen = total(STEPS);
        return stepsSeen == before;
    }

    /** How much of a slot's time it has had, raised to a floor. */
    long share(int slot, long floor) {
        int at = slot * STRIDE + SHARE;
        long share = Math.max(counters.getPlain(at), floor);
        counters.setPlain(at, share);
        return share;
    }

    void stepBegan(int slot) {
        add(slot, RUNNING, 1);
    }

    void stepEnded(int slot, long nanos) {
        add(slot, RUNNING, -1);
        add(slot, STEPS, 1);
        add(slot, NANOS, nanos);
        add(slot, SHARE, nanos);
    }

    private void add(int slot, int counter, long amount) {
        int at = slot * STRIDE + counter;
        counters.setRelease(at, counters.getPlain(at) + amount);
    }

    private long total(int counter) {
        long sum = 0;
        for (int at = counter; at < counters.length(); at += STRIDE) {
            sum += counters.getAcquire(at);
        }
        return sum;
    }

    @Override
    public Load load() {
        int unstarted = Math.max(0, unstartedCount.intValue());
        int ready = unstarted + Math.max(0, startedCount.intValue());
        return new Load(ready, unstarted, (int) total(RUNNING), blocked.get(), total(STEPS), total(NANOS));
    }

    @Override
    public void setUrgent(boolean now) {
        if (urgent != now) {
            urgent = now;
        }
    }

    /** Tells the scheduler something, from any thread. */
    void post(SlotEngine.News news) {
        engine.post(news, urgent);
    }

    @Override
    public void close() {
        engine.closed(this);
    }
}
