package dev.knotwork.coordinator;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.store.ResultStore;
import java.lang.management.ManagementFactory;

/** One store's share of its machine's memory. See {@link ResultStore#open}. */
record StoreMemory(long recentBytes, long filterBytes, long mappedBytes) {
    /** Multiples of this, modulo 1, lie far apart however many there are. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    /**
     * Keys spread evenly, so stores with tables of one size would all spill and merge at the same moments, on every machine.
     * Each therefore gives up a different part of its budget for recent results, of less than a quarter.
     *
     * @param stores how many the machine may have
     * @param place a number that no other store in the cluster has
     */
    static StoreMemory of(long heapBytes, int stores, int place) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long recentBytes = Math.clamp(heapBytes / 16, 32L << 20, 256L << 20);
        long filterMib = Long.getLong("knotwork.filterMiB", Math.min(heapBytes, machineBytes / 4) >> 20);
        return new StoreMemory(
                recentBytes - (long) (place * GOLDEN_RATIO % 1 * (double) recentBytes / 4),
                (filterMib << 20) / stores,
                machineBytes / 2 / stores);
    }
}
