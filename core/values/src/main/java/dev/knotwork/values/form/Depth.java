package dev.knotwork.values.form;

import dev.knotwork.values.Parking;
import dev.knotwork.values.content.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the walks be plain recursion: one that goes deep starts again on a thread with a stack to match. */
public final class Depth {
    static final int LIMIT = 250_000;

    private static final int ON_ANY_STACK = 100;
    private static final long STACK_BYTES = 512L << 20;
    private static final ScopedValue<Boolean> SHALLOW = ScopedValue.newInstance();

    /** An {@code Error}, so that nothing on the way up takes it for a fault of the value. */
    private static final class Restart extends Error {
        private static final long serialVersionUID = 1;

        Restart() {
            super(null, null, false, false);
        }
    }

    private static final class DeepThread extends Thread {
        DeepThread(Runnable task) {
            super(null, task, "knotwork-deep-value", STACK_BYTES);
            setDaemon(true);
        }
    }

    private Depth() {}

    static void check(int depth) {
        if (depth > ON_ANY_STACK) {
            if (SHALLOW.isBound()) {
                throw new Refusal("it is nested more than " + ON_ANY_STACK + " deep");
            }
            if (!(Thread.currentThread() instanceof DeepThread)) {
                throw new Restart();
            }
            if (depth > LIMIT) {
                throw tooDeep();
            }
        }
    }

    /** Has the walks within refuse what is deep, alike on every thread. */
    static <T extends @Nullable Object> T shallow(Supplier<T> walks) {
        return ScopedValue.where(SHALLOW, true).call(walks::get);
    }

    /** Runs a walk, which must be safe to start twice. */
    public static <T extends @Nullable Object> T walk(Supplier<T> walk) {
        try {
            return ViewTies.settle(walk);
        } catch (Restart _) {
            return walkDeep(walk);
        }
    }

    private static <T extends @Nullable Object> T walkDeep(Supplier<T> walk) {
        try {
            return Parking.join(
                    CompletableFuture.supplyAsync(() -> ViewTies.settle(walk), task -> new DeepThread(task).start()));
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case StackOverflowError _ -> tooDeep();
                case RuntimeException cause -> cause;
                case Error cause -> throw cause;
                case null, default -> e;
            };
        }
    }

    private static Refusal tooDeep() {
        return new Refusal("it is nested more than " + LIMIT + " deep, or contains itself. Use a list");
    }
}
