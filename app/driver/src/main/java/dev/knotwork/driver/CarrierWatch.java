package dev.knotwork.driver;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.values.Parking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one of {@code main}'s helper threads from starving. Virtual threads are never preempted, so later items that loop
 * for ever on a stale value could keep every carrier from the item that is about to change it.
 */
final class CarrierWatch {
    private static final long PAUSE_MILLIS = 100;

    private final Thread helper = Thread.currentThread();

    /** It does nothing, so it is alive only while no carrier comes free. */
    private volatile @Nullable Thread probe;

    /** The program's thread calls this now and then while it waits for the helper. */
    void look() {
        if (isMounted()) {
            return;
        }
        Thread last = probe;
        if (last != null && last.isAlive()) {
            makeWayFor(helper);
        }
        probe = MainDispatcher.unchecked(() -> Thread.startVirtualThread(() -> {}));
    }

    /** Only its description tells, by naming its carrier. */
    private boolean isMounted() {
        return helper.toString().contains("@");
    }

    /** The others wait for a moment at their next loop. If they only yielded, their carriers would take them up again first. */
    private static synchronized void makeWayFor(Thread helper) {
        CompletableFuture<Boolean> pause = new CompletableFuture<>();
        StopCheck.onCheck(() -> {
            if (Thread.currentThread().isVirtual() && !Thread.currentThread().equals(helper)) {
                MainDispatcher.unchecked(() -> Parking.join(pause));
            }
        });
        StopCheck.enable(true);
        Parking.join(pause.completeOnTimeout(true, PAUSE_MILLIS, TimeUnit.MILLISECONDS));
        StopCheck.enable(false);
        StopCheck.onCheck(() -> {});
    }
}
