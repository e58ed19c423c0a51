package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FuturesTest {
    private final KnotworkException ended = new KnotworkException("ended");

    private final Futures futures = new Futures();
    private final Signature signature;

    FuturesTest() throws NoSuchMethodException {
        signature = Signature.of(new Values(getClass().getClassLoader(), null), System.class.getMethod("nanoTime"));
    }

    private TopLevelCall call() {
        return new TopLevelCall(new Key(1, 2), "routine", signature, new Object[0]);
    }

    @Test
    void aCallbackWaitsForEveryCallButItsOwn() {
        TopLevelCall own = call();
        TopLevelCall other = call();
        CompletableFuture<?> later = futures.of(other);
        CompletableFuture<Boolean> waited = futures.of(own).handle((_, _) -> {
            awaitAll(() -> other.fail(ended));
            return later.isDone();
        });

        own.fail(ended);

        assertThat(waited.join()).isTrue();
    }

    @Test
    void aChainOfCallsIsWaitedForToItsEnd() {
        List<TopLevelCall> burst = Stream.generate(this::call).limit(30_000).toList();
        burst.forEach(call -> {
            var _ = futures.of(call);
        });
        burst.forEach(call -> call.fail(ended));
        awaitAll(() -> {});
        AtomicInteger left = new AtomicInteger(100_000);

        chain(left);
        awaitAll(() -> {});

        assertThat(left).hasValue(0);
    }

    private void chain(AtomicInteger left) {
        TopLevelCall call = call();
        var _ = futures.of(call).whenComplete((_, _) -> {
            if (left.decrementAndGet() > 0) {
                chain(left);
            }
        });
        call.fail(ended);
    }

    /** Runs the action once it has had to wait. */
    private void awaitAll(Runnable onWaiting) {
        AtomicBoolean first = new AtomicBoolean(true);
        try {
            futures.await(
                    () -> {
                        if (first.getAndSet(false)) {
                            onWaiting.run();
                        }
                        return false;
                    },
                    _ -> {});
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
