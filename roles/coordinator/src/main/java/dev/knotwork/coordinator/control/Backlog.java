package dev.knotwork.coordinator.control;

/** The accepted calls of a run, or of the cluster, that have not finished, and how fast they have been finishing. */
final class Backlog {
    /** The rate forgets the past with this time constant. */
    private static final double MEMORY_NANOS = 1e9;

    private long calls;
    private long bytes;
    private double recent;
    private long recentAt;

    long calls() {
        return calls;
    }

    /** The memory that its jobs take. */
    long bytes() {
        return bytes;
    }

    void add(long calls, long bytes) {
        this.calls += calls;
        this.bytes += bytes;
    }

    void finishOne(long now) {
        calls--;
        recent = callsPerSecond(now) + 1e9 / MEMORY_NANOS;
        recentAt = now;
    }

    double callsPerSecond(long now) {
        return now == recentAt ? recent : recent * Math.exp((recentAt - now) / MEMORY_NANOS);
    }
}
