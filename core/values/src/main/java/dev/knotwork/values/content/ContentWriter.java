package dev.knotwork.values.content;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores one piece of content in bounded memory. The manifest goes last, so a stored manifest vouches for all that it
 * lists. Content that fits the window costs one question if it is already stored; longer content asks for each chunk.
 */
final class ContentWriter {
    private record Chunk(Key key, byte[] bytes) {}

    private final @Nullable ChunkStore store;
    private final LongConsumer meter;
    private final List<Key> keys = new ArrayList<>();
    private final Queue<Chunk> held = new ArrayDeque<>();
    private final Queue<CompletableFuture<?>> inFlight = new ArrayDeque<>();

    /** Without a store, it only works out the key. */
    ContentWriter(@Nullable ChunkStore store) {
        this.store = store;
        meter = store == null ? _ -> {} : store.meter();
    }

    /** Takes over the array. */
    void add(byte[] chunk) {
        if (keys.size() == Manifest.MAX_CHUNKS) {
            throw new KnotworkException("Content is limited to 3 GB. Split it into parts");
        }
        Key key = Key.ofContent(chunk);
        keys.add(key);
        if (store == null) {
            return;
        }
        held.add(new Chunk(key, chunk));
        if (held.size() > Content.WINDOW) {
            Chunk oldest = held.remove();
            track(writeIfAbsent(store, oldest.key, oldest.bytes));
        }
    }

    /** Adds the last bytes, and returns once everything is durable. */
    Key finish(byte[] last, List<Key> named) {
        Storing storing = begin(last, named);
        Content.await(storing.durable());
        return storing.key();
    }

    /** Adds the last bytes. What has not been sent yet, which is at most a window, is stored in the background. */
    Storing begin(byte[] last, List<Key> named) {
        byte[] tail = last;
        if (last.length > Manifest.MAX_TAIL) {
            add(last);
            tail = new byte[0];
        }
        byte[] manifest = new Manifest(keys, fit(named), tail).toBytes();
        Key key = Key.ofContent(manifest);
        if (store == null) {
            return new Storing(key, CompletableFuture.completedFuture(true));
        }
        return new Storing(
                key,
                store.has(key)
                        .thenCompose(has -> has
                                ? CompletableFuture.completedFuture(true)
                                : writeHeld(store)
                                        .thenCompose(_ -> write(store, meter, key, manifest))
                                        .thenApply(_ -> true)));
    }

    private CompletableFuture<?> writeHeld(ChunkStore store) {
        held.forEach(chunk -> inFlight.add(write(store, meter, chunk.key, chunk.bytes)));
        return CompletableFuture.allOf(inFlight.toArray(CompletableFuture<?>[]::new));
    }

    static CompletableFuture<?> writeIfAbsent(ChunkStore store, Key key, byte[] chunk) {
        LongConsumer meter = store.meter();
        return store.has(key)
                .thenCompose(has -> has
                        ? CompletableFuture.completedFuture(true)
                        : write(store, meter, key, chunk).thenApply(_ -> true));
    }

    private static CompletableFuture<?> write(ChunkStore store, LongConsumer meter, Key key, byte[] chunk) {
        meter.accept(chunk.length);
        return store.write(key, chunk);
    }

    private void track(CompletableFuture<?> write) {
        inFlight.add(write);
        if (inFlight.size() >= Content.WINDOW) {
            Content.await(inFlight.remove());
        }
    }

    /** Names that overflow a manifest are handed to empty contents, which it names in their place. */
    private List<Key> fit(List<Key> named) {
        if (named.size() <= Manifest.MAX_NAMED) {
            return named;
        }
        List<Key> groups = new ArrayList<>();
        for (int from = 0; from < named.size(); from += Manifest.MAX_NAMED) {
            List<Key> group = named.subList(from, Math.min(named.size(), from + Manifest.MAX_NAMED));
            groups.add(new ContentWriter(store).finish(new byte[0], group));
        }
        return fit(groups);
    }
}
