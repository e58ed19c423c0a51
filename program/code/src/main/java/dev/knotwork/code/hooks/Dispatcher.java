package dev.knotwork.code.hooks;

import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a woven program's calls go: to a worker's runtime, or from {@code main} to a cluster. */
public interface Dispatcher {
    /** Makes the dispatcher's own state for a routine. Called once for each. */
    Object attach(Routine routine);

    /** Stands for a call of a {@code @Knot} method. */
    @Nullable
    Object call(Routine function, @Nullable Object[] arguments) throws Throwable;

    /**
     * Stands for {@code Knotwork.map}.
     *
     * @param deferring whether the function may return a {@link TailCall} in place of an item's result
     */
    List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function, boolean deferring);

    /** Stands for {@code Knotwork.fork}; {@code deferring} is as in {@link #map}. */
    Fork<?> fork(Supplier<?> branch, boolean deferring);

    /** This thread enters (+1) or leaves (-1) a class initializer of the program. */
    void initializing(int change);

    /** This thread takes (+1) or gives up (-1) a lock in the program's code. */
    void locking(int change);

    /** This thread has met a failure of circumstance that no call threw, and the program may catch it. */
    default void mishap(Throwable failure) {}

    /** Runs a wait of this thread for other items of its {@code map}. */
    default void waiting(Runnable wait) {
        wait.run();
    }

    /** Stands for {@code System.exit}, {@code Runtime.exit} and {@code Runtime.halt}. It does not return. */
    void exit(int status, boolean halt);

    /** A {@code map} whose items, with their calls, go one after another on the calling thread. */
    default List<@Nullable Object> mapHere(Collection<?> items, Function<@Nullable Object, ?> function) {
        return Knotwork.<@Nullable Object, @Nullable Object>map(items, item -> complete(function.apply(item)));
    }

    /** A {@code fork} that runs to its end on the calling thread. */
    default Fork<?> forkHere(Supplier<?> branch) {
        return Knotwork.<@Nullable Object>fork(() -> complete(branch.get()));
    }

    /** Encodes the arguments of the call that a lambda left to be made, if it did, so that no later change shows. */
    default @Nullable Object settle(@Nullable Object result) {
        if (!(result instanceof TailCall call)) {
            return result;
        }
        try {
            return new TailCall(
                    call.function(), new Object[] {call.function().signature().pass(call.arguments())});
        } catch (RuntimeException | Error failure) {
            mishap(failure);
            throw failure;
        }
    }

    /** Makes the call that a lambda left to be made, if it did. What that throws comes out as it is. */
    @SuppressWarnings("unchecked")
    default <T extends Throwable> @Nullable Object complete(@Nullable Object result) throws T {
        try {
            return result instanceof TailCall call ? call(call.function(), call.arguments()) : result;
        } catch (Throwable thrown) {
            throw (T) thrown;
        }
    }
}
