package dev.knotwork.values.form;

import dev.knotwork.Ref;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the program may still hold of a {@code Ref}'s content once the collector has dropped that. The next copy takes those objects
 * again, so that each stays one.
 */
final class Survivors {
    private static final class Entry extends WeakReference<@Nullable Object> {
        final int number;

        Entry(@Nullable Object object, int number) {
            super(object);
            this.number = number;
        }
    }

    private static final Comparator<Entry> BY_NUMBER = Comparator.comparingInt(entry -> entry.number);
    private static final Cleaner CLEANER = Cleaner.create();

    private final List<Ref<?>> refs;

    private volatile List<Entry> entries;

    private Survivors(List<Entry> entries, List<Ref<?>> refs) {
        this.entries = entries;
        this.refs = refs;
    }

    static @Nullable Survivors of(RefPlaces places, boolean isMutable, Forms forms) {
        List<Entry> entries = new ArrayList<>();
        List<@Nullable Object> all = places.inOrder();
        for (int number = 0; isMutable && number < all.size(); number++) {
            Object each = all.get(number);
            if (each != null && RefPlaces.hasIdentity(each, forms)) {
                entries.add(new Entry(each, number));
            }
        }
        if (entries.isEmpty() && places.refs.isEmpty()) {
            return null;
        }
        Survivors survivors = new Survivors(entries, places.refs);
        // The entries may outweigh the content, so they go with it. The action must not lead to the Refs, which may
        // lead back.
        WeakReference<Survivors> weak = new WeakReference<>(survivors);
        CLEANER.register(places, () -> prune(weak.get()));
        return survivors;
    }

    private static void prune(@Nullable Survivors survivors) {
        if (survivors != null) {
            survivors.entries = survivors.entries.stream()
                    .filter(entry -> !entry.refersTo(null))
                    .toList();
        }
    }

    /** Those in the content, which know their own survivors. */
    List<Ref<?>> refs() {
        return refs;
    }

    @Nullable
    Object at(int number) {
        List<Entry> known = entries;
        int index = known.isEmpty() ? -1 : Collections.binarySearch(known, new Entry(null, number), BY_NUMBER);
        return index < 0 ? null : known.get(index).get();
    }

    boolean hasAny() {
        return entries.stream().anyMatch(entry -> !entry.refersTo(null));
    }
}
