package dev.knotwork.driver;

import dev.knotwork.client.Blocking;
import dev.knotwork.client.CommonPoolWait;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.branch.ItemScope;
import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.guard.runtime.Scope;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one of {@code main}'s helper threads is waiting for. A thread of the program itself is where plain Java would be,
 * so it follows these to the call that it needs next, and urges that.
 */
final class MainWait {
    private static final long FIRST_URGE_NANOS = 300_000_000;
    private static final long URGE_NANOS = 1_000_000_000;

    private static final ThreadLocal<@Nullable MainWait> OF_HELPER = new ThreadLocal<>();

    private final CarrierWatch carrier = new CarrierWatch();
    private final HelperRoom room;
    private volatile Runnable urge = () -> {};

    private MainWait(HelperRoom room) {
        this.room = room;
    }

    /** Makes the calling thread a helper. */
    static MainWait beginHelper(HelperRoom room) {
        MainWait wait = new MainWait(room);
        OF_HELPER.set(wait);
        return wait;
    }

    void urge() {
        carrier.look();
        urge.run();
    }

    /** Waits for a call, and withdraws it if the item that made it is withdrawn first. */
    static void forCall(TopLevelCall call) {
        forCall(call, () -> false);
    }

    /** The same, but it also ends on a condition. Whoever makes that true unparks the thread. */
    static void forCall(TopLevelCall call, BooleanSupplier orElse) {
        if (call.isDone()) {
            return;
        }
        Thread thread = Thread.currentThread();
        call.whenDone(() -> LockSupport.unpark(thread));
        try {
            Runnable wait = () -> until(() -> call.isDone() || orElse.getAsBoolean(), call::urge);
            if (Scope.current() == null) {
                CommonPoolWait.during(wait);
            } else {
                wait.run();
            }
        } catch (Error withdrawn) {
            withdraw(call, ItemScope.keptCalls());
            throw withdrawn;
        }
    }

    static void withdraw(TopLevelCall call, @Nullable KeptCalls kept) {
        if (kept == null) {
            call.withdraw();
        } else if (!call.isDone()) {
            kept.added();
            call.whenDone(kept::ended);
            kept.afterwards(call::withdraw);
        }
    }

    /** Whoever makes the condition true unparks the thread. */
    static void until(BooleanSupplier condition, Runnable urge) {
        MainWait helper = OF_HELPER.get();
        long urgeAt = System.nanoTime() + FIRST_URGE_NANOS;
        while (!condition.getAsBoolean()) {
            ItemScope.stopIfWithdrawn();
            if (Thread.interrupted()) {
                throw Blocking.interrupted(new InterruptedException());
            }
            long now = System.nanoTime();
            if (helper != null) {
                helper.urge = urge;
                helper.room.park(condition);
            } else if (now - urgeAt < 0) {
                LockSupport.parkNanos(condition, urgeAt - now);
            } else {
                urgeAt = now + URGE_NANOS;
                urge.run();
            }
        }
    }
}
