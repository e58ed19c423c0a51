package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.content.Envelope;
import org.jspecify.annotations.Nullable;

/** Gives each further reader of a mutable result its copy from a {@link Snapshot}, which is much quicker than decoding. */
public final class ResultCopies {
    /** Anything shorter is about as quick to decode. */
    private static final int MIN_BYTES = 2048;

    /**
     * Most results have one reader, so the second takes the snapshot.
     *
     * @param snapshot null after the first reading, and if the result is not {@link PlainData}
     */
    private record Known(
            Slot slot, boolean isTried, @Nullable Snapshot snapshot) {}

    private final Values values;

    /** By the identity of the outcome, so an entry goes when that leaves the process's cache. It is made when first needed. */
    private volatile @Nullable Cache<byte[], Known> cache;

    ResultCopies(Values values) {
        this.values = values;
    }

    /** Reads a result that holds none of its call's arguments. The outcome's bytes must never change. */
    public @Nullable Object read(byte[] outcome, Slot slot) {
        if (Envelope.length(outcome) < MIN_BYTES) {
            return Decoder.ofOutcome(values, outcome).read(slot);
        }
        Cache<byte[], Known> known = cache;
        Known before = known == null ? null : known.getIfPresent(outcome);
        if (before != null && before.slot == slot && before.snapshot != null) {
            Object[] copy = before.snapshot.copy();
            return copy[copy.length - 1];
        }
        Decoder in = Decoder.ofOutcome(values, outcome);
        Object result = in.read(slot);
        // An array of primitives is decoded as quickly as it is copied.
        if (in.mutablesRead == 0
                || in.hasCapacities
                || (result != null && result.getClass().isArray() && !(result instanceof Object[]))) {
            return result;
        }
        known = known != null ? known : makeCache();
        if (before == null) {
            known.asMap().putIfAbsent(outcome, new Known(slot, false, null));
        } else if (!before.isTried && known.asMap().replace(outcome, before, new Known(slot, true, null))) {
            PlainData data = PlainData.of(result, values);
            known.put(outcome, new Known(slot, true, data == null ? null : data.snapshotOfRead(in)));
        }
        return result;
    }

    private synchronized Cache<byte[], Known> makeCache() {
        Cache<byte[], Known> known = cache;
        if (known == null) {
            cache = known = Caffeine.newBuilder()
                    .weakKeys()
                    .softValues()
                    .maximumWeight(Snapshot.MOST_BYTES >> 10)
                    .<byte[], Known>weigher((_, each) -> each.snapshot == null ? 1 : each.snapshot.kilobytes())
                    .executor(Runnable::run)
                    .build();
        }
        return known;
    }
}
