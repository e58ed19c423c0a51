package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.content.Envelope;
import java.lang.reflect.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of a large result that can change, for all the callers that are proved only to read it. A copy for each
 * would take longer than most calls that read a table of megabytes.
 */
public final class SharedResults {
    /** Anything shorter is copied about as quickly as its caller is found. */
    private static final int MIN_BYTES = 48 << 10;

    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /**
     * @param parts see {@link PlainData#classesOfNodes}. It is null if nobody may share the result.
     * @param copy null until a caller has only read it
     */
    private record Known(
            Slot slot,
            @Nullable Set<String> parts,
            @Nullable Object copy,
            int kilobytes) {}

    private final Values values;

    /** By the identity of the outcome, so an entry goes when that leaves the process's cache. */
    private final Cache<byte[], Known> cache = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .maximumWeight(MOST_BYTES >> 10)
            .<byte[], Known>weigher((_, each) -> each.kilobytes)
            .executor(Runnable::run)
            .build();

    SharedResults(Values values) {
        this.values = values;
    }

    public static boolean suits(byte[] outcome) {
        return Envelope.isValue(outcome)
                && Envelope.kind(outcome) == Envelope.VALUE
                && Envelope.length(outcome) >= MIN_BYTES;
    }

    /** Reads a result that {@link #suits} for the stub of a function, which is on this thread's stack and returns it. */
    public @Nullable Object read(byte[] outcome, Slot slot, Method function) {
        Known known = cache.getIfPresent(outcome);
        if (known != null) {
            if (known.slot != slot || known.parts == null || !values.statics.callerOnlyReads(function, known.parts)) {
                return values.results.read(outcome, slot);
            }
            if (known.copy != null) {
                return known.copy;
            }
        }
        Decoder in = Decoder.ofOutcome(values, outcome);
        Object result = in.read(slot);
        PlainData data = in.mutablesRead == 0 ? null : PlainData.of(result, values);
        Set<String> parts = data != null && data.isAllNewIn(in) ? data.classesOfNodes() : null;
        long bytes = data == null ? 0 : data.heapBytes();
        boolean isShared = parts != null
                && bytes <= MOST_BYTES / 2
                && values.statics.callerOnlyReads(function, parts)
                && values.store.protect(result);
        cache.put(
                outcome,
                isShared
                        ? new Known(slot, parts, result, (int) (bytes >> 10))
                        : new Known(slot, bytes <= MOST_BYTES / 2 ? parts : null, null, 1));
        return result;
    }

    /** The shared copy if there is one, for code that changes nothing and whose mistakes do no harm. */
    public @Nullable Object peek(byte[] outcome, Slot slot) {
        Known known = cache.getIfPresent(outcome);
        return known != null && known.slot == slot ? known.copy : null;
    }
}
