package dev.knotwork.guard.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import org.jspecify.annotations.Nullable;

/**
 * The permits that functions hold of shared semaphores. One that is given back leaves no trace, as with a lock. One that
 * is kept, or given without having been taken, is a change to shared state.
 */
public final class Permits {
    private static final String WHY =
            " a permit of a shared Semaphore. Calls run in any order and on many machines, so a function must"
                    + " release exactly the permits that it has acquired.";

    private static final Map<Scope, Map<AbstractQueuedSynchronizer, Integer>> HELD = new ConcurrentHashMap<>();

    private Permits() {}

    /** Whether this thread's permits are counted. For any other thread, taking one is a write like any other. */
    static boolean areCounted() {
        return function() != null;
    }

    private static @Nullable Scope function() {
        Scope scope = Scope.current();
        return scope != null && scope.kind() == Scope.Kind.FUNCTION ? scope : null;
    }

    /** @param left negative if there were too few to take */
    public static void took(int left, AbstractQueuedSynchronizer semaphore, int permits) {
        if (left >= 0) {
            count(semaphore, permits);
        }
    }

    public static void giving(AbstractQueuedSynchronizer semaphore, int permits) {
        count(semaphore, -permits);
    }

    private static void count(AbstractQueuedSynchronizer semaphore, int change) {
        Scope scope = Marks.state(semaphore) == 0 ? null : function();
        if (scope != null) {
            Map<AbstractQueuedSynchronizer, Integer> held = HELD.computeIfAbsent(scope, _ -> new HashMap<>());
            int now = held.getOrDefault(semaphore, 0) + change;
            if (now < 0) {
                throw Scope.refuse(scope.label() + " adds" + WHY);
            }
            held.put(semaphore, now);
        }
    }

    /** The current scope's function has ended. If it still holds permits, they are given back and it is refused. */
    public static void settle(Scope scope) {
        Map<AbstractQueuedSynchronizer, Integer> held = HELD.isEmpty() ? null : HELD.remove(scope);
        if (held != null && held.values().stream().anyMatch(permits -> permits > 0)) {
            var _ = Scope.refuse(scope.label() + " keeps" + WHY);
            Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
            try {
                held.forEach(AbstractQueuedSynchronizer::releaseShared);
            } finally {
                runtime.exit();
            }
        }
    }
}
