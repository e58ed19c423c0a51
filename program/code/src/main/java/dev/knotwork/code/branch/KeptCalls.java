package dev.knotwork.code.branch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The calls that a trial's items were waiting for when the trial was given up. They go on, since those items will
 * probably make them again. They may also have come of stale values and never end, so they are not kept for good.
 */
public final class KeptCalls {
    @GuardedBy("this")
    private final List<Runnable> withdrawals = new ArrayList<>();

    private volatile boolean areKept = true;

    private volatile boolean hasAny;
    private volatile boolean isAnyAnswered;

    KeptCalls() {}

    /** One more call is kept. Any thread may call this, and the other public methods. */
    public void added() {
        hasAny = true;
    }

    /** One of them has ended. */
    public void ended() {
        if (areKept) {
            isAnyAnswered = true;
        }
    }

    /** Ask once the first of their items has run in its turn. Had it needed its kept call, that would have ended. */
    boolean seemStale() {
        return hasAny && !isAnyAnswered;
    }

    public boolean areKept() {
        return areKept;
    }

    /** Runs an action once they are no longer kept, which may be now. */
    public void afterwards(Runnable withdrawal) {
        synchronized (this) {
            if (areKept) {
                withdrawals.add(withdrawal);
                return;
            }
        }
        withdrawal.run();
    }

    void withdraw() {
        List<Runnable> due;
        synchronized (this) {
            areKept = false;
            due = List.copyOf(withdrawals);
            withdrawals.clear();
        }
        due.forEach(Runnable::run);
    }

    /** Withdraws them after a time, or almost at once if they seem stale. */
    void withdrawAfter(long nanos) {
        after(BranchLimits.STOP_AFTER.toNanos(), () -> after(seemStale() ? 0 : nanos, this::withdraw));
    }

    private static void after(long nanos, Runnable action) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(action);
    }
}
