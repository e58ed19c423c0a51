package dev.knotwork.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The futures of submitted calls. Each is completed on a thread of its own, so that no callback can hold up another. */
public final class Futures {
    private static final ScopedValue<Boolean> IN_CALLBACK = ScopedValue.newInstance();
    private static final long POLL_MILLIS = 5;
    private static final long NOTICE_MILLIS = 3000;

    /** Bounded by the calls that the cluster accepts. */
    private final Map<Call, CompletableFuture<?>> open = new ConcurrentHashMap<>();

    public CompletableFuture<@Nullable Object> of(Call call) {
        CompletableFuture<@Nullable Object> future = new CompletableFuture<>();
        open.put(call, future);
        call.whenDone(() -> Thread.startVirtualThread(
                () -> ScopedValue.where(IN_CALLBACK, true).run(() -> deliver(call, future))));
        return future;
    }

    private void deliver(Call call, CompletableFuture<@Nullable Object> future) {
        try {
            future.complete(call.result());
        } catch (Throwable thrown) {
            future.completeExceptionally(thrown);
        } finally {
            open.remove(call);
        }
    }

    /** Waits for them all and their callbacks, but for any that was cancelled. A callback would wait for itself. */
    public void await(BooleanSupplier hopeless, Consumer<String> notices) throws InterruptedException {
        for (long waited = 0;
                !IN_CALLBACK.isBound() && anyWanted() && !hopeless.getAsBoolean();
                waited += POLL_MILLIS) {
            if (waited == NOTICE_MILLIS) {
                notices.accept("Cluster.close() is waiting for " + open.size()
                        + " submitted calls. To leave them running, call disconnect().");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private boolean anyWanted() {
        return !open.values().stream().allMatch(CompletableFuture::isCancelled);
    }
}
