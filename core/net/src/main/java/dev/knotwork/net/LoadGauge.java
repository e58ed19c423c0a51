package dev.knotwork.net;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.function.Supplier;

/** Measures how full this process's cores are, at most once a second. Any thread may ask. */
public final class LoadGauge implements Supplier<LoadGauge.Load> {
    private static final long WINDOW_NANOS = 1_000_000_000;

    /**
     * Percentages of the cores that the process may use, over the last second or two.
     *
     * @param spare what neither it, nor other processes, nor a hypervisor took
     * @param own what it took
     */
    public record Load(int spare, int own) {
        public static final Load IDLE = new Load(100, 0);
    }

    private final SpareCores cores = new SpareCores(RunQueues::read);

    @GuardedBy("this")
    private long measuredAt = System.nanoTime();

    @GuardedBy("this")
    private long usedNanos = usedNanos();

    @GuardedBy("this")
    private Load load = Load.IDLE;

    public LoadGauge() {
        var _ = cores.takeNanos(0);
    }

    @Override
    public synchronized Load get() {
        long elapsed = System.nanoTime() - measuredAt;
        if (elapsed >= WINDOW_NANOS) {
            measuredAt += elapsed;
            long whole = elapsed * cores.limit(Runtime.getRuntime().availableProcessors());
            long usedBefore = usedNanos;
            usedNanos = usedNanos();
            load = new Load(
                    blend(load.spare, cores.takeNanos(elapsed), whole), blend(load.own, usedNanos - usedBefore, whole));
        }
        return load;
    }

    private static int blend(int before, long nanos, long whole) {
        return (before + Math.clamp(100 * nanos / whole, 0, 100)) / 2;
    }

    private static long usedNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .map(Duration::toNanos)
                .orElse(0L);
    }
}
