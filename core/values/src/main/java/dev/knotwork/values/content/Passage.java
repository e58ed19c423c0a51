package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bytes that recur in the arguments of many calls, and that {@link Abridged} arguments name once they are stored. */
public final class Passage {
    /** Sending anything shorter again is cheaper than fetching it. */
    public static final int MIN_BYTES = 4096;

    /** A write that takes longer than this is in a queue, which sending the same bytes again would only lengthen. */
    private static final long QUEUED_NANOS = 20_000_000;

    private static final long MOST_WAIT_NANOS = 2_000_000_000;

    private record Upload(Key key, long startedAt, CompletableFuture<Boolean> succeeded) {}

    private static final AtomicLong SERIALS = new AtomicLong();

    private final long serial = SERIALS.incrementAndGet();
    private final byte[] bytes;
    private final ChunkStore store;
    private @Nullable Upload upload;

    /** @param bytes at most a chunk, which must never change */
    public Passage(byte[] bytes, ChunkStore store) {
        this.bytes = bytes;
        this.store = store;
    }

    public int length() {
        return bytes.length;
    }

    /** No other passage of this process has it. */
    public long serial() {
        return serial;
    }

    /** The key of its chunk, or null unless that is durable. The first call starts to store it. It may block a little. */
    @Nullable
    Key storedAs() {
        Upload begun = upload();
        long age = System.nanoTime() - begun.startedAt;
        CompletableFuture<Boolean> stored = begun.succeeded;
        if (!stored.isDone() && age > QUEUED_NANOS && age < MOST_WAIT_NANOS) {
            stored = stored.copy().completeOnTimeout(false, MOST_WAIT_NANOS - age, TimeUnit.NANOSECONDS);
            Parking.join(stored);
        }
        return stored.getNow(false) ? begun.key : null;
    }

    private synchronized Upload upload() {
        if (upload == null) {
            Key key = Key.ofContent(bytes);
            HeldNames.hold(key);
            upload = new Upload(
                    key,
                    System.nanoTime(),
                    ContentWriter.writeIfAbsent(store, key, bytes).handle((_, failure) -> failure == null));
        }
        return upload;
    }
}
