package dev.knotwork.worker.isolation;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.ChildMessage.Transfer;
import dev.knotwork.protocol.ChildMessage.Transferred;
import dev.knotwork.values.Key;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.ChunkStore;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The cluster's content as a child process reaches it: by asking its worker. */
public final class ParentChunks implements ChunkStore {
    private static final byte[] NONE = {};

    private final Pipe worker;
    private final AtomicLong lastId = new AtomicLong();
    private final Map<Long, CompletableFuture<byte[]>> open = new PinnedMap<>();

    public ParentChunks(Pipe worker) {
        this.worker = worker;
    }

    /** The worker's half. */
    static void serve(Transfer transfer, ChunkStore chunks, Pipe child) {
        CompletableFuture<byte[]> done = switch (transfer.operation()) {
            case READ -> chunks.read(transfer.key());
            case HAS -> chunks.has(transfer.key()).thenApply(found -> found ? new byte[1] : NONE);
            case WRITE -> chunks.write(transfer.key(), transfer.chunk()).thenApply(_ -> NONE);
        };
        var _ = done.whenComplete((bytes, failure) -> child.send(
                failure == null
                        ? new Transferred(transfer.id(), bytes, "")
                        : new Transferred(
                                transfer.id(),
                                NONE,
                                String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getMessage()))));
    }

    public void received(Transferred answer) {
        CompletableFuture<byte[]> future = Objects.requireNonNull(open.remove(answer.id()));
        if (answer.failure().isEmpty()) {
            future.complete(answer.bytes());
        } else {
            future.completeExceptionally(new KnotworkException(answer.failure()));
        }
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return ask(ChildMessage.Operation.READ, key, NONE);
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return ask(ChildMessage.Operation.HAS, key, NONE).thenApply(bytes -> bytes.length > 0);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return ask(ChildMessage.Operation.WRITE, key, chunk);
    }

    private CompletableFuture<byte[]> ask(ChildMessage.Operation operation, Key key, byte[] chunk) {
        long id = lastId.incrementAndGet();
        CompletableFuture<byte[]> future = new CompletableFuture<>();
        open.put(id, future);
        worker.send(new Transfer(id, operation, key, chunk));
        // As with the worker's own store, the future that callers see has its failure as a cause.
        return future.copy();
    }
}
