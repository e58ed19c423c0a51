package dev.knotwork.worker.slot;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;

/** Reads the JVM's pools for {@link WorkingMemory}. */
final class HeapGauge {
    private static final double FULL = 0.95;

    private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .toList();

    /** The pool of long-lived objects is the last, and takes a usage threshold. */
    private final MemoryPoolMXBean old = pools.stream()
            .filter(MemoryPoolMXBean::isUsageThresholdSupported)
            .toList()
            .getLast();

    private final long oldLimit = old.getUsage().getMax() > 0
            ? old.getUsage().getMax()
            : Runtime.getRuntime().maxMemory();
    private long lastLeft;

    /** All but what has been allocated since the last collection. */
    long survivors() {
        return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    /** The most that can outlast collections. */
    long oldLimit() {
        return oldLimit;
    }

    /** Whether a full collection has left the old generation full, since this was last asked. Only one thread may. */
    boolean hasOverflowed() {
        MemoryUsage left = old.getCollectionUsage();
        boolean isNews = left.getUsed() != lastLeft;
        lastLeft = left.getUsed();
        return isNews && lastLeft >= FULL * oldLimit;
    }
}
