package dev.knotwork.worker.core;

/**
 * Notices when parents park on this worker faster than its slots could finish them. A parked parent cannot move, so
 * the work that it does after its wait is this worker's for good. Stealing would come too late for that: it takes only
 * calls that have not begun, and beginning one may take microseconds.
 */
final class ParkedParentDetector {
    /** This many parents for each slot may park in a rush. */
    private static final int ALLOWED = 4;

    /** A cheaper call is not worth a trip to another worker. */
    private static final double LEAST_CALL_NANOS = 200_000;

    /** Keeps the level falling while no call ends, and their cost is unknown. */
    private static final double MOST_CALL_NANOS = 10_000_000;

    /** It ends this soon after the rush, or a crowd that parks behind one slow call would leave the worker idle. */
    private static final double LONGEST_NANOS = 1_000_000_000;

    private final int slots;

    /** How many parents have parked beyond twice the rate at which the slots can finish calls. */
    private double level;

    /** How many parents have ended since few were parked. Until many have, they are taken to be dear. */
    private long parentsEnded;

    private int parked;
    private long at;
    private boolean dear;

    ParkedParentDetector(int slots) {
        this.slots = slots;
    }

    void parentEnded() {
        parentsEnded++;
    }

    /** @param meanNanos the work for each call that has ended, which may be only the parents' quick children */
    void update(int nowParked, double meanNanos, long now) {
        if (nowParked <= slots) {
            parentsEnded = 0;
        }
        double callNanos = Math.max(meanNanos, MOST_CALL_NANOS / (1 + parentsEnded));
        double absorbedInANano = 2.0 * slots / Math.clamp(callNanos, 1, MOST_CALL_NANOS);
        level += (nowParked - parked) - absorbedInANano * (now - at);
        level = Math.clamp(level, 0, ALLOWED * slots + absorbedInANano * LONGEST_NANOS);
        parked = nowParked;
        at = now;
        dear = callNanos >= LEAST_CALL_NANOS;
    }

    /** @param expected how many more may park at once before it means anything */
    boolean isHigh(int expected) {
        return dear && level > ALLOWED * slots + expected;
    }
}
