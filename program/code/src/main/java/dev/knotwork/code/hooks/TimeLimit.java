package dev.knotwork.code.hooks;

import dev.knotwork.guard.runtime.Scope;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A scope in which the program's code is run for Knotwork's own ends, and is stopped at a {@link StopCheck} if it lasts. */
public final class TimeLimit extends Scope {
    private final CompletableFuture<Boolean> isPast = new CompletableFuture<>();

    private TimeLimit() {
        super(Kind.RUNTIME, "");
    }

    public static TimeLimit begin(Duration most) {
        TimeLimit limit = new TimeLimit();
        var _ = limit.isPast
                .completeOnTimeout(true, most.toNanos(), TimeUnit.NANOSECONDS)
                .thenAccept(past -> {
                    if (past) {
                        StopCheck.needed(1);
                    }
                });
        limit.enter();
        return limit;
    }

    /** It belongs in a {@code finally}. */
    public void end() {
        exit();
        if (!isPast.complete(false)) {
            StopCheck.needed(-1);
        }
    }

    static void stopIfPast() {
        if (current() instanceof TimeLimit limit && limit.isPast.isDone()) {
            throw new CancellationException();
        }
    }
}
