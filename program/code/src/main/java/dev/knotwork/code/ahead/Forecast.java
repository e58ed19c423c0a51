package dev.knotwork.code.ahead;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What running ahead has been worth in one function, or in {@code main}. It rations the steps that find nothing. Threads
 * may race to update it, which costs a pass at most.
 */
public final class Forecast {
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private volatile long wasteFrom = System.nanoTime() - AheadLimits.WASTE_BURST.toNanos();
    private volatile long longestGap;
    private volatile int longestHeldRow;
    private volatile int fruitless;

    /** How many fruitless passes its fruitful ones have paid for. In a lattice they come in long runs, among those that matter. */
    private volatile int credit;

    /** A loop over results has turned out to decide later calls too, so passes follow every loop to its end. */
    volatile boolean needsWholeLoops;

    /** How many frames the last pass had to read. */
    int stackDepth;

    private int lastAlone;
    private int inARow;

    private final int wasteShare;

    public Forecast() {
        this(AheadLimits.WASTE_SHARE);
    }

    /** @param wasteShare fruitless steps may take one part in so many of the time, or any amount if it is 0 */
    public Forecast(int wasteShare) {
        this.wasteShare = wasteShare;
    }

    /**
     * How many steps a pass may now take between calls, or 0 if there is to be no pass.
     *
     * @param wasFruitful the thread's own last pass started a call
     */
    long mostGap(long now, boolean wasFruitful) {
        if (now - wasteFrom >= 0) {
            return AheadLimits.MOST_GAP_STEPS;
        }
        return fruitless >= AheadLimits.FRUITLESS_PASSES && !wasFruitful && credit == 0
                ? 0
                : Math.min(AheadLimits.MOST_GAP_STEPS - 1, AheadLimits.LEAST_GAP_STEPS + 2 * longestGap);
    }

    /** After more calls in a row than this that cannot be started, a pass is unlikely to find any. It goes on only if it has rations. */
    int usualHeldRow() {
        return AheadLimits.LEAST_HELD_ROW + 2 * longestHeldRow;
    }

    /** Whether a thread is to do without a pass. One that looks at every call would find the same calls again and again. */
    boolean isResting(int costlyPasses, long until) {
        return wasteShare > 0 && costlyPasses >= AheadLimits.COSTLY_PASSES && System.nanoTime() - until < 0;
    }

    void record(Pass pass, boolean startedAny, long began, long now) {
        long wasted = startedAny
                ? (pass.steps - pass.lastFoundStep) * AheadLimits.STEP_NANOS
                : pass.steps * AheadLimits.STEP_NANOS + AheadLimits.PASS_NANOS + pass.helperNanos;
        if (!startedAny && fruitless >= AheadLimits.FRUITLESS_PASSES && pass.steps > AheadLimits.LEAST_GAP_STEPS) {
            // It keeps wandering through code that makes no call, which in a cold JVM costs far more than its steps
            // say.
            wasted = Math.max(wasted, now - began);
        }
        long burst = AheadLimits.WASTE_BURST.toNanos();
        wasteFrom = Math.min(now + burst, Math.max(wasteFrom, now - burst) + wasted * wasteShare);
        longestGap = Math.max(longestGap, pass.longestGap);
        longestHeldRow = Math.max(longestHeldRow, pass.longestHeldRow);
        credit = Math.clamp(credit + (startedAny ? AheadLimits.CREDIT_FOR_FRUIT : -1), 0, AheadLimits.MOST_CREDIT);
        fruitless = startedAny ? 0 : fruitless + 1;
    }

    /** A thread waits for a call by itself. Returns how often it has since another of this function's threads did. */
    int callsInARow(int thread) {
        inARow = thread == lastAlone ? inARow + 1 : 1;
        lastAlone = thread;
        return inARow;
    }

    /** Whether the user has yet to hear this. */
    boolean isNews(String message) {
        return told.add(message);
    }
}
