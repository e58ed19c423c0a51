package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Storing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and stores each {@link Bulk} once for as long as it stays the same, and decodes each once. What it remembers is
 * compared with the data at every use, so it changes no key. Any thread may call it.
 */
final class BulkStore {
    record Sent(Bulk bulk, Bulk.Stored stored) {
        int kilobytes() {
            return Objects.requireNonNull(bulk.snapshot).kilobytes();
        }
    }

    private final Values values;

    private final Cache<Object, Sent> sent = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .maximumWeight(Snapshot.MOST_BYTES >> 10)
            .<Object, Sent>weigher((_, each) -> each.kilobytes())
            .executor(Runnable::run)
            .build();

    private final Cache<Key, Bulk.Model> models = Caffeine.newBuilder()
            .softValues()
            .maximumWeight(Snapshot.MOST_BYTES >> 10)
            .<Key, Bulk.Model>weigher((_, model) -> model.snapshot.kilobytes())
            .executor(Runnable::run)
            .build();

    /** The copies of the bodies that are running, which often pass them on. */
    private final Cache<Object, Bulk> lent = Caffeine.newBuilder()
            .weakKeys()
            .weakValues()
            .executor(Runnable::run)
            .build();

    private final Cache<Key, ReentrantLock> decoding =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final Runnable release = this::clear;

    BulkStore(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    private void clear() {
        sent.invalidateAll();
        models.invalidateAll();
    }

    /** Null unless this object was sent as bulk with as many levels searched below it, and has not changed. */
    @Nullable
    Sent recall(Object root, int levels) {
        Sent known = sent.getIfPresent(root);
        if (known == null) {
            Bulk copy = lent.getIfPresent(root);
            Bulk.Stored stored = copy == null || copy.model == null ? null : copy.model.stored;
            known = copy == null || stored == null ? null : new Sent(copy, stored);
        }
        return known != null
                        && (known.stored.levels() == levels || known.stored.levels() == BulkFinder.ANY_LEVELS)
                        && known.stored.stillHolds()
                        && known.bulk.matchesSnapshot()
                ? known
                : null;
    }

    /** Begins to store it. */
    Sent send(Object root, PlainData data, int levels) {
        Snapshot snapshot = data.snapshot();
        Encoder out = newEncoder(values.store);
        Storing storing = encode(out, root) ? out.beginStoring() : null;
        if (storing != null) {
            HeldNames.hold(storing.key());
        }
        Map<Object, Integer> numbers = storing == null ? null : out.numbered();
        List<@Nullable Object> numbered = numbers == null ? List.of() : RefPlaces.inOrder(numbers);
        Sent made = new Sent(
                new Bulk(root, objectsOf(root, numbered), snapshot, data.objects(), null, null),
                new Bulk.Stored(storing, out.position(), out.scopesRead(), levels));
        // Another thread may have changed it between the snapshot and the encoding.
        if (made.bulk.matchesSnapshot() && !values.forms.halfBuilt.mayBeIn(root)) {
            keep(made);
        }
        return made;
    }

    private void keep(Sent made) {
        Bulk copy = lent.getIfPresent(made.bulk.root);
        Storing storing = made.stored.storing();
        if (copy != null
                && copy.model != null
                && storing != null
                && storing.key().equals(copy.name)
                && copy.matchesSnapshot()) {
            copy.model.stored = made.stored;
            sent.invalidate(copy.root);
        } else {
            sent.put(made.bulk.root, made);
        }
    }

    private Encoder newEncoder(@Nullable ChunkStore store) {
        Encoder out = new Encoder(values, store, Envelope.VALUE, Values.MAX_VALUE_BYTES, 0).mergingEqual(true);
        out.forgetsFlat = true;
        out.keepSplitPoints();
        return out;
    }

    /** Says whether the encoding can stand by itself. */
    private static boolean encode(Encoder out, Object root) {
        try {
            out.write(root, Slot.ANY);
            return !out.hasCopiedConstant && out.withMemos().isEmpty() && out.position() <= Values.MAX_VALUE_BYTES;
        } catch (Refusal _) {
            return false; // It is then written with the other arguments, and the error names its parameter.
        }
    }

    private List<@Nullable Object> objectsOf(Object root, List<@Nullable Object> numbered) {
        List<@Nullable Object> objects = new ArrayList<>();
        for (Object object : numbered) {
            if (object != null && object != root && hasIdentity(object)) {
                objects.add(object);
            }
        }
        objects.add(root);
        return objects;
    }

    /** A large encoding gives numbers to immutable objects too. */
    private boolean hasIdentity(Object numbered) {
        Form form = values.forms.bind(numbered.getClass()).form();
        return form.nature == Form.Nature.MUTABLE
                || form.isTied(numbered)
                || (form instanceof ObjectForm && !Immutability.isShareable(numbered, values.forms));
    }

    /** A copy that nobody else has, or that nobody can change. */
    Bulk receive(Key name, SharedArguments.@Nullable Reading sharing) {
        Bulk.Model model = models.getIfPresent(name);
        Bulk copy = null;
        if (model == null) {
            // A cache keeps its own key until it is cleaned, so it gets one that holds no content.
            Key key = new Key(name.high(), name.low());
            ReentrantLock lock = decoding.get(key, _ -> new ReentrantLock());
            lock.lock();
            try {
                model = models.getIfPresent(key);
                copy = model == null ? decode(key) : null;
            } finally {
                lock.unlock();
            }
        }
        model = copy != null ? copy.model : model;
        if (model != null && sharing != null && sharing.sharesBulk() && sharing.take(name, model.classes, true)) {
            return sharedCopyOf(model, name);
        }
        copy = copy != null ? copy : copyOf(Objects.requireNonNull(model), name);
        lent.put(copy.root, copy);
        return copy;
    }

    private Bulk sharedCopyOf(Bulk.Model model, Key name) {
        Bulk copy = model.shared;
        if (copy == null) {
            copy = copyOf(model, name);
            copy.isShared = values.store.protect(copy.root);
            lent.put(copy.root, copy);
            model.shared = copy;
        }
        return copy;
    }

    private static Bulk copyOf(Bulk.Model model, Key name) {
        Object[] nodes = model.snapshot.copy();
        @Nullable Object[] objects = new Object[model.identities.length];
        for (int i = 0; i < objects.length; i++) {
            objects[i] = nodes[model.identities[i]];
        }
        return new Bulk(nodes[nodes.length - 1], Arrays.asList(objects), model.snapshot, nodes, name, model);
    }

    private Bulk decode(Key name) {
        Decoder in = new Decoder(values, Envelope.spilled(name));
        Object root = Objects.requireNonNull(in.read(Slot.ANY));
        List<@Nullable Object> objects = objectsOf(root, in.remembered());
        PlainData data = PlainData.of(root, values);
        Snapshot snapshot = data == null ? null : data.snapshotOfRead(in);
        if (data != null && snapshot != null) {
            int[] identities = objects.stream()
                    .mapToInt(object ->
                            object == root ? data.objects().length - 1 : data.nodeOf(Objects.requireNonNull(object)))
                    .toArray();
            if (Arrays.stream(identities).allMatch(node -> node >= 0)) {
                Bulk.Model model = new Bulk.Model(snapshot, identities, data.classesOfNodes());
                models.put(name, model);
                return new Bulk(root, objects, snapshot, data.objects(), name, model);
            }
        }
        return new Bulk(root, objects, null, new Object[0], name, null);
    }

    /** Whether a copy is known to be as it was received. */
    boolean isUnchanged(Bulk copy) {
        if (copy.snapshot != null) {
            return copy.matchesSnapshot();
        }
        return Depth.walk(() -> {
            Encoder out = newEncoder(null);
            return encode(out, copy.root) && out.finishAsContent().equals(copy.name) && isInPlace(copy, out.numbered());
        });
    }

    /** Bytes alone do not show that two like objects have changed places. */
    private static boolean isInPlace(Bulk copy, @Nullable Map<Object, Integer> numbers) {
        int last = -1;
        for (Object object : copy.objects.inOrder.subList(0, copy.objects.inOrder.size() - 1)) {
            int number = numbers == null ? -1 : numbers.getOrDefault(object, -1);
            if (number <= last) {
                return false;
            }
            last = number;
        }
        return true;
    }
}
