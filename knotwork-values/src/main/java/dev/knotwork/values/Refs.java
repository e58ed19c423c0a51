package dev.knotwork.values;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.SoftReference;
import java.lang.reflect.Constructor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the content of each {@link Ref} once, and gives all who decode a digest the same lazily filled one. */
final class Refs {
    /** Stands for a value that was stored ahead, and decodes to that value. */
    record StandIn(Key content) {}

    /** Held by a {@code Ref} once someone has begun to store it. The key is null if they gave up. */
    private record Receipt(ChunkStore store, @Nullable Thread writer, CompletableFuture<@Nullable Key> key) {}

    private static final VarHandle RECEIPT =
            RawObjects.reflect(() -> MethodHandles.privateLookupIn(Ref.class, MethodHandles.lookup())
                    .findVarHandle(Ref.class, "receipt", Object.class));
    private static final Constructor<?> NEW_REF = RawObjects.reflect(() -> {
        Constructor<?> constructor = Ref.class.getDeclaredConstructor(Supplier.class);
        constructor.setAccessible(true);
        return constructor;
    });

    private final Values values;
    private final Cache<Key, Ref<?>> decoded =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    Refs(Values values) {
        this.values = values;
    }

    void write(Encoder out, Ref<?> ref) {
        Key key = null;
        while (key == null) {
            key = tryToStore(ref, out.depth());
        }
        out.writeName(key);
    }

    Ref<?> read(Decoder in) {
        return decoded.get(in.readName(), key -> {
            Ref<?> ref = RawObjects.reflect(() -> (Ref<?>) NEW_REF.newInstance(new Fetched(key)));
            RECEIPT.setVolatile(ref, new Receipt(values.store, null, CompletableFuture.completedFuture(key)));
            return ref;
        });
    }

    /** Makes a value durable. No declared type is used, so that its digest is the same wherever it is passed. */
    Key store(@Nullable Object content, int depth) {
        Encoder out = new Encoder(values, values.store, Envelope.VALUE, Values.MAX_CONTENT_BYTES, depth);
        out.write(content, Slot.ANY);
        return out.finishAsContent();
    }

    private @Nullable Key tryToStore(Ref<?> ref, int depth) {
        Receipt seen = (Receipt) RECEIPT.getVolatile(ref);
        if (seen != null && seen.store == values.store) {
            if (seen.writer == Thread.currentThread()) {
                throw new Refusal("a Ref in it contains itself. Break the cycle");
            }
            return seen.key.join();
        }
        Receipt mine = new Receipt(values.store, Thread.currentThread(), new CompletableFuture<>());
        if (!RECEIPT.compareAndSet(ref, seen, mine)) {
            return null;
        }
        Key key = null;
        try {
            key = store(ref.get(), depth);
            return key;
        } finally {
            RECEIPT.setVolatile(ref, key == null ? null : new Receipt(values.store, null, mine.key));
            mine.key.complete(key);
        }
    }

    /** Holds content softly, so that a cached result which names a gigabyte does not pin it. */
    private final class Fetched implements Supplier<@Nullable Object> {
        private static final Object NULL = new Object();

        private final Key key;
        private final ReentrantLock fetching = new ReentrantLock();
        private volatile SoftReference<Object> held = new SoftReference<>(null);

        Fetched(Key key) {
            this.key = key;
        }

        @Override
        public @Nullable Object get() {
            Object content = held.get();
            if (content == null) {
                content = fetch();
            }
            return content == NULL ? null : content;
        }

        private Object fetch() {
            fetching.lock();
            try {
                Object content = held.get();
                if (content == null) {
                    byte[] encoded = Envelope.spilled(Envelope.VALUE, key);
                    Object read = Depth.<@Nullable Object>walk(() -> new Decoder(values, encoded).read(Slot.ANY));
                    content = read == null ? NULL : read;
                    held = new SoftReference<>(content);
                }
                return content;
            } catch (RuntimeException e) {
                KnotworkException failure = Refusal.explain("Cannot read the content of a Ref", e);
                values.store.fetchFailed(failure);
                throw failure;
            } catch (Error e) {
                values.store.fetchFailed(e);
                throw e;
            } finally {
                fetching.unlock();
            }
        }
    }
}
