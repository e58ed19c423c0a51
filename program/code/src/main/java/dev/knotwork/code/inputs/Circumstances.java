package dev.knotwork.code.inputs;

/**
 * What another caller must have in common with the one for whom {@code contain} has kept a harm. A call that has crashed leaves
 * no word of what it has read, so everything counts. Each includes those before it.
 */
public enum Circumstances {
    /** No harm has had a part. */
    NONE,
    /** All settings, resources and libraries, the run's call limit and the workers' heap. */
    SURROUNDINGS,
    /** The same, and it was that limit which a call met. */
    CALL_LIMIT;

    public Circumstances and(Circumstances other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
