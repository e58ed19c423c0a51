package dev.knotwork;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parallel branches. These bodies are the single-machine meaning, which a cluster reproduces. */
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
}
