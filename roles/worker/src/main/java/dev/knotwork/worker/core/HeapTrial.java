package dev.knotwork.worker.core;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.code.inputs.Faults;
import dev.knotwork.values.call.Received;
import dev.knotwork.worker.restart.Restart;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One run of a contained call's code in the child that runs calls alone. A full heap ends that process, but only once the code
 * has shown whether it lets the error pass. If it does not, plain Java has no failure to contain. The exit status says which,
 * since that takes no memory.
 */
public final class HeapTrial {
    private static final int RESERVE_BYTES = 2 << 20;
    private static final long POLL_NANOS = 100_000_000;

    /** Counted and not timed, so that the collector's pauses are left out. */
    private static final int MOST_POLLS = 50;

    private static final AtomicInteger OPEN = new AtomicInteger();

    private static volatile boolean isAlone;

    /** It is let go at the error, so that the hooks in the code's handlers have room. */
    private static volatile byte @Nullable [] reserve;

    /** One of the process's own threads has found the heap full, so the code is to meet the error at its next loop. */
    private static volatile boolean isPressing;

    private static volatile boolean isAnyMet;

    private final OutOfMemoryError error = new OutOfMemoryError("Java heap space");
    private volatile boolean isMet;
    private volatile boolean isThrown;

    private HeapTrial() {}

    /** This process is the child that runs calls alone. */
    public static void allow() {
        isAlone = true;
    }

    /** The code of a call under {@code contain} is about to run. */
    public static void begin(Attempt frame, Received received) {
        if (frame instanceof ChildAttempt child) {
            child.received = received;
        }
        if (isAlone && frame instanceof ChildAttempt child) {
            if (reserve == null) {
                reserve = new byte[RESERVE_BYTES];
            }
            HeapTrial trial = new HeapTrial();
            var _ = Faults.comesOfFullHeap(trial.error); // A rehearsal, since the first use of a class takes memory.
            child.trial = trial;
            OPEN.incrementAndGet();
        }
    }

    /**
     * That code has ended. If it has met a full heap, so does the process.
     *
     * @param thrown null if it returned
     * @param stray what one of its threads has met, if anything
     */
    public static void end(Attempt frame, @Nullable Throwable thrown, @Nullable Throwable stray) {
        HeapTrial trial = of(frame);
        if (trial != null) {
            if (trial.isMet || Faults.comesOfFullHeap(thrown) || Faults.comesOfFullHeap(stray)) {
                Runtime.getRuntime()
                        .halt(thrown instanceof OutOfMemoryError ? statusOf((ChildAttempt) frame) : Restart.WENT_ON);
            }
            ((ChildAttempt) frame).trial = null;
            OPEN.decrementAndGet();
        }
    }

    /** Arguments that still fill the heap, so that they cannot be compared, have grown. */
    private static int statusOf(ChildAttempt frame) {
        try {
            frame.checkUnchanged();
            return Restart.EXHAUSTED;
        } catch (RuntimeException | Error _) {
            return Restart.CHANGED;
        }
    }

    /** Whether a full heap would be kept as this attempt's own, so that its lambdas must hold no more at once than a loop's do. */
    public static boolean isOn(Attempt frame) {
        return of(frame) != null;
    }

    /** Comes at a loop of a call's code, while {@link StopCheck} is on. */
    public static void throwIfPressing(Attempt frame) {
        HeapTrial trial = isPressing ? of(frame) : null;
        if (trial != null && !trial.isMet && !trial.isThrown) {
            trial.isThrown = true;
            reserve = null;
            throw trial.error;
        }
    }

    /** The status with which a broken child is to end. Whichever thread the error has hit, code on trial first gets to meet it. */
    public static int settle(int status) {
        if (status != Restart.EXHAUSTED) {
            return status;
        }
        isPressing = true;
        for (int polls = 0; polls < MOST_POLLS && OPEN.get() > 0; polls++) {
            try {
                StopCheck.enable(true);
            } catch (OutOfMemoryError _) {
                // Then the code is about to meet one of its own.
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return isAnyMet ? Restart.WENT_ON : status;
    }

    private static @Nullable HeapTrial of(Attempt frame) {
        return frame instanceof ChildAttempt child ? child.trial : null;
    }

    void met() {
        reserve = null;
        isMet = true;
        isAnyMet = true;
    }
}
