package dev.knotwork.worker.slot;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.worker.core.Answers;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.DoorPermits;
import dev.knotwork.worker.core.Grants;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.LostSteps;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.restart.Restart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jctools.queues.MpmcUnboundedXaddArrayQueue;
import org.jspecify.annotations.Nullable;

/** One run's strands that need only a slot. Lost work goes first, then started work, and then new work. The window bounds the queues. */
public final class RunLane implements Lane, UserShares.Member {
    private static final int QUEUE_CHUNK = 256;

    /** A step may wait behind others on one slot for one such share of its run's patience. */
    private static final int PATIENCE_SHARES = 16;

    /** A run has this much patience only if it has much work in hand. */
    private static final long PLENTY_NANOS = 4_000_000;
    /** Slots hand over the answers while this many steps may wait behind each other. */
    private static final int STEPS_FOR_ANSWERS = 8;

    private static final int MIDDLE = 16;

    private static final int RUNNING = 0;
    private static final int STEPS = 1;
    private static final int NANOS = 2;
    private static final int SHARE = 3;
    private static final int WAITS = 4;

    /** Each slot measures the stack at its first wait, and then at one in so many. */
    private static final int WAITS_PER_SAMPLE = 61;

    public final Isolation isolation;

    public final RunFigures record;
    private final Owner owner;
    private final Inbox inbox;
    private final AtomicInteger blocked = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    private final Set<Strand> holders = PinnedMap.newSet();
    volatile boolean listed;

    /** Its run has ended. Only the scheduler's thread uses this. */
    boolean closed;

    private final Slots slots;

    /** Steps that plain Java would be running, while every slot is stuck. They go first, and on any reserve. */
    private final Queue<Object> due = new ConcurrentLinkedQueue<>();

    /** Strands that have {@linkplain GivingWay given way}. They go after other started work, and before new work. */
    private final Queue<Strand> gaveWay = new ConcurrentLinkedQueue<>();

    private final LostSteps lost = new LostSteps();

    /** Begun strands of lost work, and all hurried ones. */
    private final Queue<Strand> lostStarted = newQueue();

    private final Queue<Strand> started = newQueue();
    private final BodyQueue awaited = new BodyQueue();
    private final BodyQueue others = new BodyQueue();
    private final Queue<Answers> answers = newQueue();

    /** In the middle, on a cache line of their own, those that are not queued yet. Only the scheduler's thread uses this. */
    private final @Nullable Answers[] gathered = new Answers[2 * MIDDLE];

    private final SlotCounters counters;
    private final UserShares.Stake stake = new UserShares.Stake();
    private volatile boolean urgent = true;
    private volatile boolean plenty;

    /** How many steps a slot takes at once. */
    private volatile int handful = 1;

    /** How many ready steps make it worth waking a slot. */
    private volatile int stepsToWakeFor = 1;

    private long stepsSeen = -1;

    /** A moving average of samples. */
    private final AtomicInteger stackBytes = new AtomicInteger();

    /** Whoever opened a lane. */
    public interface Owner {
        /** The scheduler's thread asks for a task's strand, and a slot for a body's. */
        Strand strandFor(RunLane lane, Attempt frame);

        void closed(RunLane lane);

        /** A child process has none. */
        default @Nullable DoorPermits permits() {
            return null;
        }
    }

    public @Nullable DoorPermits permits() {
        return owner.permits();
    }

    public RunLane(long run, Owner owner, Slots slots, Inbox inbox, Isolation isolation) {
        this.owner = owner;
        this.inbox = inbox;
        this.isolation = isolation;
        this.slots = slots;
        record = new RunFigures(run, slots.countWithReserves());
        counters = new SlotCounters(slots.countWithReserves());
    }

    /** It reuses no chunks, since the scheduler would then spin behind a slot that lost its core half way through a poll. */
    static <T> Queue<T> newQueue() {
        return new MpmcUnboundedXaddArrayQueue<>(QUEUE_CHUNK, 0);
    }

    @Override
    public void start(Attempt frame, boolean isAwaited) {
        // A call that is cleared of a crash must not be lent, since any other worker would run it in a new child
        // process.
        boolean staysHere = frame.task() != null || frame.isAllowedInWorker();
        int rank = frame.rank();
        if (rank != Task.NEW) {
            queue((steps, step) -> steps.add(step, rank), lost, staysHere ? owner.strandFor(this, frame) : frame);
        } else if (staysHere || frame.isHurried() || frame.descends()) {
            resume(owner.strandFor(this, frame));
        } else {
            queue(BodyQueue::add, isAwaited ? awaited : others, frame);
        }
    }

    @Override
    public void start(Grants grants, boolean isAwaited) {
        queue(BodyQueue::addRows, isAwaited ? awaited : others, grants);
    }

    @Override
    public int rowsAtOnce() {
        return Math.ceilDiv(handful, 2);
    }

    @Override
    public boolean handsOver(Request request, Outcome outcome) {
        if (stepsToWakeFor < STEPS_FOR_ANSWERS || closed) {
            return false;
        }
        Answers open = gathered[MIDDLE];
        if (open == null) {
            gathered[MIDDLE] = open = new Answers();
        }
        if (open.add(request, outcome)) {
            queueAnswers();
        }
        return true;
    }

    private void queueAnswers() {
        Answers open = gathered[MIDDLE];
        if (open != null) {
            queue(answers, open);
            gathered[MIDDLE] = null;
        }
    }

    /** Hands over answers until so many threads are ready to go on. Any thread may call it. */
    void handOver(int threads) {
        for (Answers next; started.size() < threads && (next = answers.poll()) != null; ) {
            next.handOver();
        }
    }

    /** Whether more threads are ready to go on than so many slots will soon take. */
    boolean outgrows(int awakeSlots) {
        int each = stepsToWakeFor;
        return awakeSlots <= 0 || each < STEPS_FOR_ANSWERS || started.size() > (long) each * awakeSlots;
    }

    /** Changes how many of its threads wait for something other than a call. */
    public void countBlocked(int change) {
        blocked.addAndGet(change);
    }

    void setBlocked(Strand strand, boolean now) {
        if (now ? !strand.isLeftBehind() && slots.blocked.add(strand) : slots.blocked.remove(strand)) {
            countBlocked(now ? 1 : -1);
        }
    }

    /** A strand is now taken to hold another amount of memory. */
    void countHeld(Strand strand, long before) {
        long change = strand.counted - before;
        heldBytes.addAndGet(change);
        slots.memory.add(change);
        if (strand.counted == 0) {
            holders.remove(strand);
        } else if (before == 0) {
            holders.add(strand);
        }
    }

    /** A thread has just left a slot to wait for a call. */
    void waits(int slot, Thread thread) {
        if (counters.add(slot, WAITS, 1) % WAITS_PER_SAMPLE == 1) {
            // A larger one counts as held memory.
            int sample = (int) Math.min(VirtualThreads.stackBytes(thread), HeldMemory.LEAST_BYTES);
            stackBytes.updateAndGet(mean -> mean == 0 ? sample : mean + (sample - mean) / 8);
        }
    }

    @Override
    public int stackBytes() {
        return stackBytes.get();
    }

    HeldMemory memory() {
        return slots.memory;
    }

    @Override
    public @Nullable Attempt deepestHolder() {
        return holders.stream()
                .filter(strand -> !strand.frame.isClosed())
                .max(Comparator.comparingInt((Strand strand) -> strand.frame.depth())
                        .thenComparingLong(strand -> strand.counted))
                .map(strand -> strand.frame)
                .orElse(null);
    }

    @Override
    public int longSteps() {
        return slots.longSteps(this);
    }

    /** A run that holds nothing may always begin one, so that another run's memory cannot shut it out. */
    @Override
    public int admissible(long bytesEach, boolean nested) {
        return Need.isOne(bytesEach)
                ? slots.working.admissible(bytesEach)
                : Math.max(heldBytes.get() == 0 ? 1 : 0, slots.memory.admissible(bytesEach, nested));
    }

    @Override
    public boolean isCrowdedOut(Attempt frame) {
        return slots.working.isCrowdedOut(frame);
    }

    WorkingMemory working() {
        return slots.working;
    }

    /** Queues a strand that carries on work already begun. */
    public void resume(Strand strand) {
        queue(strand.frame.isLost() || strand.frame.isHurried() ? lostStarted : started, strand);
    }

    void gaveWay(Strand strand) {
        queue(gaveWay, strand);
    }

    private <T> void queue(Queue<T> queue, T step) {
        queue(Queue::add, queue, step);
    }

    @SuppressWarnings("StaticAssignmentOfThrowable") // There may be no stack left for a call.
    private <Q, T> void queue(BiConsumer<Q, T> add, Q queue, T step) {
        try {
            add.accept(queue, step);
            if (!listed) {
                slots.list(this);
            }
            slots.queued(this);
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
     * @param reserve the slot is there to keep started work moving, so it takes most lost bodies only for want of that
     */
    int take(@Nullable Object[] hand, boolean reserve) {
        if (!due.isEmpty() && take(due, hand, 0, 1) == 1) {
            return 1;
        }
        // Work that has begun holds memory and perhaps a lock, so only a call that may have been running goes before
        // it.
        if ((!reserve && take(lostStarted, hand, 0, 1) == 1)
                || (hand[0] = lost.poll(LostSteps.MAY_HAVE_RUN)) != null
                || (reserve && take(lostStarted, hand, 0, 1) == 1)) {
            return 1;
        }
        if (!gaveWay.isEmpty() && !hasResumed() && (reserve || !hasLost()) && take(gaveWay, hand, 0, 1) == 1) {
            return 1;
        }
        int most = handful;
        int half = Math.ceilDiv(most, 2);
        handOver(half);
        if (lost.size() > 0) {
            int count = take(started, hand, 0, most);
            if (count > 0 || (hand[0] = lost.poll(Task.NEW)) != null) {
                return Math.max(1, count);
            }
        }
        int resumed = take(started, hand, 0, half);
        int count = others.take(hand, awaited.take(hand, resumed, most), most);
        return resumed < half ? count : take(started, hand, count, most);
    }

    /** It casts nothing. That would read each step, and the next poll would wait for the trip to memory. */
    static int take(Queue<?> queue, @Nullable Object[] hand, int from, int most) {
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
            queue(BodyQueue::add, awaited, strand.frame);
        } else {
            resume(strand);
        }
    }

    @Override
    public @Nullable Attempt takeBack() {
        Attempt frame = others.poll();
        frame = frame != null ? frame : awaited.poll();
        return frame != null ? frame : lost.takeBack();
    }

    @Override
    public void promote(Set<Attempt> frames) {
        slots.givingWay.noteDue(frames);
        if (!due.isEmpty()) {
            return;
        }
        Predicate<Strand> isDue = strand -> frames.contains(strand.frame) && strand.isDue();
        lost.takeIf(step -> step instanceof Strand strand ? isDue.test(strand) : frames.contains((Attempt) step))
                .forEach(step -> queue(due, step));
        promote(lostStarted, isDue);
        promote(started, isDue);
        promote(gaveWay, isDue);
        promote(awaited.asAttempts(), frames::contains);
        promote(others.asAttempts(), frames::contains);
    }

    /** Lets any reserve take the strands that may have the lock for which a pinned thread waits. */
    void promoteLockHolders() {
        if (due.isEmpty()) {
            promote(lostStarted, Strand::mayHoldLock);
            promote(started, Strand::mayHoldLock);
        }
    }

    @Override
    public List<Attempt> takeBack(Predicate<Attempt> chosen) {
        List<Attempt> frames = new ArrayList<>();
        lost.takeIf(step -> step instanceof Attempt body && chosen.test(body) && frames.add(body));
        takeIf(awaited.asAttempts(), chosen, frames::add);
        takeIf(others.asAttempts(), chosen, frames::add);
        return frames;
    }

    @Override
    public List<Attempt> onSlots() {
        return slots.carried().stream()
                .filter(strand -> strand.lane == this)
                .map(strand -> strand.frame)
                .toList();
    }

    @Override
    public int lostStepsUpTo(int rank, int most) {
        return lost.countUpTo(rank, most);
    }

    private <T> void promote(Queue<T> queue, Predicate<T> isDue) {
        takeIf(queue, isDue, step -> queue(due, step));
    }

    /** These queues give up only their heads, so it goes once round. */
    private <T> void takeIf(Queue<T> queue, Predicate<T> chosen, Consumer<T> taker) {
        T step;
        for (int left = queue.size(); left > 0 && (step = queue.poll()) != null; left--) {
            if (chosen.test(step)) {
                taker.accept(step);
            } else {
                queue(queue, step);
            }
        }
    }

    int fullShares() {
        return (underWay() + unstarted()) / stepsToWakeFor;
    }

    /** How many more slots it could use, given that some are in short steps and will soon come for more. */
    int slotsWanted(int moving) {
        int ready = underWay() + unstarted();
        return stepsToWakeFor == 1 ? ready : Math.max(0, Math.ceilDiv(ready, stepsToWakeFor) - moving);
    }

    @Override
    public boolean hasWork() {
        return !others.isEmpty() || hasBegunWork() || !awaited.isEmpty() || hasLost() || hasDue();
    }

    boolean hasDue() {
        return !due.isEmpty();
    }

    boolean hasBegunWork() {
        return hasResumed() || !gaveWay.isEmpty();
    }

    boolean hasResumed() {
        return !started.isEmpty() || !answers.isEmpty() || !lostStarted.isEmpty();
    }

    /** Whether it has steps that go before other runs' work. */
    @Override
    public boolean hasLost() {
        return lost.size() > 0 || !lostStarted.isEmpty();
    }

    private int underWay() {
        return due.size()
                + lost.size()
                - lost.bodies()
                + lostStarted.size()
                + started.size()
                + gaveWay.size()
                + STEPS_FOR_ANSWERS * answers.size();
    }

    private int unstarted() {
        return lost.bodies() + awaited.size() + others.size();
    }

    boolean needsReserve(boolean evenIfRunning) {
        return (evenIfRunning && hasBegunWork())
                || hasDue()
                || lost.rank() <= LostSteps.MAY_HAVE_RUN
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

    @Override
    public void drawOn(WorkMessage.Share share) {
        slots.users.join(stake, share);
    }

    @Override
    public UserShares.Stake stake() {
        return stake;
    }

    @Override
    public boolean hasPlenty() {
        return plenty;
    }

    void running(int slot, int change) {
        counters.add(slot, RUNNING, change);
    }

    /** Its time on slots, without the steps that are under way. */
    public long nanosOfEndedSteps() {
        return counters.total(NANOS);
    }

    void stepEnded(int slot, long nanos) {
        counters.add(slot, STEPS, 1);
        counters.add(slot, NANOS, nanos);
        counters.add(slot, SHARE, nanos);
    }

    @Override
    public Load load() {
        int unstarted = unstarted();
        int ready = unstarted + underWay();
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
        boolean much = patience >= PLENTY_NANOS && ready > 1;
        if (plenty != much) {
            plenty = much;
        }
        queueAnswers();
        int steps = Math.clamp(patience / PATIENCE_SHARES / stepNanos, 1, Integer.MAX_VALUE);
        // Each write takes this object's other fields out of the slots' caches, so a small change is left out.
        if (Math.abs(steps - stepsToWakeFor) > steps / (2 * STEPS_FOR_ANSWERS)) {
            stepsToWakeFor = steps;
        }
        // Work comes in bursts, so steps that are short beside the patience go together however few are ready just now.
        int share = Math.max(ready, stepsToWakeFor) / 2 / slots.count();
        int now = Math.clamp(Math.min(stepsToWakeFor, share), 1, SlotBatch.MOST_STEPS);
        if (handful != now) {
            handful = now;
        }
    }

    /** The same as {@link #post}, for a frame that waits for no timer. */
    public void postAtOnce(int slot, Inbox.News news) {
        inbox.post(slot, news, true);
    }

    /** Tells the scheduler something, from the strand that a slot is carrying. */
    public void post(int slot, Inbox.News news) {
        inbox.post(slot, news, urgent);
    }

    @Override
    public void close() {
        closed = true;
        slots.users.leave(stake);
        queueAnswers();
        owner.closed(this);
    }
}
