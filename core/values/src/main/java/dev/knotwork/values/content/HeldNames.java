package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * The names of content that this process may still use, so that the cluster does not free that content.
 *
 * <p>A name can sit in a call's arguments, in a cache, or in a static field of the user's, and only the garbage collector
 * knows all those places. So each object that carries a name is noted here, weakly, when it is made or received. A name
 * counts as held until the last such object has been collected. There are three kinds of carrier: a {@link Key} object
 * itself, an encoded value whose {@link Envelope} lists names, and a {@link Packed}. A copy is not tracked, unless it is noted too.
 *
 * <p>Any thread may call it.
 */
public final class HeldNames {
    private static final int STRIPES = 32;
    private static final int LEAST_PURGE_SIZE = 1024;

    private static final List<Stripe> CARRIERS =
            Stream.generate(Stripe::new).limit(STRIPES).toList();
    private static final List<Recording> RECORDINGS = new CopyOnWriteArrayList<>();

    /** Each is held weakly, so that a cache goes with its owner. */
    private static final Stripe CACHES = new Stripe();

    /** Encoded values that have been copied into another form. */
    public interface Packed {
        List<Key> names();
    }

    private HeldNames() {}

    /** What it names is held for as long as this very object is reachable. Returns it. */
    public static <P extends Packed> P holdNamesIn(P packed, List<byte[]> madeOf) {
        if (madeOf.stream().anyMatch(Envelope::hasNames)) {
            note(packed);
        }
        return packed;
    }

    /** The name is held for as long as this very object is reachable. */
    public static void hold(Key name) {
        note(name);
    }

    /** The names that an encoded value lists, if any, are held for as long as this very array is reachable. Returns it. */
    public static byte[] holdNamesIn(byte[] encoded) {
        if (Envelope.hasNames(encoded) || !Stamped.citedBy(encoded).isEmpty()) {
            note(encoded);
        }
        return encoded;
    }

    /** Registers the action that empties a cache of carriers. The caller must keep the action reachable. */
    public static void onRelease(Runnable emptyCache) {
        CACHES.add(emptyCache);
    }

    /** Empties the registered caches, which would otherwise keep content for good. */
    public static void releaseCaches() {
        CACHES.live().forEach(action -> ((Runnable) action).run());
    }

    /** Starts a recording with all the names that are held now. */
    public static Recording record() {
        Recording recording = new Recording();
        RECORDINGS.add(recording);
        CARRIERS.forEach(stripe -> stripe.live().forEach(recording::add));
        return recording;
    }

    private static void note(Object carrier) {
        CARRIERS.get((int) Thread.currentThread().threadId() & (STRIPES - 1)).add(carrier);
        if (!RECORDINGS.isEmpty()) {
            RECORDINGS.forEach(recording -> recording.add(carrier));
        }
    }

    /** Gathers every name that is held at any moment until it is closed, however briefly. */
    public static final class Recording implements AutoCloseable {
        private final Set<Key> names = PinnedMap.newSet();
        private final Set<Key> taken = new HashSet<>();

        private Recording() {}

        /** The names that no earlier call has returned. */
        public List<Key> takeNew() {
            return Pinned.get(this, () -> names.stream().filter(taken::add).toList());
        }

        private void add(Object carrier) {
            names.addAll(
                    switch (carrier) {
                        case Key key -> List.of(key);
                        case Packed packed -> packed.names();
                        default -> Content.keptFor((byte[]) carrier);
                    });
        }

        @Override
        public void close() {
            RECORDINGS.remove(this);
        }
    }

    /** A list of weak references, which is much cheaper to add to than a weak map. It is purged whenever it has doubled. */
    private static final class Stripe {
        private final ArrayList<WeakReference<Object>> references = new ArrayList<>();
        private int purgeAt = LEAST_PURGE_SIZE;

        void add(Object object) {
            Pinned.run(this, () -> {
                references.add(new WeakReference<>(object));
                if (references.size() >= purgeAt) {
                    references.removeIf(reference -> reference.refersTo(null));
                    purgeAt = Math.max(LEAST_PURGE_SIZE, 2 * references.size());
                }
            });
        }

        List<Object> live() {
            List<Object> live = new ArrayList<>();
            for (WeakReference<Object> reference : Pinned.get(this, () -> List.copyOf(references))) {
                Object object = reference.get();
                if (object != null) {
                    live.add(object);
                }
            }
            return live;
        }
    }
}
