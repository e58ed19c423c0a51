package dev.knotwork.web;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts one kind of question to the cluster for any number of viewers. The control leader polls every worker to answer,
 * so viewers share each answer for a moment, and nothing is asked while nobody looks.
 */
final class QueryCache<T> {
    /** Just under the page's own interval, so that a lone viewer never sees the same answer twice. */
    private static final Duration FRESH = Duration.ofMillis(900);

    /** Longer than the leader waits for a frozen worker, and shorter than Prometheus waits for a scrape. */
    private static final int PATIENCE_SECONDS = 5;

    private static final int MAX_SUBJECTS = 64;
    private static final String SILENT = "The cluster has not answered for " + PATIENCE_SECONDS + " seconds.";

    /** @param failure why there is no value */
    record Sight<T>(@Nullable T value, String failure) {}

    private final AsyncLoadingCache<String, Sight<T>> sights;

    /** A question can take longer to fail than a viewer waits, so the viewer is told why the last one did. */
    private volatile String lastFailure = SILENT;

    QueryCache(Function<String, T> question, Executor executor) {
        sights = Caffeine.newBuilder()
                .maximumSize(MAX_SUBJECTS)
                .expireAfterWrite(FRESH)
                .executor(executor)
                .buildAsync(subject -> {
                    try {
                        T value = question.apply(subject);
                        lastFailure = SILENT;
                        return new Sight<>(value, "");
                    } catch (KnotworkException e) {
                        lastFailure = String.valueOf(e.getMessage());
                        return new Sight<T>(null, lastFailure);
                    }
                });
    }

    Sight<T> look(String subject) {
        return sights.get(subject)
                .copy()
                .completeOnTimeout(new Sight<T>(null, lastFailure), PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
