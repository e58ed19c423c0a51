package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads stored content in order, with a window of chunks fetched ahead. */
final class ContentReader extends InputStream {
    private final ChunkStore store;
    private final Manifest manifest;
    private final Queue<CompletableFuture<byte[]>> ahead = new ArrayDeque<>();
    private int taken;
    private byte[] chunk = new byte[0];
    private int position;

    ContentReader(ChunkStore store, Manifest manifest) {
        this.store = store;
        this.manifest = manifest;
    }

    /** The next run of bytes, which may be empty and must not be changed, or null at the end. */
    byte @Nullable [] nextChunk() {
        List<Key> keys = manifest.chunks();
        if (taken >= keys.size()) {
            boolean tailTaken = taken > keys.size();
            taken = keys.size() + 1;
            return tailTaken ? null : manifest.tail();
        }
        while (ahead.size() < Content.WINDOW && taken + ahead.size() < keys.size()) {
            ahead.add(store.readBulk(keys.get(taken + ahead.size())));
        }
        // A chunk leaves the queue only once it is good, so that reading on after an error cannot skip it.
        byte[] next = Content.verified(keys.get(taken), Content.await(ahead.element()));
        ahead.poll();
        taken++;
        return next;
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
