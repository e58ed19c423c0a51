package dev.knotwork.values;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table for keys in flight, for one thread. Entries are their own nodes, so a look-up misses the processor's
 * cache twice where a {@code HashMap} would four times.
 */
public final class KeyTable<E extends KeyTable.Entry> {
    private static final int LEAST_BUCKETS = 256;

    /** It can be in one table at a time. */
    public abstract static class Entry extends Keyed {
        private @Nullable Entry next;

        protected Entry(Key key) {
            super(key);
        }
    }

    private @Nullable Entry[] buckets = new Entry[LEAST_BUCKETS];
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
        Entry entry = buckets[bucket(low)];
        while (entry != null && (entry.low != low || entry.high != high)) {
            entry = entry.next;
        }
        return (E) entry;
    }

    /** Reads what looking for a key will need, and returns any number made from that. */
    public long prefetch(Key key) {
        return prefetch(key.low());
    }

    /** The same, for the low half of a key. */
    public long prefetch(long low) {
        Entry first = buckets[bucket(low)];
        return first == null ? 0 : first.low;
    }

    /** Adds an entry whose key is absent. */
    public void add(E entry) {
        if (++size > buckets.length / 2) {
            resize(2 * buckets.length);
        }
        link(entry);
    }

    /** Removes this very entry, if it is there. */
    public void remove(E removed) {
        Entry target = removed;
        int bucket = bucket(target.low);
        Entry previous = null;
        for (Entry entry = buckets[bucket]; entry != null; previous = entry, entry = entry.next) {
            if (entry == target) {
                if (previous == null) {
                    buckets[bucket] = entry.next;
                } else {
                    previous.next = entry.next;
                }
                entry.next = null;
                if (--size < buckets.length / 64 && buckets.length > LEAST_BUCKETS) {
                    resize(buckets.length / 2);
                }
                return;
            }
        }
    }

    /** A copy of the entries, in an order that depends only on what was done to the table. */
    @SuppressWarnings("unchecked")
    public List<E> values() {
        List<E> values = new ArrayList<>(size);
        for (Entry first : buckets) {
            for (Entry entry = first; entry != null; entry = entry.next) {
                values.add((E) entry);
            }
        }
        return values;
    }

    private void resize(int count) {
        List<E> entries = values();
        buckets = new Entry[count];
        entries.forEach(this::link);
    }

    private void link(Entry entry) {
        int bucket = bucket(entry.low);
        entry.next = buckets[bucket];
        buckets[bucket] = entry;
    }

    private int bucket(long low) {
        return (int) low & (buckets.length - 1);
    }
}
