package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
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

    /** Says before each item whether it is still to run in order. Looking ahead takes it that all are. */
    interface Stretch {
        boolean goesOn();
    }

    /** Adds the results of a stretch of the remaining items. */
    static List<@Nullable Object> map(
            Runner runner,
            Iterator<?> items,
            Function<@Nullable Object, ?> lambda,
            List<@Nullable Object> results,
            Stretch stretch) {
        while (items.hasNext() && stretch.goesOn()) {
            results.add(runner.complete(lambda.apply(items.next())));
        }
        return results;
    }

    /**
     * Runs the lambda now, but does not wait for a call that it ends with. A refusal that cuts the lambda short may have
     * kept it from a change. That fails a function anyway, and {@code main} gets it now, since it may never join.
     */
    static Fork<?> fork(Branching branching, @Nullable LambdaSite site, Supplier<?> lambda) {
        boolean hasEnded = false;
        try {
            Object result = lambda.get();
            hasEnded = true;
            return branching.send(site, result);
        } catch (RuntimeException | Error thrown) {
            if (thrown instanceof KnotworkException && !hasEnded && !branching.runner.canStartOver()) {
                throw thrown;
            }
            if (!hasEnded && branching.runner.isFaultOfCall(thrown)) {
                UnjoinedForks.add(thrown);
            }
            return () -> {
                UnjoinedForks.joined(thrown);
                throw thrown;
            };
        }
    }
}
