package dev.knotwork.worker.slot;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** A few counters that slots add to without contention, since each slot has its own on a cache line of its own. */
final class SlotCounters {
    private static final int STRIDE = 16;

    private final AtomicLongArray counters;

    /** Most reserves never run anything, so a total stops short of their counters. */
    private final AtomicInteger end = new AtomicInteger();

    SlotCounters(int slots) {
        counters = new AtomicLongArray((slots + 1) * STRIDE);
    }

    /** Only the slot itself, or the strand that it carries, may call this. Returns the slot's new count. */
    long add(int slot, int counter, long amount) {
        int at = (slot + 1) * STRIDE + counter;
        if (at >= end.getPlain()) {
            end.accumulateAndGet((slot + 2) * STRIDE, Math::max);
        }
        long count = counters.getPlain(at) + amount;
        counters.setRelease(at, count);
        return count;
    }

    long total(int counter) {
        long sum = 0;
        for (int at = STRIDE + counter, last = end.get(); at < last; at += STRIDE) {
            sum += counters.getAcquire(at);
        }
        return sum;
    }
}
