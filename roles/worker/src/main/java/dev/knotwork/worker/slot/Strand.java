package dev.knotwork.worker.slot;

import dev.knotwork.guard.runtime.ThreadWait;
import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.worker.core.Attempt;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Work that has a virtual thread to itself from its beginning to its end. It runs only while a slot carries it, so any
 * wait at all gives the slot back, except a sleep, which keeps it as work would.
 */
public abstract non-sealed class Strand extends HeldNews {
    private static final long MOST_BYTES_WHEN_BLOCKED = 1 << 20;

    /** The frame that its requests belong to. */
    public Attempt frame;

    /** The figures of the function that it is running. */
    @Nullable
    public Tally tally;

    /** Where to record the memory that it holds while it waits, so that others like it can be held back. */
    @Nullable
    public Footprint footprint;

    /** What its function's calls keep while they compute, if it is a body, and what it has booked for that. */
    @Nullable
    public Need need;

    volatile WorkingMemory.@Nullable Booking booking;
    private boolean hasEnded;

    /** Where to record how much it grows between two waits, and what it held when it last went on. */
    private @Nullable Footprint growth;

    private long wentOnWith;

    /** What it has allocated, how much of that before its last wait for a call, and how much its lane has counted. */
    private long allocated;

    private long held;
    long counted;

    /** What had been allocated off the slots when it gave work to a thread, or 0 if it has not since its last wait for a call. */
    private long offSlotsBefore;

    /** It waits for memory, which says nothing of what others like it hold. */
    private boolean paused;

    private boolean hasBlocked;

    /** It has left its slot to wait for a future. Nobody else waits for such a thread to wake, as they may at a lock. */
    boolean waitedForFuture;

    /** It has slept since its attempt first used a cache. */
    boolean hasSleptSinceCache;

    /** Which slot carries it. */
    public int slotIndex;

    /** Its code has ended with a lock in hand, which must not pass to the next strand on its thread. */
    public boolean hasLeftLock;

    private volatile boolean isLeftBehind;

    /** It has been asked to leave its slot, by {@link GivingWay}. */
    volatile boolean isToGiveWay;

    /** The thread that it has begun on. */
    @Nullable
    StrandThread thread;

    protected Strand(RunLane lane, Attempt frame) {
        super(lane);
        this.frame = frame;
    }

    /** The strand that this thread is running, or null for any other thread. */
    protected static @Nullable Strand ofThisThread() {
        return of(Thread.currentThread());
    }

    public static @Nullable Strand of(Thread thread) {
        return StrandThread.strandOf(thread);
    }

    /** What it waits for, if that is Knotwork's to bring about. This and the next two are for the scheduler's thread. */
    public final @Nullable Awaited awaited() {
        return thread == null ? null : thread.awaited();
    }

    /** What the JVM says of it, or null unless it is {@linkplain Slots#looksAtRest at rest}. It is dear the first time. */
    public final @Nullable ThreadWait readWait() {
        return thread == null ? null : thread.readWait();
    }

    /** Its virtual thread. This and the next are for a strand that a slot carries. */
    public final Thread ownThread() {
        return Objects.requireNonNull(thread).thread();
    }

    public final Thread carrier() {
        return Objects.requireNonNull(thread).slot.thread;
    }

    public final boolean isWaitRead() {
        return thread != null && thread.isWaitRead();
    }

    /** It may never go on, so it no longer counts against its run or the worker's memory. */
    public final void leaveBehind() {
        isLeftBehind = true;
        lane.setBlocked(this, false);
        setCounted(0);
        nudge();
    }

    public final boolean isLeftBehind() {
        return isLeftBehind;
    }

    /** For one that is on no slot: whether it may have left the last with a lock in hand, even one of the JDK's. */
    final boolean mayHoldLock() {
        return thread != null && (!thread.waitsForCall() || holdsLock());
    }

    final boolean waitsPinned() {
        return thread != null && thread.waitsPinned();
    }

    public final boolean hasBegun() {
        return thread != null;
    }

    /** Reads what its next step will need, and returns any number made from that. */
    final long prefetch() {
        return thread == null ? frame.prefetchToBegin() : thread.prefetchToResume() + prefetchOwn();
    }

    /** Reads what its code has made before its wait, and returns any number made from that. */
    protected long prefetchOwn() {
        return 0;
    }

    /** The same for waking it. */
    public final long prefetchToWake() {
        return thread == null ? 0 : thread.prefetchToWake() + frame.rank();
    }

    /** Its slot has counted so many more bytes that it allocated. */
    final void allocated(long bytes) {
        allocated += bytes;
    }

    /** All that it has allocated. Only its own thread may ask. */
    final long allocatedSoFar() {
        return allocated += Objects.requireNonNull(thread).slot.takeAllocated();
    }

    /** About the same, for one that is on a slot. Any thread may ask. */
    final long allocatedByNow() {
        StrandThread own = thread;
        return own == null ? 0 : allocated + Allocation.of(own.slot.thread.threadId()) - own.slot.allocated;
    }

    /** Whether it has ended, or will never go on. Another thread may learn that late. */
    final boolean isOver() {
        return hasEnded || isLeftBehind;
    }

    /** Books the memory that its function is known to need, and says whether there was room. One that is due waits for it. */
    protected final boolean book(boolean isDue) {
        return need == null || need.bytes() == 0 || lane.working().book(this, need, isDue);
    }

    /** If this thread is a strand's, that may come to hold what another thread is about to make for it. */
    public static void givesWork() {
        Strand own = ofThisThread();
        if (own != null && own.offSlotsBefore == 0) {
            own.offSlotsBefore = own.allocatedOffSlots();
        }
    }

    private long allocatedOffSlots() {
        return Objects.requireNonNull(thread).slot.allocatedOffSlots();
    }

    /** It is about to wait for a call. */
    final void waits() {
        if (offSlotsBefore != 0) {
            // Its helpers may have ended, or work for others too, so only this bounds what they have made.
            allocated += Math.clamp(allocatedOffSlots() - offSlotsBefore, 0, HeldMemory.usedBytes());
            offSlotsBefore = 0;
        }
        held = allocated;
        count(held);
        WorkingMemory.Booking booked = booking;
        if (booked != null) {
            lane.working().park(booked, allocated);
        }
        if (counted != 0) {
            frame.noteHeldMemory();
        }
        if (!paused) {
            note(footprint, held);
            note(growth, held - wentOnWith);
        }
    }

    /** It begins or ends a wait for something else, such as a lock. Most are short, so it counts only meanwhile. */
    final void blocks(boolean now) {
        count(now ? allocated : held);
        hasBlocked = true;
        if (now) {
            raise(footprint, allocated);
            raise(growth, allocated - wentOnWith);
        }
    }

    /** A call that only computes may have made much garbage by now, and others like it must not wait for so much room. */
    private void raise(@Nullable Footprint figure, long bytes) {
        long capped = Math.min(bytes, MOST_BYTES_WHEN_BLOCKED);
        if (figure != null && capped > figure.bytes()) {
            note(figure, capped);
        }
    }

    /** Whether it has waited for something other than a call since it last looked for room. */
    protected final boolean hasBlocked() {
        return hasBlocked;
    }

    private void count(long bytes) {
        if (Math.abs(bytes - counted) >= HeldMemory.LEAST_BYTES) {
            setCounted(bytes < HeldMemory.LEAST_BYTES ? 0 : bytes);
        }
    }

    private void setCounted(long bytes) {
        Pinned.run(this, () -> {
            long before = counted;
            counted = isLeftBehind ? 0 : bytes;
            lane.countHeld(this, before);
        });
    }

    private void note(@Nullable Footprint figure, long bytes) {
        if (figure != null) {
            figure.note(bytes, lane.memory());
        }
    }

    /** Does its work, and then holds no memory. */
    final void run() {
        work();
        postHeldNews(slotIndex);
        hasEnded = true;
        WorkingMemory.Booking booked = booking;
        if (booked != null) {
            lane.working().end(booked);
        }
        if (counted != 0) {
            setCounted(0);
        }
        note(footprint, held);
        note(growth, 0);
    }

    /**
     * Gives the slot back until there is room for what such strands have lately taken between two waits. Only its own
     * thread may call this.
     */
    protected final void awaitRoom(Footprint usualGrowth) {
        Thread own = Thread.currentThread();
        paused = true;
        hasBlocked = false;
        for (long bytes; (bytes = usualGrowth.bytes()) > 0 && frame.roomToGrow(held, bytes) == 0; ) {
            StrandPause pause = new StrandPause(this, held, bytes, _ -> LockSupport.unpark(own));
            post(scheduler -> scheduler.pause(pause));
            await(pause);
            if (pause.isForced()) {
                break;
            }
        }
        for (boolean isForced = false; !holdsLock() && !book(isForced); ) {
            StrandPause pause =
                    new StrandPause(this, held, Objects.requireNonNull(need).bytes() | 1, _ -> LockSupport.unpark(own));
            post(scheduler -> scheduler.pause(pause));
            await(pause);
            isForced = pause.isForced();
        }
        paused = false;
        growth = usualGrowth;
        wentOnWith = held;
    }

    /**
     * For its slot, when the future that it waited for has ended, as a crowd of others' may have. Returns whether there is
     * no room for it to grow. It is then queued again once there is.
     */
    final boolean pausesAfterFuture() {
        waitedForFuture = false;
        growth = usualGrowth();
        wentOnWith = held;
        long bytes = growth == null ? 0 : growth.bytes();
        if (bytes == 0 || frame.roomToGrow(held, bytes) > 0) {
            return false;
        }
        StrandPause pause = new StrandPause(this, held, bytes, forced -> {
            waitedForFuture = !forced;
            lane.resume(this);
        });
        post(scheduler -> scheduler.pause(pause));
        return true;
    }

    /** Has a sleep or a wait look whether it is to stop. An interrupt would be seen by the program, which may carry on. */
    final void nudge() {
        StrandThread own = thread;
        if (own != null) {
            own.nudge();
        }
    }

    /** Leaves its slot for a while, if it has been asked to. Only its own thread may call this. */
    @SuppressWarnings("ThreadPriorityCheck") // A park could use up a permit that the program needs.
    public final void giveWayIfAsked() {
        if (isToGiveWay) {
            Thread.yield();
        }
    }

    /** Whether what it is running will have to run again, because its copy of the program can no longer be trusted. */
    protected boolean isInSpoiledProgram() {
        return false;
    }

    /** Whether its code has run ahead of a fork that was stopped, and so must start over. */
    protected boolean isAheadOfFork() {
        return false;
    }

    /** Comes ten times a second. Returns whether it is to stop an item that plain Java never reaches. */
    protected boolean lookAtItem() {
        return false;
    }

    /** Whether its body will have to run again, since a thread that may be working for it has been refused. */
    protected boolean isSuspect() {
        return false;
    }

    protected void stopSuspect() {}

    /** Whether stopping it would make calls that are wanted run again, while it holds up none of these. */
    protected boolean isDearToStop(Collection<Strand> blocked) {
        return false;
    }

    protected boolean isInInitializer() {
        return false;
    }

    /** Whether plain Java would be running its code now, if it were in its frame. Any thread may ask. */
    protected boolean isDue() {
        return true;
    }

    /** Whether it is in an item that plain Java never reaches. Any thread may ask. */
    protected boolean isWithdrawn() {
        return false;
    }

    /** The function that it is running, as people know it, or an empty text if it has not said yet. */
    public String label() {
        return "";
    }

    /** Tells the scheduler something. Only its own thread may call this. */
    public final void post(Inbox.News news) {
        postHeldNews(slotIndex);
        if (news instanceof Inbox.Finished ended) {
            ended.frame().madeResult(ended.outcome().length);
        }
        if (frame.isHurried()) {
            lane.postAtOnce(slotIndex, news);
        } else {
            lane.post(slotIndex, news);
        }
    }

    /** The time, as of the last reading that somebody else needed. Only its own thread may ask this and the next. */
    public final long latestKnownTime() {
        return Objects.requireNonNull(thread).slot.latestKnownTime();
    }

    public final long stepBegan() {
        return Objects.requireNonNull(thread).slot.stepBegan();
    }

    /** The key of a call. Only its own thread may ask. */
    public final Key keyOf(Key function, byte[] arguments) {
        return Objects.requireNonNull(thread).slot.hasher.hash(function, arguments);
    }

    /** What its thread does. */
    protected abstract void work();

    /** Whether it is the body of a granted call, which another worker may have until it has begun. */
    protected boolean isBody() {
        return false;
    }

    /** How much others that run its code grow between two waits, or null if it must never wait for memory. */
    protected @Nullable Footprint usualGrowth() {
        return null;
    }

    /** Whether other threads could be waiting for it. Only its own thread may ask, or its slot between two steps. */
    protected boolean holdsLock() {
        return false;
    }

    /** Something that a thread waits for. Whoever makes it come true unparks the thread. */
    public interface Awaited {
        boolean hasHappened();

        /** Reads what the thread will need once it has happened, and returns any number made from that. */
        default long prefetchToResume() {
            return 0;
        }
    }

    /** Gives the slot back until something has happened. An interrupt is kept for the user's code. */
    public final void await(Awaited awaited) {
        Objects.requireNonNull(thread).await(awaited);
    }
}
