package dev.knotwork.worker.slot;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that waiting strands hold in their local variables, and how many more such strands may begin.
 *
 * <p>The JVM cannot say what one thread holds, so there are two bounds on it, and either one admits. A strand holds no
 * more than it has allocated, which its slot counts at each wait. That is cheap and never late, but it counts garbage.
 * All strands together hold no more than the heap has in use. That sheds its garbage at each collection, and a run
 * that is held up asks for one.
 */
public final class HeldMemory {
    /** Less is left to the scheduler's flat guess for each call, so that most calls never write here. */
    static final long LEAST_BYTES = 64 * 1024;

    /** How much of the heap may be in use. All of that must fit in the old generation, which is two thirds. */
    private static final double USED_SHARE = 0.35;

    /** The children of holders get this much more of either bound, since only they can let the holders end. */
    private static final double NESTED_FACTOR = 1.75;

    private final AtomicLong bytes = new AtomicLong();
    private final LongSupplier allowance;

    /** @param allowance how much waiting strands may have allocated, however full the heap is. Any thread may ask. */
    public HeldMemory(LongSupplier allowance) {
        this.allowance = allowance;
    }

    void add(long change) {
        bytes.addAndGet(change);
    }

    static long usedBytes() {
        Runtime runtime = Runtime.getRuntime();
        return Math.max(0, runtime.totalMemory() - runtime.freeMemory());
    }

    /** Whether more of the heap is in use than waiting work may take, garbage included. */
    public static boolean isHeapShort() {
        return usedBytes() > USED_SHARE * Runtime.getRuntime().maxMemory();
    }

    boolean isShort() {
        return admissible(LEAST_BYTES, false) == 0;
    }

    /** How many more strands may begin that will hold so much each. */
    int admissible(long bytesEach, boolean nested) {
        double factor = nested ? NESTED_FACTOR : 1;
        long each = Math.max(1, bytesEach);
        long count = ((long) (factor * allowance.getAsLong()) - bytes.get()) / each;
        if (count <= 0) {
            long most = (long) (factor * USED_SHARE * Runtime.getRuntime().maxMemory());
            // It rounds up, so that an estimate that was mostly garbage gets a chance to be corrected.
            count = Math.ceilDiv(most - usedBytes(), each);
        }
        return Math.clamp(count, 0, Integer.MAX_VALUE / 2);
    }
}
