package dev.knotwork.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/** Remembers which top-level call threw each exception, for as long as the exception lives. */
public final class FailedCalls {
    /** A chain of causes may be a circle. */
    private static final int MOST_CAUSES = 100;

    private static final Cache<Throwable, TopLevelCall> CALLS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private FailedCalls() {}

    static Throwable note(Throwable thrown, TopLevelCall call) {
        CALLS.put(thrown, call);
        return thrown;
    }

    /** The call that threw this exception or its nearest cause, if any did. */
    public static @Nullable TopLevelCall behind(Throwable thrown) {
        Throwable next = thrown;
        for (int depth = 0; next != null && depth < MOST_CAUSES; depth++, next = next.getCause()) {
            TopLevelCall call = CALLS.getIfPresent(next);
            if (call != null) {
                return call;
            }
        }
        return null;
    }
}
