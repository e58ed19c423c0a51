package dev.knotwork.code.statics;

/** How much of a caller's static state must be compared, which depends on what else is known about it. */
enum Scrutiny {
    /**
     * The barrier sees every write, so only initializers can have made a difference. They had the environment that a
     * worker's get, so the insides of large libraries' objects are left out.
     */
    WATCHED,
    /** The same, but {@code main} has changed a property or a default, which any initializer may have read before. */
    RECONFIGURED,
    /** The caller is a client, whose JVM has no barrier. */
    UNWATCHED
}
