package dev.knotwork.values.content;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Up to 3 GB of bytes in a {@link ChunkStore}, named by the key of their {@link Manifest}. Every method blocks. A
 * failure of the store is a {@code KnotworkException}, and one of the given stream an {@code UncheckedIOException}.
 */
public final class Content {
    /** The limit on the content of one {@code Ref}: a gigabyte of data, and room to describe it. */
    public static final long MAX_REF_BYTES = 1100L << 20;

    /** How many chunks one writer keeps in flight. */
    static final int WINDOW = 16;

    /** The very arrays that have matched their keys, so that a store's cached chunk is hashed once and not per read. */
    private static final Cache<byte[], Key> VERIFIED =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private Content() {}

    /** Makes the rest of the stream durable, and does not close it. What is already stored is not sent again. */
    public static Key write(ChunkStore store, InputStream bytes) {
        return write(store, bytes, List.of());
    }

    /** The same for content that refers to other, stored content, which then stays for as long as this does. */
    public static Key write(ChunkStore store, InputStream bytes, List<Key> named) {
        return copy(bytes, new ContentWriter(store), named);
    }

    /** The key that {@link #write} would return. */
    public static Key keyOf(InputStream bytes) {
        return keyOf(bytes, List.of());
    }

    public static Key keyOf(InputStream bytes, List<Key> named) {
        return copy(bytes, new ContentWriter(null), named);
    }

    /** Streams stored content, checking each chunk against its key. */
    public static InputStream read(ChunkStore store, Key key) {
        return new ContentReader(store, manifest(store, key));
    }

    public static Manifest manifest(ChunkStore store, Key key) {
        return Manifest.parse(verified(key, await(store.read(key))));
    }

    /** The same for several, which are fetched side by side. */
    public static List<Manifest> manifests(ChunkStore store, List<Key> keys) {
        List<CompletableFuture<byte[]>> reads = keys.stream().map(store::read).toList();
        return IntStream.range(0, keys.size())
                .mapToObj(at -> Manifest.parse(verified(keys.get(at), await(reads.get(at)))))
                .toList();
    }

    /**
     * The chunks that must stay for as long as these saved bytes do, be they an outcome or a manifest. Any other chunk
     * may by chance give keys that name nothing.
     */
    public static List<Key> namedBy(byte[] saved) {
        List<Key> names = Envelope.names(saved);
        return names.isEmpty() ? Manifest.listedIn(saved) : names;
    }

    /** Those, and what an outcome {@linkplain Stamped#citedBy cites}. A forgetting keeps all of it. */
    public static List<Key> keptFor(byte[] saved) {
        List<Key> names = namedBy(saved);
        List<Key> cited = Stamped.citedBy(saved);
        return cited.isEmpty()
                ? names
                : Stream.concat(names.stream(), cited.stream()).toList();
    }

    /** What {@link #namedBy(byte[])} gives, without those chance keys, at the price of a digest. */
    public static List<Key> namedBy(Key key, byte[] saved) {
        List<Key> names = namedBy(saved);
        return !names.isEmpty() && key.equals(Key.ofContent(saved)) ? Manifest.listedIn(saved) : names;
    }

    /** Whether these are the bytes that the key names. They must never change. */
    public static boolean matches(Key key, byte[] chunk) {
        return key.equals(VERIFIED.get(chunk, Key::ofContent));
    }

    static byte[] verified(Key key, byte[] chunk) {
        if (!matches(key, chunk)) {
            throw new KnotworkException("Chunk " + key + " is damaged: its bytes do not match its digest");
        }
        return chunk;
    }

    static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        try {
            return Parking.join(future);
        } catch (CompletionException | CancellationException e) {
            throw explain(e);
        }
    }

    /** What to tell the user of a store's future that failed. */
    public static KnotworkException explain(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return cause instanceof KnotworkException own
                ? own
                : new KnotworkException("Stored content is out of reach: " + cause, cause);
    }

    private static Key copy(InputStream bytes, ContentWriter writer, List<Key> named) {
        try {
            byte[] chunk = bytes.readNBytes(ChunkStore.MAX_BYTES);
            while (chunk.length == ChunkStore.MAX_BYTES) {
                writer.add(chunk);
                chunk = bytes.readNBytes(ChunkStore.MAX_BYTES);
            }
            return writer.finish(chunk, named);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
