package dev.knotwork.driver;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Adds carriers when all are held by virtual threads that wait. A thread keeps its carrier while it loads or initializes
 * a class, so such threads can take them all, and wait for a lock whose owner then has none to go on with.
 */
final class StuckCarriers {
    /** A process that uses less CPU time between two looks is only waiting. */
    private static final Duration IDLE = Duration.ofMillis(100);

    private static final int MOST_CARRIERS = Short.MAX_VALUE;

    private final Supplier<Duration> cpuTime;

    /** It does nothing, so it is alive only while no carrier comes free. */
    private @Nullable Thread probe;

    /** As of the last look, if that found no carrier free. */
    private @Nullable Duration used;

    StuckCarriers() {
        this(() -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
    }

    StuckCarriers(Supplier<Duration> cpuTime) {
        this.cpuTime = cpuTime;
    }

    /** One platform thread calls it, about once a second. */
    void look() {
        if (probe == null || !probe.isAlive()) {
            probe = Thread.startVirtualThread(() -> {});
            used = null;
            return;
        }
        Duration before = used;
        used = cpuTime.get();
        if (before != null && used.minus(before).compareTo(IDLE) < 0) {
            VirtualThreadSchedulerMXBean scheduler =
                    ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
            scheduler.setParallelism(Math.min(MOST_CARRIERS, 2 * scheduler.getParallelism()));
            // A pool makes a thread only when it is given work.
            Thread.startVirtualThread(() -> {});
        }
    }
}
