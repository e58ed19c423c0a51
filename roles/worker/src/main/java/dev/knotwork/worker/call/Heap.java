package dev.knotwork.worker.call;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;

/**
 * How the heap is divided. The scheduler only guesses at what calls use, since a parked parent may hold anything, so
 * their budget shrinks whenever a collection leaves the heap nearly full.
 */
public final class Heap {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

    static final long RESULT_CACHE_BYTES = MAX_BYTES / 12;
    static final long CHUNK_CACHE_BYTES = MAX_BYTES / 12;

    /** One chain of calls may outgrow the budget, so on a small heap it is kept to about a quarter of that. */
    static final int MAX_DEPTH = (int) Math.min(50_000, MAX_BYTES / 12_000_000 * 1000);

    private static final long CALLS_BYTES = MAX_BYTES / 3;
    private static final long LEAST_CALLS_BYTES = 64 * 1024;
    private static final double NEARLY_FULL = 0.75;

    /** The pools of long-lived objects, which are those that take a usage threshold. */
    private final List<MemoryPoolMXBean> tenured = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    private long budget = CALLS_BYTES;
    private long usedByCalls;
    private long lastSurvivors;

    public static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    public long budget(long usedBytes) {
        usedByCalls = usedBytes;
        return budget;
    }

    /** Call it about ten times a second. */
    public void look() {
        budget = Math.min(CALLS_BYTES, budget + budget / 32);
        for (MemoryPoolMXBean pool : tenured) {
            MemoryUsage survivors = pool.getCollectionUsage();
            if (survivors.getUsed() != lastSurvivors && survivors.getUsed() > NEARLY_FULL * survivors.getMax()) {
                budget = Math.max(LEAST_CALLS_BYTES, Math.min(budget, usedByCalls) * 3 / 4);
            }
            lastSurvivors = survivors.getUsed();
        }
    }
}
