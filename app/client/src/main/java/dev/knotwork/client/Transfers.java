package dev.knotwork.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Loop;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's chunks. An upload comes before its call is accepted, so it can be given up like that call. A read belongs
 * to a call that has finished, so it waits for as long as the session lasts, unless it is only for a report.
 */
final class Transfers implements ChunkStore {
    private static final long NEVER = Long.MAX_VALUE;

    private record Transfer(CompletableFuture<?> future, long since) {}

    private final Loop loop;
    private final ChunkStore chunks;
    private final Supplier<CompletableFuture<?>> opening;

    private final Set<Transfer> open = ConcurrentHashMap.newKeySet();

    private final Set<Transfer> forReports = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private @Nullable String closed;

    /** How many have been given up. */
    final AtomicLong failures = new AtomicLong();

    volatile boolean closesEarly = true;

    /** @param opening opens the run, before which {@code forget} could free what the cluster says it has */
    Transfers(Loop loop, ChunkStore chunks, Supplier<CompletableFuture<?>> opening) {
        this.opening = opening;
        this.loop = loop;
        this.chunks = chunks;
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return start(NEVER, () -> chunks.read(key));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return start(loop.now(), () -> opening.get().thenCompose(_ -> chunks.has(key)));
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return start(
                loop.now(),
                () -> opening.get().thenCompose(_ -> chunks.write(key, chunk)).thenApply(_ -> true));
    }

    @Override
    public ChunkStore forReports() {
        return new ChunkStore() {
            @Override
            public CompletableFuture<byte[]> read(Key key) {
                CompletableFuture<byte[]> future = Transfers.this.read(key);
                Transfer transfer = new Transfer(future, loop.now());
                forReports.add(transfer);
                var _ = future.whenComplete((_, _) -> forReports.remove(transfer));
                return future;
            }

            @Override
            public CompletableFuture<Boolean> has(Key key) {
                return Transfers.this.has(key);
            }

            @Override
            public CompletableFuture<?> write(Key key, byte[] chunk) {
                return Transfers.this.write(key, chunk);
            }
        };
    }

    void failReportsBegunBy(long time) {
        for (Transfer transfer : forReports) {
            if (transfer.since <= time) {
                transfer.future.completeExceptionally(new KnotworkException("The cluster has not sent it."));
            }
        }
    }

    @Override
    public boolean closesEarly() {
        return closesEarly;
    }

    @Override
    public boolean isUnguarded() {
        return true;
    }

    private synchronized <T> CompletableFuture<T> start(long since, Supplier<CompletableFuture<T>> begin) {
        if (closed != null) {
            return Blocking.unlessHeld(CompletableFuture.failedFuture(new KnotworkException(closed)));
        }
        CompletableFuture<T> future = begin.get().copy();
        Transfer transfer = new Transfer(future, since);
        open.add(transfer);
        var _ = future.whenComplete((_, _) -> open.remove(transfer));
        return Blocking.unlessHeld(future);
    }

    boolean isBusy() {
        return !open.isEmpty();
    }

    void failBegunBy(long time, String why) {
        for (Transfer transfer : open) {
            if (transfer.since <= time) {
                failures.incrementAndGet();
                transfer.future.completeExceptionally(new KnotworkException(why));
            }
        }
    }

    synchronized void close(String why) {
        closed = closed == null ? why : closed;
        failBegunBy(NEVER, why);
    }
}
