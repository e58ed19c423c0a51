package dev.knotwork.worker.slot;

import dev.knotwork.worker.restart.Restart;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread, and that thread's scheduler. A new thread costs more than a short call, so when its strand ends it
 * goes on with another of the same run, if its slot has one in hand and the last has left no mark on it.
 */
final class StrandThread implements Executor, Runnable {
    /** Parked or in its lane's queue. Whoever wakes it queues it. */
    private static final int OFF_SLOT = 0;

    /** A slot has it, and acts next. */
    private static final int ON_SLOT = 1;

    /** It was woken before its slot let go, so that slot runs it again. */
    private static final int WOKEN = 2;

    private static final AtomicIntegerFieldUpdater<StrandThread> STATE =
            AtomicIntegerFieldUpdater.newUpdater(StrandThread.class, "state");

    /** The slot that carries it, or last did. */
    Slots.Slot slot;

    private final Thread thread = VirtualThreads.create(this, this);
    private Strand strand;
    private volatile int state;
    private @Nullable Runnable continuation;

    /** It has ended or waits for a call, as opposed to something that the runtime cannot see. */
    private boolean accountedFor;

    private boolean blocked;
    private Strand.@Nullable Awaited awaited;

    private StrandThread(Strand first, Slots.Slot slot) {
        strand = first;
        this.slot = slot;
    }

    static @Nullable Strand currentStrand() {
        Thread current = Thread.currentThread();
        return VirtualThreads.schedulerOf(current) instanceof StrandThread ours && ours.thread == current
                ? ours.strand
                : null;
    }

    /** Runs a strand on the calling slot, and any that follow it on its thread, until that waits or ends. */
    static void step(Strand strand, Slots.Slot slot) {
        StrandThread own = strand.thread;
        if (own == null) {
            own = new StrandThread(strand, slot);
            strand.thread = own;
            own.thread.start();
        }
        own.slot = slot;
        do {
            own.state = ON_SLOT;
            Objects.requireNonNull(own.continuation).run();
            long allocated = slot.takeAllocated();
            if (own.awaited != null) {
                own.strand.waitsHolding(allocated);
            }
        } while (!own.leaveSlot());
    }

    void nudge() {
        LockSupport.unpark(thread);
    }

    long prefetchToResume() {
        Strand.Awaited reason = awaited;
        return prefetchToWake() + VirtualThreads.prefetch(thread) + (reason == null ? 0 : reason.prefetchToResume());
    }

    long prefetchToWake() {
        return state + thread.threadId() + (thread.isAlive() ? 1 : 0);
    }

    @Override
    public void run() {
        try {
            strand.run();
            for (Strand next; VirtualThreads.isAsNew(thread) && (next = slot.turnToUnbegun()) != null; ) {
                next.thread = this;
                strand = next;
                next.run();
            }
        } catch (Error unanswered) {
            Restart.after(unanswered);
        } finally {
            accountedFor = true;
        }
    }

    private boolean leaveSlot() {
        if (accountedFor) {
            return STATE.compareAndSet(this, ON_SLOT, OFF_SLOT);
        }
        // A sleep stands for work, and keeps its slot. A timed wait for a lock or a future must not, since the thread
        // that would end it may need that very slot. Caffeine waits for its own lock in this way, for 30 seconds.
        if (thread.getState() == Thread.State.TIMED_WAITING && LockSupport.getBlocker(thread) == null) {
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
        strand.lane.setBlocked(strand, now);
    }

    /** The JDK calls this when the thread can run. Virtual threads that user code starts inherit this scheduler. */
    @Override
    public void execute(Runnable task) {
        if (continuation == null) {
            continuation = task;
        } else if (task != continuation) {
            ForkJoinPool.commonPool().execute(task);
        } else if (STATE.compareAndSet(this, ON_SLOT, WOKEN)) {
            LockSupport.unpark(slot.thread);
        } else {
            if (blocked) {
                setBlocked(false);
            }
            strand.lane.resume(strand);
        }
    }

    void await(Strand.Awaited event) {
        awaited = event;
        boolean interrupted = false;
        while (!event.hasHappened()) {
            interrupted |= Thread.interrupted();
            accountedFor = true;
            LockSupport.park();
            accountedFor = false;
        }
        awaited = null;
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
