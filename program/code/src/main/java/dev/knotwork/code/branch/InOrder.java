package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code map} and {@code fork} as the code that defines them. Looking ahead interprets these frames as it does the
 * program's, so the calls that it can foresee are still parallel.
 */
public final class InOrder {
    private InOrder() {}

    /** Adds the results of the remaining items. */
    static List<@Nullable Object> map(
            Runner runner, Iterator<?> items, Function<@Nullable Object, ?> lambda, List<@Nullable Object> results) {
        while (items.hasNext()) {
            results.add(runner.complete(lambda.apply(items.next())));
        }
        return results;
    }

    /** Runs the lambda now, but does not wait for a call that it ends with. */
    static Fork<?> fork(Branching branching, Supplier<?> lambda) {
        try {
            return branching.send(lambda.get());
        } catch (RuntimeException | Error thrown) {
            return () -> {
                throw thrown;
            };
        }
    }
}
