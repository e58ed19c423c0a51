package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/** Where suspect calls run: those whose holder died, or ran out of memory. */
public interface Quarantine {
    /** Whether this worker is itself the place. It then runs suspects, and asks its hub for no other work. */
    boolean isHere();

    /** Lends a suspect call to another process. */
    void send(long run, Task task);

    /** The failure of a call that is known to kill its process. */
    byte @Nullable [] verdict(Key key);
}
