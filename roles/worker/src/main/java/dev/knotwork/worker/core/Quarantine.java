package dev.knotwork.worker.core;

import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/** Where suspects run: the frames that may have killed a worker, or have run out of memory beside others. */
public interface Quarantine {
    /** Runs a frame in another process, and ends it with {@link Scheduler#finish}. The claim stays with this worker. */
    void run(Attempt frame);

    /** Whether every call of a function is a suspect, because others have lately killed a JVM. */
    default boolean distrusts(Callee callee) {
        return false;
    }

    /** Whether this worker is itself that process. It then runs suspects, and asks its hub for no other work. */
    default boolean isHere() {
        return false;
    }

    /** There: returns the outcome of a task that came by {@link Scheduler#adopt}. */
    default void answer(Answer answer) {}

    /** There: the failure of a call that is known to kill its process. */
    default byte @Nullable [] verdict(Key key) {
        return null;
    }

    /** Whether it has taken a granted call's frame, to start it in its lane later. */
    default boolean holdsBack(Attempt body) {
        return false;
    }
}
