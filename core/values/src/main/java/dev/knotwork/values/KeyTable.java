package dev.knotwork.values;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table for keys in flight, for one thread. It keeps 31 bits of each key beside the entry, so it finds a place,
 * closes a gap and grows without reading any entry, each of which would be a trip to memory.
 */
public final class KeyTable<E extends KeyTable.Entry> {
    private static final int LEAST_PLACES = 256;
    private static final int FREE = 0;

    public abstract static class Entry extends Keyed {
        protected Entry(Key key) {
            super(key);
        }
    }

    private int[] tags = new int[LEAST_PLACES];

    /** An array of any other type would read an entry's class as it is stored. */
    private @Nullable Object[] entries = new Object[LEAST_PLACES];

    private int size;

    public int size() {
        return size;
    }

    public @Nullable E get(Key key) {
        return get(key.high(), key.low());
    }

    /** The same, for the halves of a key. */
    @SuppressWarnings("unchecked")
    public @Nullable E get(long high, long low) {
        int tag = tagOf(low);
        for (int place = seek(tag, tag); tags[place] != FREE; place = seek(tag, place + 1)) {
            if (entries[place] instanceof Keyed entry && entry.low == low && entry.high == high) {
                return (E) entry;
            }
        }
        return null;
    }

    /** The entry that is almost surely this key's, if any. It is not read, and serves only for prefetching. */
    public @Nullable Object guess(long low) {
        int tag = tagOf(low);
        return entries[seek(tag, tag)];
    }

    /** Reads the place at which the search for a key begins, and returns any number made from that. */
    public long prefetch(Key key) {
        return prefetch(key.low());
    }

    /** The same, for the low half of a key. */
    public long prefetch(long low) {
        int place = wrap(tagOf(low));
        return tags[place] + (entries[place] == null ? 0L : 1L);
    }

    /** Adds an entry whose key is absent. */
    public void add(E entry) {
        if (++size > tags.length / 8 * 3) {
            resize(2 * tags.length);
        }
        put(tagOf(((Keyed) entry).low), entry);
    }

    /** Removes this very entry, if it is there. */
    public void remove(E entry) {
        int tag = tagOf(((Keyed) entry).low);
        int gap = seek(tag, tag);
        while (entries[gap] != entry) {
            if (tags[gap] == FREE) {
                return;
            }
            gap = seek(tag, gap + 1);
        }
        for (int place = wrap(gap + 1); tags[place] != FREE; place = wrap(place + 1)) {
            if (wrap(place - tags[place]) >= wrap(place - gap)) {
                tags[gap] = tags[place];
                entries[gap] = entries[place];
                gap = place;
            }
        }
        tags[gap] = FREE;
        entries[gap] = null;
        if (--size < tags.length / 64 && tags.length > LEAST_PLACES) {
            resize(tags.length / 2);
        }
    }

    /** A copy of the entries, in an order that depends only on what was done to the table. */
    public List<E> values() {
        return values(0, size);
    }

    /** A copy of up to so many entries, from a place on. Any number names a place. */
    @SuppressWarnings("unchecked")
    public List<E> values(int from, int most) {
        List<Object> values = new ArrayList<>(Math.min(size, most));
        for (int i = 0; i < entries.length && values.size() < most; i++) {
            Object entry = entries[wrap(from + i)];
            if (entry != null) {
                values.add(entry);
            }
        }
        return (List<E>) (List<?>) values;
    }

    /** Goes through the table a slice at a time. It meets each entry that stays throughout, and may meet one twice. */
    public final class Sweep {
        private int next;
        private int places = tags.length;

        public boolean isOver() {
            return next >= places;
        }

        /** The entries that belong in so many more places. */
        @SuppressWarnings("unchecked")
        public List<E> slice(int count) {
            next = tags.length < places ? 0 : next;
            places = tags.length;
            int end = Math.min(places, next + count);
            List<Object> slice = new ArrayList<>();
            // An entry may lie past its own place, and move back to it later.
            for (int place = next; place < end || tags[wrap(place)] != FREE; place++) {
                Object entry = entries[wrap(place)];
                if (entry != null) {
                    slice.add(entry);
                }
            }
            next = end;
            return (List<E>) (List<?>) slice;
        }
    }

    private void resize(int places) {
        int[] oldTags = tags;
        @Nullable Object[] oldEntries = entries;
        tags = new int[places];
        entries = new Object[places];
        for (int place = 0; place < oldTags.length; place++) {
            if (oldTags[place] != FREE) {
                put(oldTags[place], oldEntries[place]);
            }
        }
    }

    private void put(int tag, @Nullable Object entry) {
        int place = seek(FREE, wrap(tag));
        tags[place] = tag;
        entries[place] = entry;
    }

    /** The first place from here on that is free or has this tag. */
    private int seek(int tag, int from) {
        int place = wrap(from);
        while (tags[place] != tag && tags[place] != FREE) {
            place = wrap(place + 1);
        }
        return place;
    }

    private int wrap(int place) {
        return place & (tags.length - 1);
    }

    private static int tagOf(long low) {
        return (int) ((low * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) | Integer.MIN_VALUE;
    }
}
