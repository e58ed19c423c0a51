package dev.knotwork.worker.slot;

import com.sun.management.ThreadMXBean;
import dev.knotwork.values.LoneCounter;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptTiming;
import dev.knotwork.worker.restart.Restart;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The platform threads that carry strands, and share their time between {@linkplain UserShares users} and their lanes.
 *
 * <p>While every slot is stuck in something long, a reserve slot keeps the rest moving: parents whose children are
 * done, lambdas that a thief is waiting for, and runs that have no slot at all. A parent can go on for long
 * too, so only the first reserves take those, and one run of long calls cannot shut out another run. Any reserve takes a
 * call that was running on a lost worker. Beyond the first few, reserves are added one at a time while the heap has room.
 */
public final class Slots {
    private static final long STUCK_NANOS = 30_000_000;
    private static final long HELD_NANOS = 2_000_000_000;
    private static final long SHARES_NANOS = 5_000_000;

    /** After this long in one step, a slot is not counted on for any other. */
    private static final long LONG_NANOS = 1_000_000;

    /** A virtual thread's stack can grow as large as its carrier's. Only what is used takes memory. */
    private static final long STACK_BYTES = 64L << 20;

    /** The most reserves that a worker has. Their threads start when they are first needed. */
    public static final int RESERVES = 96;

    /** How many of them it may use however full its heap is, and how many serve a run that is on some slot already. */
    public static final int FIRST_RESERVES = 6;

    static final int OPEN_RESERVES = 2;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    final HeldMemory memory;
    public final WorkingMemory working;
    final GivingWay givingWay = new GivingWay(this);

    final UserShares users;
    private final Slot[] slots;

    /** The strands that wait for something other than a call, such as a lock or a future. */
    final Set<Strand> blocked = PinnedMap.newSet();

    /** The threads that have given up a slot, and have not ended. */
    private final ParkedThreads<StrandThread> parked = new ParkedThreads<>();

    /** How often {@link #lookAtBlocked} has been called. Unlike a clock, it stands still while the whole process does. */
    private volatile int looks;

    private final int regular;
    private final Witness witness;
    private final Runnable onIdle;
    private final AtomicInteger idle = new AtomicInteger();

    /** The lanes that have had work of late. */
    private volatile RunLane[] lanes = {};

    /** How many slots, counting from the first, are all stuck. */
    private volatile int stuck;

    /** How many slots, counting from the first, may take work, and how many ever might. */
    private volatile int open;

    private volatile int used;

    /** How many slots the watchdog last found in short steps. */
    private final LoneCounter lastMoving = new LoneCounter();

    /** How many steps the scheduler has queued in this turn. */
    private final LoneCounter queuedInTurn = new LoneCounter();

    private @Nullable Thread schedulerThread;
    private long sharesSeenAt = System.nanoTime();

    /** Is told whose code each slot runs, in case that ends the JVM. */
    public interface Witness {
        void enter(int slot, Attempt frame);

        void leave(int slot);
    }

    public Slots(int count, int reserves, HeldMemory memory, Witness witness, Runnable onIdle) {
        this.memory = memory;
        this.witness = witness;
        this.onIdle = onIdle;
        regular = count;
        working = new WorkingMemory(count, this::carried);
        users = new UserShares(count, count + reserves, sharesSeenAt);
        slots = new Slot[count + reserves];
        Arrays.setAll(slots, Slot::new);
        open(count + Math.min(reserves, FIRST_RESERVES));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the scheduler's thread writes.
    private void open(int count) {
        open = count;
        // One more takes only brief steps, so that another user's long calls cannot hold those up.
        while (used < Math.min(slots.length, count + (users.isShared() ? 1 : 0))) {
            slots[used++].thread.start();
        }
    }

    /** Call it ten times a second, which gives each call that begins on a further reserve time to show its memory. */
    public void adjustReserves(BooleanSupplier heapHasRoom) {
        favourLockHolders();
        if (stuck < open) {
            open(Math.max(Math.min(open, regular + FIRST_RESERVES), stuck + 1));
        } else if (open < slots.length && anyLane(lane -> lane.needsReserve(false)) && heapHasRoom.getAsBoolean()) {
            open(open + 1);
            wakeOne();
        }
    }

    /** Threads that wait pinned, as in a class's initializer, may have taken every slot from the one that they wait for. */
    public void favourLockHolders() {
        if (stuck >= regular + OPEN_RESERVES && carried().stream().anyMatch(Strand::waitsPinned)) {
            Stream.of(lanes).forEach(RunLane::promoteLockHolders);
        }
    }

    public int count() {
        return regular;
    }

    int countWithReserves() {
        return slots.length;
    }

    /** No slot from this index on has ever run anything. */
    public int used() {
        return used;
    }

    public int idle() {
        return idle.get();
    }

    public boolean isStuck() {
        return stuck >= regular;
    }

    /** The time that the regular slots have spent carrying strands. */
    public long busyNanos() {
        long now = System.nanoTime();
        return Stream.of(slots)
                .limit(regular)
                .mapToLong(slot -> slot.busyNanos(now))
                .sum();
    }

    /** The strands that were on slots a moment ago. */
    List<Strand> carried() {
        return Stream.of(slots).limit(used).<Strand>mapMulti(Slot::showCarried).toList();
    }

    /** The strands that have been on the first so many reserves for a time, or none unless all of those are stuck. */
    List<Strand> stuckOnReserves(int reserves, long nanos) {
        long now = System.nanoTime();
        return Stream.of(slots)
                .skip(regular)
                .limit(stuck < regular + reserves ? 0 : reserves)
                .filter(slot -> slot.nanosInStep(now) > nanos)
                .<Strand>mapMulti(Slot::showCarried)
                .toList();
    }

    boolean anyLane(Predicate<RunLane> test) {
        return Stream.of(lanes).anyMatch(test);
    }

    int longSteps(RunLane lane) {
        return stepsOver(lane, STUCK_NANOS);
    }

    private int stepsOver(RunLane lane, long nanos) {
        long now = System.nanoTime();
        int count = 0;
        for (int i = 0; i < used; i++) {
            Slot slot = slots[i];
            Strand strand = slot.carried;
            count += strand != null && strand.lane == lane && slot.nanosInStep(now) > nanos ? 1 : 0;
        }
        return count;
    }

    /** The strands that have been blocked since the time before that this was called. Only one thread may call it. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public List<Strand> lookAtBlocked() {
        looks++;
        return blocked.stream().filter(strand -> looksAtRest(strand) > 0).toList();
    }

    /** For how many whole spans between those looks a strand has been unable to run. */
    public int looksAtRest(Strand strand) {
        StrandThread thread = strand.thread;
        return thread == null ? 0 : thread.looksAtRest(looks);
    }

    /** The strands that have begun and not ended. */
    public List<Strand> begun() {
        return Stream.concat(carried().stream(), parked.stream().map(StrandThread::strand))
                .toList();
    }

    /** Their threads. Any thread may ask. */
    public Stream<Thread> threads() {
        return begun().stream()
                .flatMap(strand -> Stream.ofNullable(strand.thread))
                .map(StrandThread::thread)
                .distinct();
    }

    /** Shows each strand that has left its slot to wait for something other than a call. */
    public void showBlocked(Consumer<Strand> to) {
        blocked.forEach(to);
    }

    /** Shows each strand that is on a slot, and for how long it has been there. */
    public void showSteps(ObjLongConsumer<Strand> to) {
        long now = System.nanoTime();
        for (int i = 0; i < used; i++) {
            Slot slot = slots[i];
            // In this order, so that a strand is never given the time of the one before it.
            Strand strand = slot.carried;
            long nanos = slot.nanosInStep(now);
            if (strand != null && nanos > 0 && strand == slot.carried) {
                to.accept(strand, nanos);
            }
        }
    }

    /** How far behind {@link #watchedAt} may be left, so that the slots' copies of it seldom go stale. */
    private static final long WATCH_TICK_NANOS = 1_000_000;

    /** When the watchdog last looked. It is a clock that a slot can read for nothing. */
    private volatile long watchedAt = System.nanoTime();

    /** The watchdog: notes whether the slots are stuck, and calls on a reserve if so. */
    public void watch() {
        long now = System.nanoTime();
        if (now - watchedAt >= WATCH_TICK_NANOS) {
            watchedAt = now;
        }
        int moving = 0;
        for (int i = 0; i < used; i++) {
            Slot slot = slots[i];
            long inStep = slot.nanosInStep(now);
            if (inStep > LONG_NANOS) {
                slot.hand.putBack();
                slot.showCarried(strand -> strand.postHeldNews(Inbox.NO_SLOT));
            } else if (inStep > 0) {
                moving++;
            }
        }
        lastMoving.set(moving);
        if (moving == 0 && idle.get() == 0) {
            // No slot will come for them soon, and one may be carrying the very thread that waits.
            for (RunLane lane : lanes) {
                lane.handOver(Integer.MAX_VALUE);
            }
        }
        int count = 0;
        while (count < used && slots[count].nanosInStep(now) > STUCK_NANOS) {
            count++;
        }
        if (count != stuck) {
            stuck = count;
            wakeOne();
        }
        if (now - sharesSeenAt >= SHARES_NANOS) {
            if (users.isShared()) {
                chargeLongSteps(now);
            }
            sharesSeenAt = now;
        }
    }

    private void chargeLongSteps(long now) {
        users.look(lanes, now);
        for (int i = 0; i < used; i++) {
            Strand strand = slots[i].carried;
            long nanos = slots[i].nanosInStep(now);
            if (strand != null && nanos > LONG_NANOS) {
                slots[i].meter.count(strand.lane, Math.max(now - nanos, sharesSeenAt - LONG_NANOS), now, false);
            }
        }
        if (isStuck()) {
            // It may have become another user's turn.
            wakeOne();
        }
    }

    /** Calls that were begun early may hold their slots until this lane's due call has run, so it waits for no turn. */
    private boolean isHeldByOwnCalls(RunLane lane) {
        return lane.hasDue() && stepsOver(lane, HELD_NANOS) > 0;
    }

    void list(RunLane lane) {
        Pinned.run(this, () -> {
            if (!lane.listed) {
                lanes = Stream.concat(Stream.of(lanes), Stream.of(lane)).toArray(RunLane[]::new);
                lane.listed = true;
            }
        });
    }

    /** Stops looking at the lanes that have done nothing since the last call. */
    public void unlistQuiet() {
        Pinned.run(this, () -> {
            for (RunLane lane : lanes) {
                if (lane.wasQuiet()) {
                    lane.listed = false;
                    lane.listed = lane.hasWork() || (users.isShared() && longSteps(lane) > 0);
                }
            }
            lanes = Stream.of(lanes).filter(lane -> lane.listed).toArray(RunLane[]::new);
        });
    }

    /** The scheduler calls this first in each turn. */
    public void beginTurn() {
        if (schedulerThread != Thread.currentThread()) {
            schedulerThread = Thread.currentThread();
        }
    }

    /** A strand was queued. A slot woken at once would drain the queue and sleep again for each strand of a turn. */
    void queued(RunLane lane) {
        if (Thread.currentThread() != schedulerThread) {
            int asleep = idle.get();
            if (asleep == 0 || lane.outgrows(regular - asleep)) {
                wakeOne();
            }
        } else {
            queuedInTurn.add(1);
        }
    }

    /**
     * Wakes as many slots as the lanes can keep busy for long enough to be worth it. Call it after {@link #watch}.
     */
    public void wakeEnough() {
        if (idle.get() > 0) {
            int wanted = 0;
            for (RunLane lane : lanes) {
                wanted += lane.slotsWanted((int) lastMoving.get());
            }
            while (wanted > 0 && wakeOne()) {
                wanted--;
            }
        } else if (queuedInTurn.get() > 0) {
            // A reserve has declined what was queued before, and would again.
            if (!wakeOne() && users.isShared() && users.chooseBrief(lanes) != null) {
                wakeAnyReserve();
            }
        }
        queuedInTurn.set(0);
    }

    /** Wakes one more slot, if it and those that are awake all have enough to be worth waking for. */
    public void wakeForFullShare() {
        int asleep = idle.get();
        for (RunLane lane : lanes) {
            if (asleep > 0 && lane.fullShares() > regular - asleep) {
                wakeOne();
                return;
            }
        }
    }

    private void wakeAnyReserve() {
        for (int i = regular; i < used; i++) {
            if (slots[i].wake()) {
                return;
            }
        }
    }

    /** Called after queueing a strand. Returns whether there was a slot to wake. */
    private boolean wakeOne() {
        if (idle.get() > 0) {
            for (int i = 0; i < regular; i++) {
                if (slots[i].wake()) {
                    return true;
                }
            }
        }
        int reserve = stuck;
        return reserve >= regular && reserve < open && slots[reserve].wake();
    }

    final class Slot {
        final int index;
        final Thread thread;
        final AtomicBoolean asleep = new AtomicBoolean();
        final SlotBatch hand = new SlotBatch();

        final ParkedThreads<StrandThread>.Adder parking = parked.newAdder();

        /** Its strands share this, since none can wait in the middle of a hash. */
        KeyHasher hasher = new KeyHasher();

        /** When its present step began, or 0 between steps. */
        private final AtomicLong since = new AtomicLong();

        private final AtomicLong busyNanos = new AtomicLong();

        private final FairShare fairShare;
        private final ShareMeter meter;
        private @Nullable Strand carried;

        /** When its last step ended, or it woke. */
        private long now;

        long allocated;

        Slot(int index) {
            this.index = index;
            fairShare = new FairShare(index);
            meter = new ShareMeter(users, index);
            thread = Restart.essential("slot-" + index)
                    .stackSize(STACK_BYTES)
                    .inheritInheritableThreadLocals(false)
                    .unstarted(this::run);
        }

        /** The bytes that its strands have allocated since it last asked. Only its own thread may. */
        long takeAllocated() {
            long before = allocated;
            allocated = Allocation.ofThisThread();
            return allocated - before;
        }

        /** What all threads but the slots have ever allocated. It errs by what the slots allocate meanwhile. */
        long allocatedOffSlots() {
            long[] ids = Stream.of(slots)
                    .limit(used)
                    .mapToLong(slot -> slot.thread.threadId())
                    .toArray();
            long bySlots = Arrays.stream(THREADS.getThreadAllocatedBytes(ids)).sum();
            return THREADS.getTotalThreadAllocatedBytes() - bySlots;
        }

        int looks() {
            return looks;
        }

        boolean areAllStuck() {
            return isStuck();
        }

        private void showCarried(Consumer<Strand> to) {
            Strand strand = since.get() == 0 ? null : carried;
            if (strand != null) {
                to.accept(strand);
            }
        }

        /** This and the next are for its own thread. */
        long stepBegan() {
            return now;
        }

        long latestKnownTime() {
            long watched = watchedAt;
            return watched - now > 0 ? watched : now;
        }

        long nanosInStep(long now) {
            long began = since.get();
            return began == 0 ? 0 : Math.max(1, now - began);
        }

        long busyNanos(long now) {
            long done = busyNanos.get();
            long began = since.get();
            return began == 0 ? done : done + now - began;
        }

        boolean wake() {
            boolean woken = rouse();
            if (woken) {
                LockSupport.unpark(thread);
            }
            return woken;
        }

        private boolean rouse() {
            boolean roused = asleep.get() && asleep.compareAndSet(true, false);
            if (roused && index < regular) {
                idle.decrementAndGet();
            }
            return roused;
        }

        private void run() {
            now = System.nanoTime();
            while (true) {
                Strand strand = next();
                if (strand == null) {
                    strand = sleep();
                    now = System.nanoTime();
                }
                RunLane lane = strand.lane;
                // One that lasted would be moved by the collector, perhaps onto a cache line that other slots read.
                hasher = new KeyHasher();
                lane.running(index, 1);
                long began = now;
                for (; strand != null; strand = hand.next()) {
                    beginStep(strand);
                    StrandThread.step(strand, this);
                    endStep();
                }
                lane.running(index, -1);
                if (users.isShared()) {
                    meter.count(lane, began, now, !lane.hasWork());
                }
            }
        }

        /** For a thread that it carries, whose strand has ended: begins another in its place, if one is in hand. */
        @Nullable
        Strand turnToUnbegun() {
            Strand strand = hand.nextUnbegun();
            if (strand != null) {
                endStep();
                beginStep(strand);
            }
            return strand;
        }

        private void beginStep(Strand strand) {
            carried = strand;
            strand.slotIndex = index;
            since.setRelease(now);
            witness.enter(index, strand.frame);
        }

        private void endStep() {
            witness.leave(index);
            Strand strand = Objects.requireNonNull(carried);
            carried = null;
            long began = now;
            now = System.nanoTime();
            strand.lane.stepEnded(index, now - began);
            if (now - began >= AttemptTiming.LEAST_NANOS) {
                strand.frame.timing().ran(now - began);
            }
            Tally tally = strand.tally;
            if (tally != null) {
                tally.add(index, Tally.Figure.NANOS, now - began);
            }
            busyNanos.setRelease(busyNanos.getPlain() + now - began);
        }

        private Strand sleep() {
            since.set(0);
            while (true) {
                if (index < regular) {
                    idle.incrementAndGet();
                }
                asleep.set(true);
                Strand strand = next();
                if (strand != null) {
                    if (!rouse()) {
                        // It was woken for another strand, which still needs a slot.
                        wakeOne();
                    }
                    return strand;
                }
                onIdle.run();
                while (asleep.get()) {
                    LockSupport.park();
                }
                strand = next();
                if (strand != null) {
                    return strand;
                }
            }
        }

        private @Nullable Strand next() {
            boolean reserve = index >= regular;
            if (reserve && (stuck < index || index >= open)) {
                RunLane brief = users.isShared() && idle.get() == 0 ? meter.chooseBrief(lanes) : null;
                return brief == null ? null : hand.fillFrom(brief, true);
            }
            return users.isShared() ? nextAmongUsers(reserve) : nextOfOneUser(reserve);
        }

        private @Nullable Strand nextAmongUsers(boolean reserve) {
            while (true) {
                RunLane chosen = meter.choose(lanes, reserve ? this::isReserveFor : RunLane::hasWork, reserve, now);
                if (chosen == null) {
                    // Another slot may have taken that user's last step.
                    chosen = Stream.of(lanes)
                            .filter(reserve ? Slots.this::isHeldByOwnCalls : RunLane::hasWork)
                            .findAny()
                            .orElse(null);
                }
                Strand strand = chosen == null ? null : hand.fillFrom(chosen, reserve);
                if (strand != null || chosen == null) {
                    return strand;
                }
            }
        }

        private boolean isReserveFor(RunLane lane) {
            return lane.needsReserve(index < regular + OPEN_RESERVES);
        }

        private @Nullable Strand nextOfOneUser(boolean reserve) {
            while (true) {
                RunLane[] listed = lanes;
                // A lane that is alone is simply tried, since asking whether it has work costs as much.
                boolean alone = listed.length == 1 && !reserve;
                RunLane chosen = alone || reserve ? null : fairShare.chooseUrgent(listed, RunLane::hasLost, now);
                if (chosen == null) {
                    chosen = fairShare.choose(listed, lane -> reserve ? isReserveFor(lane) : alone || lane.hasWork());
                }
                Strand strand = chosen == null ? null : hand.fillFrom(chosen, reserve);
                if (strand != null || chosen == null || alone) {
                    return strand;
                }
            }
        }
    }
}
