package dev.knotwork.protocol;

import java.util.concurrent.Executor;

/**
 * All that an {@link Endpoint} sees of the world: a thread, a clock and a network. Sockets stand behind it in a node,
 * and the simulator in tests. Any thread may call {@link #execute}, which runs a task on the loop's thread.
 */
public interface Loop extends Executor {
    /** Nanoseconds since some moment in the past, never negative. */
    long now();

    /** That of the loop's process. Measuring begins at the first call. */
    default Pulse pulse() {
        return Pulse.SOUND;
    }

    /** Of the credentials with which it opens links now. */
    default Certified certified() {
        return Certified.UNKNOWN;
    }

    /** How long a message may lately have waited for this loop, because it was busy, paused or without a core. */
    default long lagNanos() {
        return 0;
    }

    /** The CPU time that the loop's process has used. Where nothing measures it, that is one whole core's. */
    default long cpuNanos() {
        return now();
    }

    /** Where the bulk on its links waits while it is behind. */
    default Lines lines() {
        return Lines.unlimited();
    }

    /** Starts to open a link. Send nothing on it before {@link Endpoint#opened}. */
    Link connect(Address address, Hello hello);
}
