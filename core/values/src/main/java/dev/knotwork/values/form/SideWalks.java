package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Walks over one part of a value by itself, to compare it or to find its place. */
public final class SideWalks {
    private SideWalks() {}

    /** The digest of a value, with the content of its constants spelled out; or null if it cannot be encoded. */
    static @Nullable Key tryDigest(Values values, @Nullable Object value) {
        return tryDigest(values, value, null);
    }

    static @Nullable Key tryDigest(Values values, @Nullable Object value, @Nullable Runnable meter) {
        Encoder out = new Encoder(values, null, Envelope.VALUE, 0, 0);
        out.meter = meter;
        out.naming = Constants.Naming.NONE;
        if (!values.isReleased()) {
            out.skipUnseen();
        }
        return tryDigest(out, value);
    }

    /** The same, with all that a function may not change. */
    public static @Nullable Key tryDigestOfChanges(Values values, @Nullable Object value) {
        Encoder out = new Encoder(values, null, Envelope.VALUE, 0, 0);
        out.naming = Constants.Naming.NONE;
        out.skipHarmless();
        return tryDigest(out, value);
    }

    private static @Nullable Key tryDigest(Encoder out, @Nullable Object value) {
        try {
            return Depth.walk(() -> digestOf(out, value));
        } catch (Refusal _) {
            return null;
        }
    }

    /** A digest that is the same for a value and its {@link Copies copy}, whichever lazy fields are filled. No getter runs. */
    static Key stateOf(Values values, Object value) {
        Encoder out = forCopies(values);
        Objects.requireNonNull(out.comparison).skipsLazy = true;
        return digestOf(out, value);
    }

    static Encoder forCopies(Values values) {
        Encoder out = new Encoder(values, null, Envelope.VALUE, 0, 0);
        out.naming = Constants.Naming.UNCHANGING;
        out.skipUnseen();
        return out;
    }

    /** The encoding of an object in which each of its parts stands for all that are like it. */
    static byte[] outlineOf(Encoder out, Object value) {
        Encoder alone = new Encoder(out.values, null, Envelope.VALUE, Content.MAX_REF_BYTES, out.depth);
        alone.equalParts = out.equalParts();
        alone.outlineDepth = out.depth;
        alone.keepsSplitPoints = out.keepsSplitPoints;
        alone.tables = out.tables;
        alone.comparison = out.comparison;
        alone.holder = out.holder;
        alone.naming = out.naming;
        alone.write(value, Slot.ANY);
        var _ = alone.takeUnsynced(); // The encoding itself will wait for that.
        return alone.finish();
    }

    /** The digest of a part of the value, taken by itself. */
    private static Key digestOf(Encoder out, @Nullable Object part) {
        return ViewTies.settle(() -> {
            Encoder alone = branch(out);
            alone.write(part, Slot.ANY);
            return Key.ofContent(alone.finish());
        });
    }

    /** Whether a part of an object encodes like that of its twin, where each may refer back, as a view does. */
    static boolean areAlike(
            Encoder out, Object part, Object owner, @Nullable Object otherPart, Object twin, Copies copies) {
        Encoder both = branch(out);
        IdentityHashMap<Object, Integer> around = both.open == null ? new IdentityHashMap<>() : both.open;
        around.putIfAbsent(owner, around.size());
        for (Object original : List.copyOf(around.keySet())) {
            Object copy = original == owner ? twin : copies.known(original);
            if (copy != null) {
                around.put(copy, around.get(original));
            }
        }
        both.open = around;
        both.sorted = null;
        both.originals = null;
        both.naming = out.namesConstants() || out.naming == Constants.Naming.AS_RELEASED
                ? Constants.Naming.UNCHANGING
                : out.naming;
        Comparison fills = out.forms.isReleased() ? both.comparisonOfFills() : out.comparison;
        Key digest = digestOf(both, part);
        return fills == null
                ? digest.equals(digestOf(both, otherPart))
                : fills.amongCopies(() -> digest.equals(digestOf(both, otherPart)));
    }

    /** An encoder that stores nothing, for a part that may refer to the objects around it. */
    private static Encoder branch(Encoder out) {
        Encoder alone = new Encoder(out.values, null, Envelope.VALUE, Content.MAX_REF_BYTES, out.depth);
        alone.meter = out.meter;
        alone.sorted = out.sorted;
        alone.open = out.open == null ? null : new IdentityHashMap<>(out.open);
        alone.forms = out.forms;
        alone.naming = out.naming;
        alone.holder = out.holder;
        alone.comparison = out.comparison;
        alone.ofFills = out.ofFills;
        alone.isContent = out.isContent;
        alone.constant = out.constant == null ? null : new ConstantDigest.Walk(null);
        alone.originals = out.comparison == null ? null : out.originals;
        return alone;
    }

    /**
     * Puts the entries of a collection that has no order of its own in the order of their keys' encodings.
     *
     * @param entries runs of {@code width} values, each starting with its key
     */
    static Object[] sort(Encoder out, Object collection, Object[] entries, int width, Slot keys) {
        // Sorting encodes each key once more, which would double at every level of nested sets if it were not kept.
        if (out.sorted == null) {
            out.sorted = new IdentityHashMap<>();
        }
        Object[] result = out.sorted.get(collection);
        if (result != null) {
            return result;
        }
        record Ranked(byte[] rank, int at) {}
        List<Ranked> order = new ArrayList<>();
        for (int at = 0; at < entries.length; at += width) {
            Encoder alone = branch(out);
            // The order must not depend on which lazy fields this JVM has filled.
            alone.constant = out.constant == null ? null : new ConstantDigest.Walk(Set.of());
            alone.write(entries[at], keys);
            order.add(new Ranked(alone.finish(), at));
        }
        order.sort((a, b) -> Arrays.compare(a.rank, b.rank));
        result = new Object[entries.length];
        for (int i = 0; i < order.size(); i++) {
            System.arraycopy(entries, order.get(i).at, result, i * width, width);
        }
        out.sorted.put(collection, result);
        return result;
    }
}
