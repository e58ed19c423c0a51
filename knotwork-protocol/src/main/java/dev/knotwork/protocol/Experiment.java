package dev.knotwork.protocol;

/** The other sides of two trade-offs, chosen by system properties on every node. */
public final class Experiment {
    /** Every nested call is sent to the worker that its arguments hash to. All workers must be on one hub. */
    public static final boolean OWNER = Boolean.getBoolean("knotwork.owner");

    /** If not negative, every message from a worker waits this long, whether the worker is busy or not. */
    public static final long FIXED_PATIENCE_NANOS = 1000 * Long.getLong("knotwork.fixedMicros", -1);

    private Experiment() {}
}
