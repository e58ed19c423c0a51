package dev.knotwork.worker.core;

/**
 * Notices when parents park on this worker faster than its slots could finish them. A parked parent cannot move, so
 * the work that it does after its wait is this worker's for good. Stealing would come too late for that: it takes only
 * calls that have not begun, and beginning one may take microseconds.
 */
final class Surge {
    /** This many parents for each slot may park in a rush. */
    private static final int ALLOWED = 8;

    /** A cheaper call is not worth a trip to another worker. */
    private static final double LEAST_CALL_NANOS = 200_000;

    /** Keeps the level falling while no call ends, and their cost is unknown. */
    private static final double MOST_CALL_NANOS = 10_000_000;

    /** It ends this soon after the rush, or a crowd that parks behind one slow call would leave the worker idle. */
    private static final double LONGEST_NANOS = 1_000_000_000;

    private final int slots;

    /** How many parents have parked beyond twice the rate at which the slots can finish calls. */
    private double level;

    private int parked;
    private long at;
    private boolean dear;

    Surge(int slots) {
        this.slots = slots;
    }

    void update(int nowParked, double callNanos, long now) {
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
