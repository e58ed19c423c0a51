package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/**
 * What only a class inside {@code java.base} can do. The bodies here serve a plain JDK, and {@code jdk.VmPatch} replaces
 * them. Those that throw are named after the methods of the JDK's {@code Unsafe} that they then call.
 */
@SuppressWarnings("DoNotCallSuggester")
final class Vm {
    /** In a class of its own, as this one is used before a thread-local can be made. */
    private static final class Plain {
        static final ThreadLocal<@Nullable Scope> SCOPE = new ThreadLocal<>();
    }

    private Vm() {}

    static boolean isPatched() {
        return false;
    }

    static @Nullable Scope scope() {
        Scope scope = Plain.SCOPE.get();
        if (scope == null) {
            Plain.SCOPE.remove();
        }
        return scope;
    }

    static void setScope(@Nullable Scope scope) {
        Plain.SCOPE.set(scope);
    }

    static @Nullable Object taskOwner() {
        return null;
    }

    static @Nullable Object taskOwnerOf(Thread thread) {
        return null;
    }

    static void setTaskOwner(Thread thread, @Nullable Object owner) {}

    static @Nullable MethodTable methodTable() {
        return null;
    }

    static void setMethodTable(@Nullable MethodTable table) {}

    static int getInt(Object base, long offset) {
        throw new UnsupportedOperationException();
    }

    static long getLong(Object base, long offset) {
        throw new UnsupportedOperationException();
    }

    static byte getByte(Object base, long offset) {
        throw new UnsupportedOperationException();
    }

    static boolean compareAndSetInt(Object base, long offset, int expected, int value) {
        throw new UnsupportedOperationException();
    }

    static @Nullable Object getReference(Object base, long offset) {
        throw new UnsupportedOperationException();
    }

    /** It serves static fields too, whose base is their class. */
    static long objectFieldOffset(Class<?> type, String field) {
        throw new UnsupportedOperationException();
    }

    static boolean shouldBeInitialized(Class<?> type) {
        throw new UnsupportedOperationException();
    }
}
