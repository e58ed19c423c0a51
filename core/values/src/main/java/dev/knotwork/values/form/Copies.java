package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Copies values within this process, so that code can be tried on them with no effect on the originals. */
final class Copies {
    /** Holds an encoding that is longer than a chunk. */
    static final class Scratch implements ChunkStore {
        private final Map<Key, byte[]> chunks = new ConcurrentHashMap<>();

        @Override
        public CompletableFuture<byte[]> read(Key key) {
            return CompletableFuture.completedFuture(Objects.requireNonNull(chunks.get(key)));
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return CompletableFuture.completedFuture(chunks.containsKey(key));
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            chunks.put(key, chunk.clone());
            return CompletableFuture.completedFuture(true);
        }
    }

    private final Values values;
    private final Constants.Naming naming;
    private @Nullable IdentityHashMap<Object, Object> made;

    Copies(Values values) {
        this(values, Constants.Naming.UNCHANGING);
    }

    Copies(Values values, Constants.Naming naming) {
        this.values = values;
        this.naming = naming;
    }

    /** The copy that has been made of a mutable object, if any. */
    @Nullable
    Object known(Object original) {
        return made == null ? null : made.get(original);
    }

    /** A copy that shares nothing mutable with the original, or null if there can be none. */
    @Nullable
    Object of(Object original) {
        Object known = known(original);
        Object copy = known != null ? known : copy(original, null);
        return copy == original ? null : copy;
    }

    /** The same for a part of an object, which must not lead back to that object. */
    @Nullable
    Object apartFrom(Object owner, Object part) {
        return copy(part, owner);
    }

    private @Nullable Object copy(Object original, @Nullable Object barred) {
        try {
            return ViewTies.settle(() -> {
                Scratch store = new Scratch();
                Encoder out = new Encoder(values, store, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.naming = naming;
                if (barred != null) {
                    out.enter(barred, false);
                }
                out.write(original, Slot.ANY);
                Decoder in = new Decoder(values, out.finish(), store);
                if (barred != null) {
                    in.enter(barred);
                }
                Object copy = in.read(Slot.ANY);
                remember(out.numbered(), in.numbered());
                return copy;
            });
        } catch (Refusal _) {
            return null;
        }
    }

    private void remember(@Nullable Map<Object, Integer> originals, @Nullable List<@Nullable Object> copies) {
        if (originals != null && copies != null) {
            IdentityHashMap<Object, Object> pairs = made == null ? new IdentityHashMap<>() : made;
            originals.forEach((original, number) -> pairs.put(original, copies.get(number)));
            made = pairs;
        }
    }
}
