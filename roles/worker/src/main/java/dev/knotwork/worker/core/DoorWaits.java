package dev.knotwork.worker.core;

/**
 * How many of one run's threads wait for permits here. They hold no slots, so the worker would take every call that there is, and
 * the control leader would take those for work under way, and accept ever more.
 */
final class DoorWaits {
    /** For each slot. */
    private static final int MOST = 32;

    /** For so long after the line was full, it is only topped up. */
    private static final long MEMORY_NANOS = 5_000_000_000L;

    private final int most;
    private int waiting;
    private long fullUntil = Long.MIN_VALUE;

    DoorWaits(int slots) {
        most = MOST * slots;
    }

    void count(int change) {
        waiting += change;
    }

    /** How many more tasks the run may have here. */
    int room(long now) {
        fullUntil = waiting >= most ? now + MEMORY_NANOS : fullUntil;
        return waiting > 0 && now < fullUntil ? most - waiting : Integer.MAX_VALUE;
    }
}
