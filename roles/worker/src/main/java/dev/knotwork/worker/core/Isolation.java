package dev.knotwork.worker.core;

/** Runs attempts that may crash their JVM in another process. Their claims stay with this worker. */
public interface Isolation {
    /** Runs an attempt there, and ends it with {@link Scheduler#finish}. Only the scheduler's thread may call it. */
    void run(Attempt attempt);

    /** Plain Java would be in this attempt. If it is running there, it must not wait for memory. */
    default void urge(Attempt attempt) {}

    /** Whether every call of a function must go there, because others have lately crashed a JVM. Any thread may ask. */
    default boolean covers(Callee callee) {
        return false;
    }
}
