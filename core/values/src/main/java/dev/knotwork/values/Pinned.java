package dev.knotwork.values;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a virtual thread on its carrier for a moment.
 *
 * <p>A virtual thread that meets a taken lock leaves its carrier, with any other lock in hand, and may become the next in
 * line. If its carrier or its scheduler then wants either lock, each waits for the other. So a lock that those need is
 * taken only while pinned, and nothing under it may wait for another virtual thread.
 *
 * <p>It needs {@code java.lang} to be open, as it is in every process that schedules threads. Elsewhere it pins nothing.
 */
public final class Pinned {
    private static final MethodHandle PIN = find("pin");
    private static final MethodHandle UNPIN = find("unpin");

    private Pinned() {}

    private static MethodHandle find(String name) {
        MethodType type = MethodType.methodType(void.class);
        try {
            Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
            Method open = Module.class.getDeclaredMethod("implAddOpens", String.class, Module.class);
            open.setAccessible(true);
            open.invoke(continuation.getModule(), continuation.getPackageName(), Pinned.class.getModule());
            return MethodHandles.lookup().findStatic(continuation, name, type);
        } catch (ReflectiveOperationException | InaccessibleObjectException _) {
            return MethodHandles.empty(type);
        }
    }

    /** Each call needs one of {@link #end}, in a {@code finally}. Neither does anything on a platform thread. */
    public static void begin() {
        try {
            PIN.invokeExact();
        } catch (Throwable e) {
            throw asError(e);
        }
    }

    public static void end() {
        try {
            UNPIN.invokeExact();
        } catch (Throwable e) {
            throw asError(e);
        }
    }

    private static Error asError(Throwable failure) {
        return failure instanceof Error error ? error : new AssertionError(failure);
    }

    public static void run(Runnable work) {
        begin();
        try {
            work.run();
        } finally {
            end();
        }
    }

    /** Stands for {@code synchronized (lock)}. */
    public static <T extends @Nullable Object> T get(Object lock, Supplier<T> work) {
        begin();
        try {
            synchronized (lock) {
                return work.get();
            }
        } finally {
            end();
        }
    }

    public static void run(Object lock, Runnable work) {
        var _ = get(lock, () -> {
            work.run();
            return lock;
        });
    }
}
