package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads stored content in order, with a window of chunks fetched ahead. */
final class ContentReader extends InputStream {
    /** How many chunks it asks for ahead, which is 8 MB. */
    private static final int WINDOW = 32;

    private final ChunkStore store;
    private final Manifest manifest;
    private final Queue<CompletableFuture<ChunkStore.Fetched>> ahead = new ArrayDeque<>();
    private int taken;
    private byte[] chunk = new byte[0];
    private int position;
    private byte[] buffer = new byte[0];

    ContentReader(ChunkStore store, Manifest manifest) {
        this.store = store;
        this.manifest = manifest;
    }

    /** The next run of bytes, or null at the end. It may be empty, must not be changed, and lasts until the next call. */
    byte @Nullable [] nextChunk() {
        List<Key> keys = manifest.chunks();
        if (taken >= keys.size()) {
            boolean tailTaken = taken > keys.size();
            taken = keys.size() + 1;
            return tailTaken ? null : manifest.tail();
        }
        while (ahead.size() < WINDOW && taken + ahead.size() < keys.size()) {
            ahead.add(store.fetch(keys.get(taken + ahead.size())));
        }
        if (taken == 0) {
            // A decoder that began sooner would hold a large, half-filled array through the collections meanwhile.
            ahead.forEach(arrival -> Parking.join(arrival.exceptionally(_ -> null)));
        }
        // A chunk leaves the queue only once it is good, so that reading on after an error cannot skip it.
        byte[] next = Content.await(ahead.element()).bytes(this::bufferOf);
        if (next == null) {
            next = Content.verified(keys.get(taken), Content.await(store.read(keys.get(taken))));
        }
        ahead.poll();
        taken++;
        return next;
    }

    private byte[] bufferOf(int length) {
        if (buffer.length != length) {
            buffer = new byte[length];
        }
        return buffer;
    }

    @Override
    public int read() {
        return fill() ? chunk[position++] & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, into.length);
        if (length == 0) {
            return 0;
        }
        if (!fill()) {
            return -1;
        }
        int count = Math.min(length, chunk.length - position);
        System.arraycopy(chunk, position, into, offset, count);
        position += count;
        return count;
    }

    private boolean fill() {
        while (position == chunk.length) {
            byte[] next = nextChunk();
            if (next == null) {
                return false;
            }
            chunk = next;
            position = 0;
        }
        return true;
    }
}
