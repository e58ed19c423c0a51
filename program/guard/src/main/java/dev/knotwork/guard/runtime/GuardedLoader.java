package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;

/** The class loader of a program. */
public interface GuardedLoader {
    /** The modifiers of a method that was not compiled. */
    int ADDED = -1;

    /** The same object at every call. */
    StaticState staticState();

    /** The modifiers that a method of one of its classes had before weaving, or {@link #ADDED}. */
    default int compiledModifiers(Method method) {
        return method.getModifiers();
    }
}
