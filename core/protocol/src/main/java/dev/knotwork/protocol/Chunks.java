package dev.knotwork.protocol;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Recomputable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's content, reached through a hub. A chunk is a key like any other: it is read with a Watch and written
 * with a Commit. Any thread may use the {@link ChunkStore}; the other methods are for the loop's thread.
 */
public final class Chunks implements ChunkStore {
    /** A deposed leader can call a chunk absent for a moment, so one is given up only after this long. */
    private static final long MISSING_NANOS = 30_000_000_000L;

    /** So many are hurried, since they may be all the code and the inputs of a small call. */
    private static final int FEW_TRANSFERS = 8;

    private static final class Transfer {
        final CompletableFuture<byte[]> saved = new CompletableFuture<>();
        final CompletableFuture<Boolean> found = new CompletableFuture<>();
        byte @Nullable [] upload;
        boolean read;
        boolean asked;

        /** The hub has dropped its upload. */
        boolean dropped;

        long giveUpAt = Long.MAX_VALUE;
    }

    private final Loop loop;
    private final Uplink uplink;
    private final CommitGate gate;
    private final ChunkSources sources;
    private final Map<Key, Transfer> transfers = new LinkedHashMap<>();

    public Chunks(Loop loop, Uplink uplink) {
        this.loop = loop;
        this.uplink = uplink;
        this.gate = new CommitGate(commit -> uplink.send(commit, 0));
        this.sources = new ChunkSources(loop, uplink);
    }

    /**
     * A key in the same shard, which a Watch finds saved, with no bytes, if a writer need not store this chunk. That is
     * not so for a chunk that {@code forget} has retired, though it can still be read. It is its own inverse.
     */
    public static Key receiptOf(Key chunk) {
        return new Key(chunk.high(), ~chunk.low());
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        HeldNames.hold(key);
        return start(key, transfer -> transfer.read = true).thenCompose(transfer -> transfer.saved);
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        HeldNames.hold(key);
        return start(receiptOf(key), _ -> {}).thenCompose(transfer -> transfer.found);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        if (chunk.length > 0 && Recomputable.isSurely(chunk[0], chunk.length)) {
            throw new IllegalArgumentException("Forgetting would take this chunk for a result");
        }
        HeldNames.hold(key);
        return start(key, transfer -> {
                    transfer.asked = transfer.upload != null;
                    transfer.upload = chunk;
                })
                .thenCompose(transfer -> transfer.saved);
    }

    private CompletableFuture<Transfer> start(Key key, Consumer<Transfer> purpose) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Transfer transfer = transfers.computeIfAbsent(key, _ -> new Transfer());
                    purpose.accept(transfer);
                    if (!transfer.asked) {
                        ask(key, transfer);
                    }
                    return transfer;
                },
                loop);
    }

    private void ask(Key key, Transfer transfer) {
        transfer.asked = true;
        transfer.dropped = false;
        transfer.giveUpAt = Long.MAX_VALUE;
        byte[] upload = transfer.upload;
        if (upload == null && transfer.read && sources.take(key)) {
            return;
        }
        KeyMessage message = upload == null ? new KeyMessage.Watch(key) : new KeyMessage.Commit(key, upload);
        if (!(message instanceof KeyMessage.Commit commit) || gate.admit(commit)) {
            uplink.send(message, transfers.size() <= FEW_TRANSFERS ? FrameDraft.HURRIED_NANOS : 0);
        }
    }

    /** Takes a message from the hub. Returns whether it was about a chunk. */
    public boolean received(KeyMessage message) {
        Key key = message.key();
        Transfer transfer = transfers.get(key);
        if (transfer == null) {
            return false;
        }
        if (message instanceof KeyMessage.Saved saved) {
            transfers.remove(key);
            gate.end(key);
            if (transfer.read) {
                sources.end(key, saved.value().length);
            }
            transfer.found.complete(true);
            transfer.saved.complete(saved.value());
        } else if (message instanceof KeyMessage.Wait && transfer.upload == null) {
            transfer.giveUpAt = loop.now() + MISSING_NANOS;
            if (!transfer.read) {
                forget(key);
            }
            transfer.found.complete(false);
        }
        return true;
    }

    /** Lets it read from the hubs that have no workers, too. Their links must then be passed to the next three methods. */
    public void learn(NodeMessage.Directory directory) {
        sources.learn(directory);
    }

    public void sourceOpened(Link link) {
        sources.opened(link);
    }

    /** Such a hub's word counts only if it is the chunk itself. */
    public void fromSource(Message message) {
        if (message instanceof KeyMessage.Saved saved) {
            Transfer transfer = transfers.get(saved.key());
            if (transfer != null && transfer.read && transfer.upload == null) {
                received(saved);
            } else {
                sources.end(saved.key(), 0);
            }
        }
    }

    public void sourceClosed(Link link) {
        sources.closed(link);
    }

    /** The hub has dropped an upload, so the next {@link #expire} sends it again. */
    public void retryLater(Key key) {
        Transfer transfer = transfers.get(key);
        if (transfer != null) {
            transfer.dropped = true;
        }
    }

    /** Repeats every transfer on a new link. */
    public void repeat() {
        gate.clear();
        transfers.forEach(this::ask);
    }

    /** Fails the reads of chunks that the cluster lacks. Call it about once a second. */
    public void expire(long now) {
        sources.expire(now);
        for (var entry : List.copyOf(transfers.entrySet())) {
            Transfer transfer = entry.getValue();
            if (transfer.dropped && transfer.upload != null) {
                transfer.dropped = false;
                uplink.send(new KeyMessage.Commit(entry.getKey(), transfer.upload), 0);
            }
            if (uplink.isOpen() && now >= entry.getValue().giveUpAt) {
                fail(entry.getKey(), new KnotworkException("The cluster does not hold the content " + entry.getKey()));
            }
        }
    }

    public void fail(Key key, KnotworkException reason) {
        Transfer transfer = transfers.get(key);
        if (transfer != null) {
            forget(key);
            transfer.found.completeExceptionally(reason);
            transfer.saved.completeExceptionally(reason);
        }
    }

    private void forget(Key key) {
        transfers.remove(key);
        gate.end(key);
        sources.end(key, 0);
        uplink.send(new KeyMessage.Release(key, CrashCount.NONE), 0);
    }
}
