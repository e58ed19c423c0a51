package dev.knotwork.worker;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Frame;
import dev.knotwork.worker.core.Lane;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.MpmcUnboundedXaddArrayQueue;
import org.jspecify.annotations.Nullable;

/** One run's strands that need only a slot. Started work goes before new work. The window bounds the queues. */
final class RunLane implements Lane, FairShare.Contender {
    private static final int QUEUE_CHUNK = 256;

    private static final int RUNNING = 0;
    private static final int STEPS = 1;
    private static final int NANOS = 2;
    private static final int SHARE = 3;

    final SlotEngine engine;
    final RunRecord record;
    final AtomicInteger blocked = new AtomicInteger();
    volatile boolean listed;

    private final Slots slots;
    private final Queue<Strand> started = new MpmcUnboundedXaddArrayQueue<>(QUEUE_CHUNK);
    private final Queue<Strand> awaited = new MpmcUnboundedXaddArrayQueue<>(QUEUE_CHUNK);
    private final Queue<Strand> others = new MpmcUnboundedXaddArrayQueue<>(QUEUE_CHUNK);
    private final SlotCounters counters;
    private volatile boolean urgent = true;
    private long stepsSeen = -1;

    RunLane(SlotEngine engine, Slots slots, RunRecord record) {
        this.engine = engine;
        this.slots = slots;
        this.record = record;
        counters = new SlotCounters(slots.countWithReserves());
    }

    @Override
    public void start(Frame frame, boolean isAwaited) {
        Task task = frame.task();
        if (task != null) {
            resume(new TaskStrand(this, frame, task, engine.programs));
            return;
        }
        queue(isAwaited ? awaited : others, new Body(this, frame));
    }

    /** Queues a strand that carries on work already begun. */
    void resume(Strand strand) {
        queue(started, strand);
    }

    @SuppressWarnings("StaticAssignmentOfThrowable") // There may be no stack left for a call.
    private void queue(Queue<Strand> queue, Strand strand) {
        try {
            queue.add(strand);
            if (!listed) {
                slots.list(this);
            }
            engine.queued();
        } catch (Error halfDone) {
            Restart.cause = halfDone;
            throw halfDone;
        }
    }

    @Nullable
    Strand take() {
        Strand strand = started.poll();
        return strand != null ? strand : takeUnstarted(awaited, others);
    }

    @Override
    public @Nullable Frame takeBack() {
        Strand strand = takeUnstarted(others, awaited);
        return strand == null ? null : strand.frame;
    }

    private static @Nullable Strand takeUnstarted(Queue<Strand> first, Queue<Strand> second) {
        Strand strand = first.poll();
        return strand != null ? strand : second.poll();
    }

    boolean hasWork() {
        return !others.isEmpty() || !started.isEmpty() || !awaited.isEmpty();
    }

    boolean needsReserve(boolean evenIfRunning) {
        return (evenIfRunning && !started.isEmpty()) || (hasWork() && counters.total(RUNNING) == 0);
    }

    boolean wasQuiet() {
        long before = stepsSeen;
        stepsSeen = counters.total(STEPS);
        return stepsSeen == before;
    }

    @Override
    public long share(int slot, long floor) {
        long share = counters.add(slot, SHARE, 0);
        return share >= floor ? share : counters.add(slot, SHARE, floor - share);
    }

    void stepBegan(int slot) {
        counters.add(slot, RUNNING, 1);
    }

    void stepEnded(int slot, long nanos) {
        counters.add(slot, RUNNING, -1);
        counters.add(slot, STEPS, 1);
        counters.add(slot, NANOS, nanos);
        counters.add(slot, SHARE, nanos);
    }

    @Override
    public Load load() {
        int unstarted = awaited.size() + others.size();
        int ready = unstarted + started.size();
        return new Load(
                ready,
                unstarted,
                (int) counters.total(RUNNING),
                blocked.get(),
                counters.total(STEPS),
                counters.total(NANOS));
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
