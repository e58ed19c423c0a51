package dev.knotwork.json;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the threads that Knotwork starts for a stream's requests run the program's code one at a time. Its constructors,
 * parsers and comparisons run wherever a value is made or walked, and need not be safe for threads.
 */
public final class Turns {
    private static final ScopedValue<Turns> CURRENT = ScopedValue.newInstance();

    private final ReentrantLock lock = new ReentrantLock(true);

    /** Makes this thread one of those that take turns. */
    public void among(Runnable request) {
        ScopedValue.where(CURRENT, this).run(request);
    }

    public static void run(Runnable work) {
        var _ = take(() -> {
            work.run();
            return true;
        });
    }

    /** Does work that may run the program's code. A thread that the program has started itself needs no turn. */
    public static <T extends @Nullable Object> T take(Supplier<T> work) {
        if (!CURRENT.isBound()) {
            return work.get();
        }
        ReentrantLock lock = CURRENT.get().lock;
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
