package dev.knotwork.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The futures of submitted calls. Each is completed on a thread of its own, so that no callback can hold up another. */
public final class Futures {
    private static final ScopedValue<TopLevelCall> DELIVERING = ScopedValue.newInstance();
    private static final long POLL_MILLIS = 5;
    private static final long NOTICE_MILLIS = 3000;

    /** Bounded by the calls that the cluster accepts. It is read under its lock, or a chain of calls could slip past a reader. */
    private final Map<TopLevelCall, CompletableFuture<?>> open = Collections.synchronizedMap(new LinkedHashMap<>());

    private volatile boolean anyFailed;

    /** Whether any that was still wanted has ended with an exception. */
    public boolean anyFailed() {
        return anyFailed;
    }

    public CompletableFuture<@Nullable Object> of(TopLevelCall call) {
        CompletableFuture<@Nullable Object> future = new CompletableFuture<>();
        open.put(call, future);
        call.whenDone(() -> Thread.startVirtualThread(
                () -> ScopedValue.where(DELIVERING, call).run(() -> deliver(call, future))));
        return future;
    }

    /** Waits for the answer, and decodes it on this thread. */
    public CompletableFuture<@Nullable Object> completed(TopLevelCall call) {
        CompletableFuture<@Nullable Object> future = new CompletableFuture<>();
        deliver(call, future);
        return future;
    }

    private void deliver(TopLevelCall call, CompletableFuture<@Nullable Object> future) {
        try {
            future.complete(call.result());
        } catch (Throwable thrown) {
            if (!future.isCancelled()) {
                anyFailed = true;
            }
            future.completeExceptionally(thrown);
        } finally {
            open.remove(call);
        }
    }

    /** Waits for them all and their callbacks, but for any that was cancelled. A callback does not wait for itself. */
    public void await(BooleanSupplier hopeless, Consumer<String> notices) throws InterruptedException {
        if (DELIVERING.isBound()) {
            open.remove(DELIVERING.get());
        }
        for (long waited = 0; anyWanted() && !hopeless.getAsBoolean(); waited += POLL_MILLIS) {
            if (waited == NOTICE_MILLIS) {
                notices.accept("Cluster.close() is waiting for " + open.size()
                        + " submitted calls. To leave them running, call disconnect().");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    public boolean anyWanted() {
        synchronized (open) {
            return !open.values().stream().allMatch(CompletableFuture::isCancelled);
        }
    }
}
