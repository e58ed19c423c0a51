package dev.knotwork.guard.runtime;

/** What the barrier must ask of the code that copies a program's values, which this module cannot see. */
public interface ValueRules {
    /** Whether the field with this full name holds only what a getter works out from the rest of the object. */
    boolean isLazy(Object owner, String field);

    /** Whether it is a library's supplier that keeps its first value, or a library's cache. */
    boolean isMemo(Object object);

    /** The exception by which {@code main} learns of a refusal. */
    RuntimeException errorInMain(String message);
}
