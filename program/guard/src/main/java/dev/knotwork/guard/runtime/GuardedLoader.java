package dev.knotwork.guard.runtime;

/** The class loader of a program. */
public interface GuardedLoader {
    /** The same object at every call. */
    StaticState staticState();
}
