package dev.knotwork.worker.slot;

import dev.knotwork.guard.runtime.ThreadWait;
import dev.knotwork.worker.restart.Restart;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread, and that thread's scheduler. A new thread costs more than a short call, so when its strand ends it
 * goes on with another of the same run, if its slot has one in hand and the last has left no mark on it.
 */
final class StrandThread implements Executor, Runnable {
    /** Parked. Whoever wakes it queues it. */
    private static final int OFF_SLOT = 0;

    /** A slot has it, and acts next. */
    private static final int ON_SLOT = 1;

    /** It was woken before its slot let go, so that slot runs it again. */
    private static final int WOKEN = 2;

    /** It waits for a slot. The JDK submits such a thread again whenever its stack has been read. */
    private static final int QUEUED = 3;

    /** About how long it takes to read a stack. */
    private static final long READ_NANOS = 100_000;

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

    /** Not null once it has given up its slot before its end, and at which look it last did. */
    private ParkedThreads<StrandThread>.@Nullable Entry parked;

    private int leftAt;

    /** No slot may run it just now, since its stack is being read. */
    private volatile boolean isBeingRead;

    /** What was last read, and the {@link #leftAt} for which that holds. Only the scheduler's thread uses these. */
    private @Nullable ThreadWait wait;

    private int readAt = -1;

    private StrandThread(Strand first, Slots.Slot slot) {
        strand = first;
        this.slot = slot;
    }

    static @Nullable Strand strandOf(Thread thread) {
        return VirtualThreads.schedulerOf(thread) instanceof StrandThread ours && ours.thread == thread
                ? ours.strand
                : null;
    }

    Thread thread() {
        return thread;
    }

    Strand strand() {
        return strand;
    }

    Strand.@Nullable Awaited awaited() {
        return awaited;
    }

    int looksAtRest(int looks) {
        boolean rests = state == OFF_SLOT && thread.getState() != Thread.State.RUNNABLE && thread.isAlive();
        return rests ? Math.max(0, looks - leftAt - 1) : 0;
    }

    /** Whether it neither sleeps nor waits, as far as the JVM knows. */
    boolean isRunnable() {
        return thread.getState() == Thread.State.RUNNABLE;
    }

    /** For one that has been on its slot for a while: whether it waits there, as in a class's loader or initializer. */
    boolean waitsPinned() {
        return switch (thread.getState()) {
            case BLOCKED, WAITING -> true;
            case TIMED_WAITING -> LockSupport.getBlocker(thread) != null;
            default -> false;
        };
    }

    boolean waitsForCall() {
        return awaited != null;
    }

    StackTraceElement[] stack() {
        return thread.getStackTrace();
    }

    boolean isWaitRead() {
        return readAt == leftAt;
    }

    /** For one that has been at rest for a look. Returns null if it is no longer. */
    @Nullable
    ThreadWait readWait() {
        isBeingRead = true;
        try {
            if (looksAtRest(slot.looks()) == 0) {
                return null;
            }
            if (!isWaitRead()) {
                wait = ThreadWait.of(thread);
                readAt = leftAt;
            }
            return wait;
        } finally {
            isBeingRead = false;
        }
    }

    /** Runs a strand on the calling slot, and any that follow it on its thread, until that waits or ends. */
    static void step(Strand strand, Slots.Slot slot) {
        if (strand.waitedForFuture && strand.pausesAfterFuture()) {
            return;
        }
        StrandThread own = strand.thread;
        if (own == null) {
            own = new StrandThread(strand, slot);
            strand.thread = own;
            own.thread.start();
        }
        own.slot = slot;
        do {
            own.state = ON_SLOT;
            while (own.isBeingRead) {
                LockSupport.parkNanos(READ_NANOS);
            }
            Objects.requireNonNull(own.continuation).run();
            own.strand.postHeldNews(slot.index);
            own.strand.allocated(slot.takeAllocated());
            if (own.awaited != null) {
                own.strand.waits();
                own.strand.lane.waits(own.strand.slotIndex, own.thread);
            }
        } while (!own.leaveSlot() && !own.givesWay());
    }

    /** For one that could go on at once. Queues it instead if it has been asked to give way, and returns whether so. */
    private boolean givesWay() {
        Strand asked = strand;
        if (!asked.isToGiveWay) {
            return false;
        }
        asked.isToGiveWay = false;
        state = QUEUED;
        asked.lane.gaveWay(asked);
        return true;
    }

    void nudge() {
        LockSupport.unpark(thread);
    }

    long prefetchToResume() {
        Strand.Awaited reason = awaited;
        return prefetchToWake()
                + VirtualThreads.prefetch(thread)
                + (parked == null ? 0 : parked.prefetch())
                + (reason == null ? 0 : reason.prefetchToResume());
    }

    long prefetchToWake() {
        return state + thread.threadId() + (thread.isAlive() ? 1 : 0);
    }

    @Override
    public void run() {
        try {
            strand.run();
            for (Strand next;
                    !strand.hasLeftLock && VirtualThreads.isAsNew(thread) && (next = slot.turnToUnbegun()) != null; ) {
                next.thread = this;
                strand = next;
                next.run();
            }
        } catch (RuntimeException | Error unanswered) {
            Restart.afterFault(unanswered);
        } finally {
            accountedFor = true;
            if (parked != null) {
                parked.remove();
            }
        }
    }

    private boolean leaveSlot() {
        leftAt = slot.looks();
        if (parked == null && (awaited != null || !accountedFor)) {
            parked = slot.parking.add(this);
        }
        if (accountedFor) {
            return STATE.compareAndSet(this, ON_SLOT, OFF_SLOT);
        }
        if (keepsSlot()) {
            while (state == ON_SLOT) {
                LockSupport.park();
            }
            return false;
        }
        strand.waitedForFuture = LockSupport.getBlocker(thread) instanceof Future;
        setBlocked(true);
        if (STATE.compareAndSet(this, ON_SLOT, OFF_SLOT)) {
            return true;
        }
        strand.waitedForFuture = false;
        setBlocked(false);
        return false;
    }

    /**
     * A sleep stands for work, and keeps its slot. A timed wait for a lock, a future or a notification must not, since
     * the thread that would end it may need that very slot. Caffeine waits for its own lock in this way, for 30 seconds.
     * So may a thread that has used a cache, which is all that calls share, and then sleeps again and again.
     */
    private boolean keepsSlot() {
        if (thread.getState() != Thread.State.TIMED_WAITING
                || LockSupport.getBlocker(thread) != null
                || VirtualThreads.isInTimedWait(thread)) {
            return false;
        }
        boolean mayPoll = strand.hasSleptSinceCache;
        strand.hasSleptSinceCache = strand.frame.usesCaches;
        return !(mayPoll && slot.areAllStuck());
    }

    private void setBlocked(boolean now) {
        blocked = now;
        strand.blocks(now);
        strand.lane.setBlocked(strand, now);
    }

    /** The JDK calls this when the thread can run. Virtual threads that user code starts inherit this scheduler. */
    @Override
    public void execute(Runnable task) {
        if (continuation == null) {
            continuation = task;
        } else if (task != continuation) {
            ForkJoinPool.commonPool().execute(task);
        } else {
            wake();
        }
    }

    private void wake() {
        int before;
        do {
            before = state;
        } while (before < WOKEN && !STATE.compareAndSet(this, before, before == ON_SLOT ? WOKEN : QUEUED));
        if (before == ON_SLOT) {
            LockSupport.unpark(slot.thread);
        } else if (before == OFF_SLOT) {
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
