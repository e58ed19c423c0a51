package dev.knotwork.values;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of saved values, bounded in bytes. One thread changes it, and any may read.
 *
 * <p>A key has four places, and a new entry takes one of them whatever was there. Keys are random, values never change,
 * and a hot key that is pushed out costs one more request, so nothing is spent on tracking use.
 */
public final class KeyCache<E extends Keyed> {
    private static final int WAYS = 4;
    private static final int MOST_PLACES = 1 << 18;

    private final long maxBytes;
    private final ToIntFunction<E> weigher;
    private final AtomicReferenceArray<@Nullable E> entries;

    /** Seven more bits of each entry's key, or 0 for none, so that a miss seldom looks at an entry. */
    private final byte[] tags;

    private final int[] weights;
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
        entries = new AtomicReferenceArray<>(tags.length);
    }

    public @Nullable E get(Key key) {
        int first = firstPlace(key.low());
        byte tag = tag(key.low());
        for (int place = first; place < first + WAYS; place++) {
            E entry = tags[place] == tag ? entries.getAcquire(place) : null;
            if (entry != null && entry.is(key)) {
                return entry;
            }
        }
        return null;
    }

    /** Reads the key's places, so that trips to memory for many keys can overlap. Returns any number made from that. */
    public long prefetch(Key key) {
        int first = firstPlace(key.low());
        return (long) tags[first] + weights[first] + (entries.getPlain(first) == null ? 0 : 1);
    }

    public void put(E entry) {
        int first = firstPlace(entry.low);
        byte tag = tag(entry.low);
        int chosen = first + (int) (entry.high & (WAYS - 1));
        for (int place = first; place < first + WAYS; place++) {
            if (tags[place] == 0 || tags[place] == tag) {
                chosen = place;
                break;
            }
        }
        evict(chosen);
        entries.setRelease(chosen, entry);
        tags[chosen] = tag;
        weights[chosen] = weigher.applyAsInt(entry);
        bytes.add(weights[chosen]);
        while (bytes.get() > maxBytes) {
            hand = (hand + 1) & (tags.length - 1);
            evict(hand);
        }
    }

    public void clear() {
        for (int place = 0; place < tags.length; place++) {
            evict(place);
        }
    }

    public void removeIf(Predicate<E> unwanted) {
        for (int place = 0; place < tags.length; place++) {
            E entry = tags[place] == 0 ? null : entries.getPlain(place);
            if (entry != null && unwanted.test(entry)) {
                evict(place);
            }
        }
    }

    private void evict(int place) {
        if (tags[place] != 0) {
            bytes.add(-weights[place]);
            tags[place] = 0;
            entries.setRelease(place, null);
        }
    }

    private int firstPlace(long low) {
        return (int) low & (tags.length - WAYS);
    }

    private static byte tag(long low) {
        return (byte) ((low >>> 57) | 0x80);
    }
}
