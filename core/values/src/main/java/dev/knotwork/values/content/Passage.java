package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that recur in the arguments of many calls, and that {@link Abridged} arguments name once they are stored. A long one is
 * stored as soon as it recurs. A short one is stored only for calls that {@linkplain #defer can wait} for that.
 */
public final class Passage {
    /** For a long one. Sending anything shorter again is cheaper than fetching it. */
    public static final int MIN_BYTES = 4096;

    private static final int MIN_SHORT_BYTES = 256;

    /** A short one is worth a write once its repeats add up to this. */
    private static final int LEAST_REPEATED_BYTES = 16 << 10;

    private static final long MOST_DEFERRAL_NANOS = 200_000_000;

    /** A write that takes longer than this is in a queue, which sending the same bytes again would only lengthen. */
    private static final long QUEUED_NANOS = 20_000_000;

    private static final long MOST_WAIT_NANOS = 2_000_000_000;

    private record Upload(Key key, long startedAt, CompletableFuture<Boolean> succeeded) {}

    private static final AtomicLong SERIALS = new AtomicLong();

    private final long serial = SERIALS.incrementAndGet();
    private final byte[] bytes;
    private final ChunkStore store;
    private volatile @Nullable Upload upload;
    private int repeatedBytes;

    /** What waits for the upload, in order. It is null once nothing is to wait any more. */
    private @Nullable List<Runnable> deferred = new ArrayList<>(0);

    private Passage(byte[] bytes, ChunkStore store) {
        this.bytes = bytes;
        this.store = store;
    }

    /**
     * Null if they are too short, or would be taken for a result and forgotten.
     *
     * @param bytes at most a chunk, which must never change
     */
    public static @Nullable Passage of(byte[] bytes, ChunkStore store, boolean mayBeShort) {
        return bytes.length < (mayBeShort ? MIN_SHORT_BYTES : MIN_BYTES)
                        || Recomputable.isSurely(bytes[0], bytes.length)
                ? null
                : new Passage(bytes, store);
    }

    boolean isLong() {
        return bytes.length >= MIN_BYTES;
    }

    public int length() {
        return bytes.length;
    }

    /** No other passage of this process has it. */
    public long serial() {
        return serial;
    }

    /** The key of its chunk, or null unless that is durable. */
    @Nullable
    Key storedAs() {
        Upload begun = upload;
        return begun != null && begun.succeeded.getNow(false) ? begun.key : null;
    }

    /** Starts to store it, unless that has been done. It may block a little. */
    void store() {
        Upload begun = upload();
        long age = System.nanoTime() - begun.startedAt;
        if (!begun.succeeded.isDone() && age > QUEUED_NANOS && age < MOST_WAIT_NANOS) {
            Parking.join(begun.succeeded.copy().completeOnTimeout(false, MOST_WAIT_NANOS - age, TimeUnit.NANOSECONDS));
        }
    }

    /**
     * Counts a call that is about to send it. If it is worth storing first, this returns true, and runs the action on any thread
     * once that has ended in any way, or has taken too long.
     */
    boolean defer(Runnable action) {
        synchronized (this) {
            if (isLong() || deferred == null || (repeatedBytes += bytes.length) < LEAST_REPEATED_BYTES) {
                return false;
            }
            repeatedBytes = LEAST_REPEATED_BYTES;
            deferred.add(action);
            if (deferred.size() > 1) {
                return true;
            }
        }
        var _ = CompletableFuture.completedFuture(this)
                .thenCompose(self -> self.upload().succeeded)
                .completeOnTimeout(false, MOST_DEFERRAL_NANOS, TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> takeDeferred().forEach(Runnable::run));
        return true;
    }

    private synchronized List<Runnable> takeDeferred() {
        List<Runnable> taken = Objects.requireNonNull(deferred);
        deferred = null;
        return taken;
    }

    private synchronized Upload upload() {
        Upload begun = upload;
        if (begun == null) {
            Key key = Key.ofContent(bytes);
            HeldNames.hold(key);
            upload = begun = new Upload(
                    key,
                    System.nanoTime(),
                    ContentWriter.writeIfAbsent(store, key, bytes).handle((_, failure) -> failure == null));
        }
        return begun;
    }
}
