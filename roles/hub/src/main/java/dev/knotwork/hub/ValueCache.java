package dev.knotwork.hub;

import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.Keyed;
import dev.knotwork.values.Prefetch;
import dev.knotwork.values.content.ChunkStore;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The saved values that a hub can answer with by itself. */
final class ValueCache {
    /** What a large value costs beside its bytes. */
    private static final int ENTRY_BYTES = 64;

    private static final long MOST_SMALL_BYTES = 128 << 20;

    final SmallValues small;
    private final KeyCache<Large> large;
    private final KeyCache<Large> readOnce = new KeyCache<>(4 << 20, _ -> ENTRY_BYTES);

    /** By their low bits, the keys that may have large values. While those are few, it spares each claim a trip to memory. */
    private final BitSet largeKeys = new BitSet();

    private static final class Large extends Keyed {
        final byte[] value;

        Large(Key key, byte[] value) {
            super(key);
            this.value = value;
        }
    }

    ValueCache(long bytes) {
        long smallBytes = Math.min(bytes / 2, MOST_SMALL_BYTES);
        small = new SmallValues(smallBytes);
        large = new KeyCache<>(bytes - smallBytes, CommitGate.LARGE_BYTES, entry -> ENTRY_BYTES + entry.value.length);
    }

    /** Reads what the messages of a batch will need, so that the cache misses overlap. */
    void expect(MessageBatch batch) {
        long sum = 0;
        long claims = batch.all(MessageBatch.CLAIM);
        for (long rest = claims | batch.all(MessageBatch.SAVED) | batch.all(MessageBatch.WON);
                rest != 0;
                rest &= rest - 1) {
            sum += small.prefetchPlaces(batch.low(Long.numberOfTrailingZeros(rest)));
        }
        for (long rest = claims; rest != 0; rest &= rest - 1) {
            int i = Long.numberOfTrailingZeros(rest);
            sum += small.prefetchValue(batch.high(i), batch.low(i));
        }
        Prefetch.keep(sum);
    }

    boolean hasLarge(long high, long low) {
        return largeKeys.get(bitOf(low)) && large.get(new Key(high, low)) != null;
    }

    byte @Nullable [] get(Key key) {
        long position = small.find(key.high(), key.low());
        if (position != SmallValues.ABSENT) {
            return small.value(position);
        }
        Large entry = large.get(key);
        return entry == null ? null : entry.value;
    }

    void put(Saved saved) {
        if (saved.value().length < CommitGate.LARGE_BYTES) {
            small.put(saved);
        } else {
            large.put(new Large(saved.key(), saved.value()));
            largeKeys.set(bitOf(saved.key().low()));
        }
    }

    /** Takes a {@link Saved} of a batch. */
    void put(MessageBatch batch, int i) {
        if (batch.valueLength(i) < CommitGate.LARGE_BYTES) {
            small.put(batch.bytes(), batch.start(i), batch.end(i), batch.valueLength(i));
        } else {
            put(new Saved(batch.key(i), batch.value(i)));
        }
    }

    /**
     * Workers that share large chunks ask for each only once, and keeping those would cost long collections. So such a chunk
     * is kept from the second time that it is read through here.
     *
     * @param read it was read from its shard, and not committed here
     */
    boolean mayBeWantedAgain(Saved saved, boolean read) {
        if (saved.value().length < ChunkStore.MAX_BYTES / 2 || readOnce.get(saved.key()) != null) {
            return true;
        }
        if (read) {
            readOnce.put(new Large(saved.key(), new byte[0]));
        }
        return false;
    }

    /** See {@link SmallValues#removeRanges}. */
    void removeRanges(Predicate<Key> chosen) {
        small.removeRanges(chosen);
        large.removeIf(entry -> chosen.test(entry.key()));
    }

    void clear() {
        small.clear();
        large.clear();
        largeKeys.clear();
    }

    private static int bitOf(long low) {
        return (int) low & 0xffff;
    }
}
