package dev.knotwork.values;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of saved values, bounded in bytes. One thread changes it, and any may read.
 *
 * <p>A key has four places, and new entries take them in turn, so what a run has moved on from goes first. Keys are random,
 * values never change, and a hot key that is pushed out costs one more request, so nothing is spent on tracking use.
 */
public final class KeyCache<E extends Keyed> {
    private static final int WAYS = 4;
    private static final int MOST_PLACES = 1 << 18;

    private final long maxBytes;
    private final ToIntFunction<E> weigher;

    /** For each place, its entry and then the bytes that a reader of that will want next, if any. */
    private final AtomicReferenceArray<@Nullable Object> entries;

    /** Seven more bits of each entry's key, or 0 for none, so that a miss seldom looks at an entry. */
    private final byte[] tags;

    private final int[] weights;

    /** For each four places, which was filled longest ago. */
    private final byte[] turns;

    private final LoneCounter bytes = new LoneCounter();
    private int hand;

    public KeyCache(long maxBytes, ToIntFunction<E> weigher) {
        this(maxBytes, 128, weigher);
    }

    /** @param leastBytes about the weight of the smallest entries */
    public KeyCache(long maxBytes, int leastBytes, ToIntFunction<E> weigher) {
        this.maxBytes = maxBytes;
        this.weigher = weigher;
        tags = new byte[Integer.highestOneBit(Math.clamp(maxBytes / leastBytes, WAYS, MOST_PLACES))];
        weights = new int[tags.length];
        turns = new byte[tags.length / WAYS];
        entries = new AtomicReferenceArray<>(2 * tags.length);
    }

    /** A hit needs a tag, a place, its entry and its bytes. So that those are two trips to memory, it reads them in pairs. */
    public @Nullable E get(Key key) {
        int first = firstPlace(key.low());
        byte tag = tag(key.low());
        Object firstEntry = entries.getAcquire(2 * first);
        for (int place = first; place < first + WAYS; place++) {
            if (tags[place] == tag) {
                E entry = asEntry(place == first ? firstEntry : entries.getAcquire(2 * place));
                if (entries.getPlain(2 * place + 1) instanceof byte[] contents) {
                    Prefetch.keep(Prefetch.firstLines(contents));
                }
                if (entry != null && entry.is(key)) {
                    return entry;
                }
            }
        }
        return null;
    }

    /** False if {@link #get} would give null. It reads only the tags, for a caller who expects a miss. */
    public boolean mayHave(Key key) {
        int first = firstPlace(key.low());
        byte tag = tag(key.low());
        for (int place = first; place < first + WAYS; place++) {
            if (tags[place] == tag) {
                return true;
            }
        }
        return false;
    }

    /** Reads what {@link #mayHave} will, and returns any number made from that. */
    public long prefetchTags(long low) {
        return tags[firstPlace(low)];
    }

    @SuppressWarnings("unchecked") // Only entries are stored at even indexes.
    private @Nullable E asEntry(@Nullable Object stored) {
        return (E) stored;
    }

    /** Reads the key's places, so that trips to memory for many keys can overlap. Returns any number made from that. */
    public long prefetch(Key key) {
        int first = firstPlace(key.low());
        return (long) tags[first]
                + weights[first]
                + turns[first / WAYS]
                + (entries.getPlain(2 * first) == null ? 0 : 1);
    }

    public void put(E entry) {
        put(entry, null);
    }

    /** @param contents bytes of the entry's that whoever gets it is about to read */
    public void put(E entry, byte @Nullable [] contents) {
        byte tag = tag(entry.low);
        int chosen = choose(firstPlace(entry.low), tag);
        evict(chosen);
        entries.setPlain(2 * chosen + 1, contents);
        entries.setRelease(2 * chosen, entry);
        tags[chosen] = tag;
        weights[chosen] = weigher.applyAsInt(entry);
        bytes.add(weights[chosen]);
        while (bytes.get() > maxBytes) {
            hand = (hand + 1) & (tags.length - 1);
            evict(hand);
        }
    }

    /** The first place that is free or has this tag, or else the one whose turn it is. */
    private int choose(int first, byte tag) {
        for (int place = first; place < first + WAYS; place++) {
            if (tags[place] == 0 || tags[place] == tag) {
                return place;
            }
        }
        return first + (turns[first / WAYS]++ & (WAYS - 1));
    }

    public void clear() {
        for (int place = 0; place < tags.length; place++) {
            evict(place);
        }
    }

    public void removeIf(Predicate<E> unwanted) {
        for (int place = 0; place < tags.length; place++) {
            E entry = tags[place] == 0 ? null : asEntry(entries.getPlain(2 * place));
            if (entry != null && unwanted.test(entry)) {
                evict(place);
            }
        }
    }

    private void evict(int place) {
        if (tags[place] != 0) {
            bytes.add(-weights[place]);
            tags[place] = 0;
            entries.setRelease(2 * place, null);
            entries.setPlain(2 * place + 1, null);
        }
    }

    private int firstPlace(long low) {
        return (int) low & (tags.length - WAYS);
    }

    private static byte tag(long low) {
        return (byte) ((low >>> 57) | 0x80);
    }
}
