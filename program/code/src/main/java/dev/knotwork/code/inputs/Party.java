package dev.knotwork.code.inputs;

/** Who uses the outside. */
public enum Party {
    /** A logger, for itself. What it reads ends up in the log, and in no result. */
    LOGGER,
    /** A class in the program's {@code META-INF/knotwork/caches}, of which the same is promised. */
    LISTED,
    /** A function that accepts its first answer, on its own thread. */
    DOOR,
    /** Any other function, or a client's lambda. */
    FUNCTION,
    /** A class initializer, whoever has set it off. */
    INITIALIZER,
    /** A thread that a function has given work. */
    THREAD
}
