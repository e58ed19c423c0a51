package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the JVM says that a thread waits for and holds. Its management beans leave virtual threads out, so this asks
 * what a thread dump asks, which only a class inside {@code java.base} may.
 *
 * @param target the monitor that it is entering or waiting on, or what it is parked for
 * @param monitors those that it holds, whoever's code took them
 */
public record ThreadWait(
        Thread.State state, @Nullable Object target, List<Object> monitors, List<StackTraceElement> stack) {
    private static final class Snapshots {
        static final Method OF = method("of", Thread.class);
        static final Method STATE = method("threadState");
        static final Method STACK = method("stackTrace");
        static final Method BLOCKED_ON = method("blockedOn");
        static final Method WAITING_ON = method("waitingOn");
        static final Method OWNS_ANY = method("ownsMonitors");
        static final Method OWNED_AT = method("ownedMonitorsAt", int.class);

        private static Method method(String name, Class<?>... parameters) {
            try {
                Method method = Class.forName("jdk.internal.vm.ThreadSnapshot").getDeclaredMethod(name, parameters);
                method.setAccessible(true);
                return method;
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Knotwork needs JDK 25", e);
            }
        }
    }

    /**
     * Returns null if the thread has ended, or the JDK is not patched. Another virtual thread must be kept from its
     * carrier meanwhile, since the JVM reads its stack without stopping it.
     */
    public static @Nullable ThreadWait of(Thread thread) {
        return Vm.isPatched() ? Scope.<@Nullable ThreadWait>asRuntime(() -> read(thread)) : null;
    }

    private static @Nullable ThreadWait read(Thread thread) {
        try {
            Object snapshot = Snapshots.OF.invoke(null, thread);
            if (snapshot == null) {
                return null;
            }
            Thread.State state = (Thread.State) Snapshots.STATE.invoke(snapshot);
            StackTraceElement[] stack = (StackTraceElement[]) Snapshots.STACK.invoke(snapshot);
            List<Object> monitors = new ArrayList<>();
            if ((Boolean) Snapshots.OWNS_ANY.invoke(snapshot)) {
                for (int depth = 0; depth < stack.length; depth++) {
                    // One that the JIT has done away with is null, and no other thread can want it.
                    ((Stream<?>) Snapshots.OWNED_AT.invoke(snapshot, depth))
                            .filter(Objects::nonNull)
                            .forEach(monitors::add);
                }
            }
            Object target = switch (state) {
                case BLOCKED -> Snapshots.BLOCKED_ON.invoke(snapshot);
                case WAITING, TIMED_WAITING -> Snapshots.WAITING_ON.invoke(snapshot);
                default -> null;
            };
            return new ThreadWait(
                    state, target != null ? target : LockSupport.getBlocker(thread), monitors, List.of(stack));
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error exhausted) {
                throw exhausted;
            }
            throw new IllegalStateException(e);
        }
    }

    /** The thread that has the lock for which it is parked, if that is a lock with one owner. */
    public @Nullable Thread owner() {
        return state != Thread.State.BLOCKED && target instanceof AbstractOwnableSynchronizer lock
                ? (Thread) Vm.getReference(
                        lock, Vm.objectFieldOffset(AbstractOwnableSynchronizer.class, "exclusiveOwnerThread"))
                : null;
    }
}
