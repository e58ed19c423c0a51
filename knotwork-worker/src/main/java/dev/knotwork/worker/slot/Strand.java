package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Frame;
import dev.knotwork.worker.restart.Restart;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread, and that thread's scheduler. It runs only while a slot carries it, so any wait
 * at all gives the slot back, except a sleep, which keeps it as work would.
 */
public abstract class Strand implements Executor, Runnable {
    /** Parked or in its lane's queue. Whoever wakes it queues it. */
    private static final int OFF_SLOT = 0;

    /** A slot has it, and acts next. */
    private static final int ON_SLOT = 1;

    /** It was woken before its slot let go, so that slot runs it again. */
    private static final int WOKEN = 2;

    private static final AtomicIntegerFieldUpdater<Strand> STATE =
            AtomicIntegerFieldUpdater.newUpdater(Strand.class, "state");

    public final RunLane lane;

    /** The frame that its requests belong to. */
    public Frame frame;

    /** The figures of the function that it is running. */
    @Nullable
    public Tally tally;

    /** Which slot carries it. */
    public int slotIndex;

    private volatile int state;
    private @Nullable Thread thread;
    private @Nullable Runnable continuation;
    private @Nullable Thread slot;

    /** It has ended or waits for a call, as opposed to something that the runtime cannot see. */
    private boolean accountedFor;

    private boolean blocked;

    protected Strand(RunLane lane, Frame frame) {
        this.lane = lane;
        this.frame = frame;
    }

    /** The strand that this thread is, or null for any other thread. */
    protected static @Nullable Strand ofThisThread() {
        Thread thread = Thread.currentThread();
        return VirtualThreads.schedulerOf(thread) instanceof Strand strand && strand.thread == thread ? strand : null;
    }

    final boolean hasBegun() {
        return thread != null;
    }

    /** Reads what its next step will need, and returns any number made from that. */
    final long touch() {
        return thread == null ? frame.touch() : thread.threadId();
    }

    /** Tells the scheduler something. Only its own thread may call this. */
    public final void post(Inbox.News news) {
        lane.post(slotIndex, news);
    }

    /** What the thread does. */
    protected abstract void work();

    /** Whether it is the body of a granted call, which another worker may have until it has begun. */
    protected boolean isBody() {
        return false;
    }

    @Override
    public final void run() {
        try {
            work();
        } catch (Error unanswered) {
            Restart.after(unanswered);
        } finally {
            accountedFor = true;
        }
    }

    /** Runs it on the calling slot until it waits or ends. */
    final void step(int index, Slots.Witness witness) {
        slotIndex = index;
        slot = Thread.currentThread();
        witness.enter(index, frame);
        if (thread == null) {
            thread = VirtualThreads.create(this, this);
            thread.start();
        }
        do {
            state = ON_SLOT;
            Objects.requireNonNull(continuation).run();
        } while (!leaveSlot(thread));
        witness.leave(index);
    }

    private boolean leaveSlot(Thread self) {
        if (accountedFor) {
            return STATE.compareAndSet(this, ON_SLOT, OFF_SLOT);
        }
        if (self.getState() == Thread.State.TIMED_WAITING) {
            while (state == ON_SLOT) {
                LockSupport.park();
            }
            return false;
        }
        setBlocked(true);
        if (STATE.compareAndSet(this, ON_SLOT, OFF_SLOT)) {
            return true;
        }
        setBlocked(false);
        return false;
    }

    private void setBlocked(boolean now) {
        blocked = now;
        lane.countBlocked(now ? 1 : -1);
    }

    /** The JDK calls this when the thread can run. Virtual threads that user code starts inherit this scheduler. */
    @Override
    public final void execute(Runnable task) {
        if (continuation == null) {
            continuation = task;
        } else if (task != continuation) {
            ForkJoinPool.commonPool().execute(task);
        } else if (STATE.compareAndSet(this, ON_SLOT, WOKEN)) {
            LockSupport.unpark(slot);
        } else {
            if (blocked) {
                setBlocked(false);
            }
            lane.resume(this);
        }
    }

    /** Something that a thread waits for. Whoever makes it come true unparks the thread. */
    public interface Awaited {
        boolean hasHappened();
    }

    /** Gives the slot back until something has happened. An interrupt is kept for the user's code. */
    public final void await(Awaited awaited) {
        boolean interrupted = false;
        while (!awaited.hasHappened()) {
            interrupted |= Thread.interrupted();
            accountedFor = true;
            LockSupport.park();
            accountedFor = false;
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
