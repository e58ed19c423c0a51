package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's store of content, in chunks named by {@link Key#ofContent}. Code, the content of a {@code Ref} and
 * large values are all built on it. Any thread may call it. A future fails with a {@code KnotworkException}.
 */
public interface ChunkStore {
    /** The most bytes in one chunk, and in one encoded outcome or list of arguments. */
    int MAX_BYTES = 256 * 1024;

    /** A chunk that has reached this process. */
    interface Fetched {
        static Fetched of(Key key, byte[] chunk) {
            return _ -> Content.verified(key, chunk);
        }

        /**
         * Its bytes, which match its key and must not be changed, or null if they have been dropped since.
         *
         * @param buffers gives an array of the length asked for, in case they must be copied
         */
        byte @Nullable [] bytes(IntFunction<byte[]> buffers);
    }

    /** Fetches a chunk that is known to be stored. */
    CompletableFuture<byte[]> read(Key key);

    /** The same for a chunk that a manifest lists. It is large, so a longer way round can pay. */
    default CompletableFuture<Fetched> fetch(Key key) {
        return fetch(key, chunk -> CompletableFuture.completedFuture(Fetched.of(key, chunk)));
    }

    /**
     * The same for a cache, which is handed the bytes as they come. A future that has waited long is in the old generation,
     * and if it were given them it would drag them there too, however soon it died.
     */
    default CompletableFuture<Fetched> fetch(Key key, Function<byte[], CompletableFuture<Fetched>> keep) {
        return read(key).thenCompose(keep);
    }

    /** Whether a chunk is durable. It may say no for one that is. */
    CompletableFuture<Boolean> has(Key key);

    /** Completes when the chunk is durable. */
    CompletableFuture<?> write(Key key, byte[] chunk);

    /** The same chunks for a report that no answer depends on. Its reads do not outwait an outage. */
    default ChunkStore forReports() {
        return this;
    }

    /** Counts the bytes that are written on behalf of the calling thread, whichever thread writes them. */
    default LongConsumer meter() {
        return _ -> {};
    }

    /**
     * Told, on the thread that called it, that {@code Ref.get()} is about to throw. User code may catch that, and a
     * fallback value must not be saved.
     */
    default void fetchFailed(Throwable failure) {}

    /** Told in the same way that it is about to return. It may hold the thread up. */
    default void delivering() {}

    /** Whether the program may go on when this store has closed, so that content which it has read must be kept. */
    default boolean closesEarly() {
        return false;
    }

    /** Whether nothing in this process refuses a write to fetched content, as in a client. */
    default boolean isUnguarded() {
        return false;
    }

    /** Makes the fetched content of a {@code Ref} read-only, if this process can, and returns whether it did. */
    default boolean protect(@Nullable Object content) {
        return false;
    }

    /**
     * Told, on the thread that called it, that {@code Ref.get()} hands out mutable content. Returns whether the seal
     * will be checked when the body that asked has ended.
     */
    default boolean watch(Seal seal) {
        return false;
    }
}
