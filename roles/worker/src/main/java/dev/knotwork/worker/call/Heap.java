package dev.knotwork.worker.call;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.protocol.FullCollections;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;

/**
 * How the heap is divided. What calls use is only estimated, so
 * their budget shrinks whenever a collection leaves the heap nearly full.
 */
public final class Heap {
    public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

    static final long RESULT_CACHE_BYTES = MAX_BYTES / 12;
    static final long CHUNK_CACHE_BYTES = MAX_BYTES / 12;

    /** For large chunks, outside the heap: a quarter of its size beyond 2 GB, if the machine has three times that left. */
    static final long BULK_CACHE_BYTES = Math.min(
            (MAX_BYTES - (2L << 30)) / 4,
            (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() - MAX_BYTES) / 3);

    /** For the static fields of programs that no open run uses, and as much again for their classes. */
    static final long IDLE_PROGRAM_BYTES = MAX_BYTES / 6;

    /** One chain of calls may outgrow the budget, and a level that waits in a {@code map} takes up to 8 KB. */
    static final int MAX_DEPTH = (int) Math.min(50_000, MAX_BYTES / 12_000_000 * 1000);

    private static final int NEAR_MAX_DEPTH = MAX_DEPTH / 10 * 9;

    private static final long CALLS_BYTES = MAX_BYTES / 3;

    /** The part of that which forks may take before their threads wait. */
    static final long FORK_BYTES = CALLS_BYTES / 4;

    private static final long LEAST_CALLS_BYTES = 64 * 1024;
    private static final double SPARE_SHARE = 0.4;
    private static final double NEARLY_FULL = 0.75;
    private static final double FULL = 0.98;

    /** The pools of long-lived objects, which are those that take a usage threshold. */
    private final List<MemoryPoolMXBean> tenured = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    private volatile long budget = CALLS_BYTES;
    private long usedByCalls;
    private long lastSurvivors;

    public static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** How full the whole heap is, from 0 to 1. Neither this nor the next allocates. */
    public static double usedShare() {
        return (double) used() / MAX_BYTES;
    }

    /** Whether a call whose needs are unknown may begin beyond the slots. */
    public static boolean hasRoomForAnotherCall() {
        if (usedShare() >= SPARE_SHARE) {
            FullCollections.request(FullCollections.Reason.HELD_UP_RUN);
        }
        return usedShare() < SPARE_SHARE;
    }

    public long budget(long usedBytes) {
        usedByCalls = usedBytes;
        return budget;
    }

    /** The part of the budget that waiting strands may have allocated. Any thread may ask. */
    public long allowance() {
        return budget / 4 * 3;
    }

    /** How full the old generation is, from 0 to 1. */
    public double oldShare() {
        MemoryUsage old = tenured.getFirst().getUsage();
        return (double) old.getUsed() / old.getMax();
    }

    /**
     * Whether the last full collection left the old generation full, and so many bytes are most of the heap. A chain that
     * has come near the depth limit may go on, since the young generation holds the rest of it.
     */
    public boolean isFilledBy(long bytes, int depth) {
        if (bytes < MAX_BYTES / 2 || depth >= NEAR_MAX_DEPTH) {
            return false;
        }
        MemoryUsage survivors = tenured.getFirst().getCollectionUsage();
        return survivors.getUsed() >= FULL * survivors.getMax();
    }

    /** Call it about ten times a second. */
    public void look() {
        long next = Math.min(CALLS_BYTES, budget + budget / 32);
        for (MemoryPoolMXBean pool : tenured) {
            MemoryUsage survivors = pool.getCollectionUsage();
            if (survivors.getUsed() != lastSurvivors && survivors.getUsed() > NEARLY_FULL * survivors.getMax()) {
                next = Math.max(LEAST_CALLS_BYTES, Math.min(next, usedByCalls) * 3 / 4);
            }
            lastSurvivors = survivors.getUsed();
        }
        budget = next;
    }
}
