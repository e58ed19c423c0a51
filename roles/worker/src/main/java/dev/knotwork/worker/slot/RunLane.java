package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.restart.Restart;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jctools.queues.MpmcUnboundedXaddArrayQueue;
import org.jspecify.annotations.Nullable;

/** One run's strands that need only a slot. Lost work goes first, then started work, and then new work. The window bounds the queues. */
public final class RunLane implements Lane, FairShare.Contender {
    private static final int QUEUE_CHUNK = 256;

    /** A step may wait behind others on one slot for one such share of its run's patience. */
    private static final int PATIENCE_SHARES = 16;

    private static final int RUNNING = 0;
    private static final int STEPS = 1;
    private static final int NANOS = 2;
    private static final int SHARE = 3;

    public final Isolation isolation;

    public final RunRecord record;
    private final Owner owner;
    private final Inbox inbox;
    private final AtomicInteger blocked = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    volatile boolean listed;

    /** Its run has ended. Only the scheduler's thread uses this. */
    boolean closed;

    private final Slots slots;

    /** Steps that plain Java would be running, while every slot is stuck. They go first, and on any reserve. */
    private final Queue<Object> due = new ConcurrentLinkedQueue<>();

    private final Queue<Strand> lostTasks = newQueue();
    private final Queue<Attempt> lostBodies = newQueue();
    private final Queue<Strand> started = newQueue();
    private final Queue<Attempt> awaited = newQueue();
    private final Queue<Attempt> others = newQueue();
    private final SlotCounters counters;
    private volatile boolean urgent = true;

    /** How many steps a slot takes at once. */
    private volatile int handful = 1;

    /** How many ready steps make it worth waking a slot. */
    private int stepsToWakeFor = 1;

    private long stepsSeen = -1;

    /** Whoever opened a lane. */
    public interface Owner {
        /** The scheduler's thread asks for a task's strand, and a slot for a body's. */
        Strand strandFor(RunLane lane, Attempt frame);

        void closed(RunLane lane);
    }

    public RunLane(long run, Owner owner, Slots slots, Inbox inbox, Isolation isolation) {
        this.owner = owner;
        this.inbox = inbox;
        this.isolation = isolation;
        this.slots = slots;
        record = new RunRecord(run, slots.countWithReserves());
        counters = new SlotCounters(slots.countWithReserves());
    }

    /** It reuses no chunks, since the scheduler would then spin behind a slot that lost its core half way through a poll. */
    private static <T> Queue<T> newQueue() {
        return new MpmcUnboundedXaddArrayQueue<>(QUEUE_CHUNK, 0);
    }

    @Override
    public void start(Attempt frame, boolean isAwaited) {
        // A call that is cleared of a crash must not be lent, since any other worker would run it in a new child
        // process.
        if (frame.task() != null || frame.isAllowedInWorker()) {
            queue(frame.isLost() ? lostTasks : started, owner.strandFor(this, frame));
        } else {
            queue(frame.isLost() ? lostBodies : isAwaited ? awaited : others, frame);
        }
    }

    /** Changes how many of its threads wait for something other than a call. */
    public void countBlocked(int change) {
        blocked.addAndGet(change);
    }

    void setBlocked(Strand strand, boolean now) {
        countBlocked(now ? 1 : -1);
        if (now) {
            slots.blocked.add(strand);
        } else {
            slots.blocked.remove(strand);
        }
    }

    /** Changes how much memory its waiting strands are taken to hold. */
    void countHeld(long change) {
        heldBytes.addAndGet(change);
        slots.memory.add(change);
    }

    /** A run that holds nothing may always begin one, so that another run's memory cannot shut it out. */
    @Override
    public int admissible(long bytesEach, boolean nested) {
        return Math.max(heldBytes.get() == 0 ? 1 : 0, slots.memory.admissible(bytesEach, nested));
    }

    /** Queues a strand that carries on work already begun. */
    public void resume(Strand strand) {
        queue(started, strand);
    }

    @SuppressWarnings("StaticAssignmentOfThrowable") // There may be no stack left for a call.
    private <T> void queue(Queue<T> queue, T step) {
        try {
            queue.add(step);
            if (!listed) {
                slots.list(this);
            }
            slots.queued();
        } catch (Error halfDone) {
            Restart.cause = halfDone;
            throw halfDone;
        }
    }

    /**
     * Moves the next few steps to the start of an array, and returns how many. Each is a {@link Strand}, or the
     * {@link Attempt} of a body that {@link #strandFor} has yet to be asked about. Half may be new work, which the
     * threads of the other half can go on with.
     *
     * @param reserve the slot is there to keep started work moving, so it takes a lost body only for want of that
     */
    int take(@Nullable Object[] hand, boolean reserve) {
        if (!due.isEmpty() && take(due, hand, 0, 1) == 1) {
            return 1;
        }
        int most = handful;
        if (hasLost()) {
            int tasks = take(lostTasks, hand, 0, most);
            int lost = reserve && !started.isEmpty() ? tasks : take(lostBodies, hand, tasks, most);
            if (lost > 0) {
                return lost;
            }
        }
        int half = Math.ceilDiv(most, 2);
        int resumed = take(started, hand, 0, half);
        int count = take(others, hand, take(awaited, hand, resumed, most), most);
        return resumed < half ? count : take(started, hand, count, most);
    }

    /** It casts nothing. That would read each step, and the next poll would wait for the trip to memory. */
    private static int take(Queue<?> queue, @Nullable Object[] hand, int from, int most) {
        int count = from;
        for (Object step; count < most && (step = queue.poll()) != null; ) {
            hand[count++] = step;
        }
        return count;
    }

    /**
     * The strand of a step that a slot has taken. A body's is made only now, so that it is in the cache of the core that
     * runs it, and shares no cache line with the attempt, which the scheduler will need again.
     */
    Strand strandFor(@Nullable Object step) {
        return step instanceof Attempt body ? owner.strandFor(this, body) : (Strand) Objects.requireNonNull(step);
    }

    /** Queues again what a slot took and has not run. */
    void putBack(Strand strand) {
        if (strand.isBody() && !strand.hasBegun()) {
            queue(strand.frame.isLost() ? lostBodies : awaited, strand.frame);
        } else {
            queue(started, strand);
        }
    }

    @Override
    public @Nullable Attempt takeBack() {
        Attempt frame = others.poll();
        frame = frame != null ? frame : awaited.poll();
        return frame != null ? frame : lostBodies.poll();
    }

    @Override
    public void promote(Set<Attempt> frames) {
        if (!due.isEmpty()) {
            return;
        }
        for (Queue<Strand> strands : List.of(lostTasks, started)) {
            promote(strands, strand -> frames.contains(strand.frame) && strand.isDue());
        }
        for (Queue<Attempt> bodies : List.of(lostBodies, awaited, others)) {
            promote(bodies, frames::contains);
        }
    }

    /** These queues give up only their heads, so it goes once round. */
    private <T> void promote(Queue<T> queue, Predicate<T> isDue) {
        T step;
        for (int left = queue.size(); left > 0 && (step = queue.poll()) != null; left--) {
            if (isDue.test(step)) {
                queue(due, step);
            } else {
                queue(queue, step);
            }
        }
    }

    /** How many more slots it could use, given that some are in short steps and will soon come for more. */
    int slotsWanted(int moving) {
        int ready = due.size() + lostTasks.size() + started.size() + unstarted();
        return stepsToWakeFor == 1 ? ready : Math.max(0, Math.ceilDiv(ready, stepsToWakeFor) - moving);
    }

    boolean hasWork() {
        return !others.isEmpty() || !started.isEmpty() || !awaited.isEmpty() || hasLost() || !due.isEmpty();
    }

    boolean hasLost() {
        return !lostBodies.isEmpty() || !lostTasks.isEmpty();
    }

    private int unstarted() {
        return lostBodies.size() + awaited.size() + others.size();
    }

    boolean needsReserve(boolean evenIfRunning) {
        return (evenIfRunning && !(started.isEmpty() && lostTasks.isEmpty()))
                || !due.isEmpty()
                || (hasWork() && counters.total(RUNNING) == 0);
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

    void running(int slot, int change) {
        counters.add(slot, RUNNING, change);
    }

    void stepEnded(int slot, long nanos) {
        counters.add(slot, STEPS, 1);
        counters.add(slot, NANOS, nanos);
        counters.add(slot, SHARE, nanos);
    }

    @Override
    public Load load() {
        int unstarted = unstarted();
        int ready = unstarted + due.size() + lostTasks.size() + started.size();
        return new Load(
                ready,
                unstarted,
                (int) counters.total(RUNNING),
                blocked.get(),
                counters.total(STEPS),
                counters.total(NANOS));
    }

    @Override
    public void pace(long patience, long stepNanos, int ready) {
        if (urgent != (patience == 0)) {
            urgent = patience == 0;
        }
        stepsToWakeFor = Math.clamp(patience / PATIENCE_SHARES / stepNanos, 1, Integer.MAX_VALUE);
        int now = Math.clamp(Math.min(stepsToWakeFor, ready / 2 / slots.count()), 1, SlotBatch.MOST_STEPS);
        if (handful != now) {
            handful = now;
        }
    }

    /** Tells the scheduler something, from the strand that a slot is carrying. */
    public void post(int slot, Inbox.News news) {
        inbox.post(slot, news, urgent);
    }

    @Override
    public void close() {
        closed = true;
        owner.closed(this);
    }
}
