package dev.knotwork.worker;

import dev.knotwork.worker.core.Frame;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread that runs user code, and that thread's scheduler. It runs only while a slot carries it, so any wait
 * at all gives the slot back, except a sleep, which keeps it as work would.
 */
abstract class Strand implements Executor, Runnable {
    /** Parked or in its lane's queue. Whoever wakes it queues it. */
    private static final int OFF_SLOT = 0;

    /** A slot has it, and acts next. */
    private static final int ON_SLOT = 1;

    /** It was woken before its slot let go, so that slot runs it again. */
    private static final int WOKEN = 2;

    private static final AtomicIntegerFieldUpdater<Strand> STATE =
            AtomicIntegerFieldUpdater.newUpdater(Strand.class, "state");

    final RunLane lane;

    /** The frame that its requests belong to. */
    Frame frame;

    /** The figures of the function that it is running. */
    @Nullable
    Tally tally;

    /** The function, or the client's lambda, whose code it is running. */
    @Nullable
    Function function;

    /** The turn of a {@code map} or {@code fork} that it is in the middle of. */
    Branches.@Nullable Turn turn;

    /** A failure of circumstance that the present body or item has seen. It fails with it, caught or not. */
    @Nullable
    Throwable taint;

    /** How many locks it holds, and how many class initializers it is inside. */
    int locks;

    int initializers;

    /** Which slot carries it. */
    int slotIndex;

    private volatile int state;
    private @Nullable Thread thread;
    private @Nullable Runnable continuation;
    private @Nullable Thread slot;

    /** It has ended or waits for a call, as opposed to something that the runtime cannot see. */
    private boolean accountedFor;

    private boolean blocked;

    Strand(RunLane lane, Frame frame) {
        this.lane = lane;
        this.frame = frame;
    }

    /** The strand that this thread is, or null for any other thread. */
    static @Nullable Strand current() {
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
    final void post(Inbox.News news) {
        lane.post(slotIndex, news);
    }

    /** What the thread does. */
    abstract void work();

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
    final void step(int index) {
        slotIndex = index;
        slot = Thread.currentThread();
        if (lane.engine.dock != null) {
            lane.engine.dock.note(frame);
        }
        lane.engine.distrust.enter(index, Distrust.markOf(frame));
        if (thread == null) {
            thread = VirtualThreads.create(this, this);
            thread.start();
        }
        do {
            state = ON_SLOT;
            Objects.requireNonNull(continuation).run();
        } while (!leaveSlot(thread));
        lane.engine.distrust.leave(index);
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
        lane.blocked.addAndGet(now ? 1 : -1);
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
    interface Awaited {
        boolean hasHappened();
    }

    /** Gives the slot back until something has happened. An interrupt is kept for the user's code. */
    final void await(Awaited awaited) {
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

    /** Notes a failure of circumstance that arose here, and returns it to be thrown. */
    final <T extends Throwable> T tainted(T failure) {
        if (failure instanceof OutOfMemoryError && failure != taint) {
            if (lane.engine.dock != null) {
                // The memory may never come back, and the next call to run here would be blamed for that.
                Runtime.getRuntime().halt(Dock.EXHAUSTED);
            }
            frame.ranOutOfMemory();
        }
        return inherited(failure);
    }

    /** Notes a failure of circumstance that a callee or a branch ended in, and returns it to be thrown. */
    final <T extends Throwable> T inherited(T failure) {
        if (taint == null) {
            taint = failure;
        }
        return failure;
    }
}
