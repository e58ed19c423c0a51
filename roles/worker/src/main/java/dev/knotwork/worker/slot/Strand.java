package dev.knotwork.worker.slot;

import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Work that has a virtual thread to itself from its beginning to its end. It runs only while a slot carries it, so any
 * wait at all gives the slot back, except a sleep, which keeps it as work would.
 */
public abstract class Strand {
    public final RunLane lane;

    /** The frame that its requests belong to. */
    public Attempt frame;

    /** The figures of the function that it is running. */
    @Nullable
    public Tally tally;

    /** Where to record the memory that it holds while it waits, so that others like it can be held back. */
    @Nullable
    public Footprint footprint;

    /** What it has allocated before its waits, and how much of that its lane has counted. */
    private long allocated;

    private long counted;

    /** Which slot carries it. */
    public int slotIndex;

    /** The thread that it has begun on. */
    @Nullable
    StrandThread thread;

    protected Strand(RunLane lane, Attempt frame) {
        this.lane = lane;
        this.frame = frame;
    }

    /** The strand that this thread is running, or null for any other thread. */
    protected static @Nullable Strand ofThisThread() {
        return StrandThread.currentStrand();
    }

    final boolean hasBegun() {
        return thread != null;
    }

    /** Reads what its next step will need, and returns any number made from that. */
    final long prefetch() {
        return thread == null ? frame.prefetchToBegin() : thread.prefetchToResume();
    }

    /** The same for waking it. */
    public final long prefetchToWake() {
        return thread == null ? 0 : thread.prefetchToWake();
    }

    /** It is about to wait, and has allocated so many bytes since it last did. */
    final void waitsHolding(long bytes) {
        allocated += bytes;
        if (allocated - counted >= HeldMemory.LEAST_BYTES) {
            lane.countHeld(allocated - counted);
            counted = allocated;
            frame.noteHeldMemory();
        }
        if (footprint != null) {
            footprint.note(allocated);
        }
    }

    /** Does its work, and then holds no memory. */
    final void run() {
        work();
        if (counted != 0) {
            lane.countHeld(-counted);
        }
    }

    /** Has a sleep or a wait look whether it is to stop. An interrupt would be seen by the program, which may carry on. */
    final void nudge() {
        StrandThread own = thread;
        if (own != null) {
            own.nudge();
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

    protected boolean isInInitializer() {
        return false;
    }

    /** Whether plain Java would be running its code now, if it were in its frame. Any thread may ask. */
    protected boolean isDue() {
        return true;
    }

    /** The function that it is running, as people know it, or an empty text if it has not said yet. */
    public String label() {
        return "";
    }

    /** Tells the scheduler something. Only its own thread may call this. */
    public final void post(Inbox.News news) {
        lane.post(slotIndex, news);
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
