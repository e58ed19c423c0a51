package dev.knotwork;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parallel branches, and contained failures. These bodies are the single-machine meaning, which a cluster reproduces. */
public final class Knotwork {
    private Knotwork() {}

    /**
     * Applies the function to every item, in parallel on a cluster. If several items throw, the first in order is
     * thrown, as a loop would.
     *
     * @return a new mutable list of the results, in the order of the items
     */
    public static <T extends @Nullable Object, R extends @Nullable Object> List<R> map(
            Collection<? extends T> items, Function<? super T, ? extends R> function) {
        List<R> results = new ArrayList<>(items.size());
        for (T item : items) {
            results.add(function.apply(item));
        }
        return results;
    }

    /**
     * Starts one branch, in parallel on a cluster. What it throws comes out of {@link Fork#join}, except that in {@code
     * main} a {@link KnotworkException} that cuts the branch short comes out of this method.
     */
    public static <T extends @Nullable Object> Fork<T> fork(Supplier<? extends T> branch) {
        try {
            T result = branch.get();
            return () -> result;
        } catch (RuntimeException | Error thrown) {
            return () -> {
                throw thrown;
            };
        }
    }

    /**
     * Runs work that may go wrong, and returns its value or the reason why it has none: an exception, a failed assertion,
     * a stack overflow or a full heap, and on a cluster also a crash or the run's call limit. A {@link KnotworkException}
     * is never contained. On a cluster the lambda is a function, so what it captures must be values.
     */
    public static <T extends @Nullable Object> Contained<T> contain(Supplier<? extends T> work) {
        return PlainContainment.run(work);
    }

    /**
     * The same, and it also fails once the lambda, or a function beneath it, has used so much CPU time. With plain {@code
     * java} the lambda has a thread of its own and their times add up. That thread is interrupted, and left to run on.
     *
     * @throws IllegalArgumentException unless the limit is positive
     */
    public static <T extends @Nullable Object> Contained<T> contain(Supplier<? extends T> work, Duration limit) {
        return PlainContainment.run(work, limit);
    }
}
