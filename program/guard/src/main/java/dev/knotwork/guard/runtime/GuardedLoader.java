package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** The class loader of a program. */
public interface GuardedLoader {
    /** The modifiers of a method that was not compiled. */
    int ADDED = -1;

    /** The same object at every call. */
    StaticState staticState();

    /** Stands for the function that this thread works for, in {@link TaskOwners}. It must not lead to this loader. */
    default @Nullable Object taskOwner() {
        return null;
    }

    /** @param onlyOutline whether only the class's fields, annotations or supertypes are about to be read */
    default void checkReflection(Class<?> type, boolean onlyOutline) {}

    /** The patched JDK calls this. */
    static void beforeReflecting(Class<?> type, boolean onlyOutline) {
        if (type.getClassLoader() instanceof GuardedLoader loader) {
            loader.checkReflection(type, onlyOutline);
        }
    }

    /** A class file that the program has generated, with the write checks. */
    default byte[] withChecks(byte[] generated) {
        return generated;
    }

    /** @param found the class or method around this class, or the classes inside or below it */
    default void noteNeighbours(Class<?> type, @Nullable Object found) {}

    /** The patched JDK calls this. */
    static void foundNeighbours(@Nullable Object found, Class<?> type) {
        if (type.getClassLoader() instanceof GuardedLoader loader) {
            loader.noteNeighbours(type, found);
        }
    }

    /** Reflection is about to go from a generic type of one of its classes to the type that owns it. */
    default void noteOwnerAsked(Class<?> type) {}

    /** The patched JDK calls this. */
    static void beforeFindingOwner(Class<?> type) {
        if (type.getClassLoader() instanceof GuardedLoader loader) {
            loader.noteOwnerAsked(type);
        }
    }

    /** The modifiers that a method of one of its classes had before weaving, or {@link #ADDED}. */
    default int compiledModifiers(Method method) {
        return method.getModifiers();
    }
}
