package dev.knotwork.values.call;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Abridged;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keys of recent calls whose arguments are mostly long passages, so that a duplicate does not hash a market again. A
 * call is found by its outline: all its other bytes, with the place and the serial number of each passage. Equal outlines
 * therefore stand for equal arguments. Any thread may use it.
 */
final class KnownKeys {
    private static final int MOST_OUTLINE_BYTES = 512;

    /** Hashing is about as quick as a look here, unless it has so many times more bytes to go through. */
    private static final int LEAST_SAVING = 4;

    private static final int BYTES_PER_CUT = Integer.BYTES + Long.BYTES;

    /** When all are long, they take about a hundredth of the heap. */
    private static final int PLACES =
            Integer.highestOneBit(Math.clamp(Runtime.getRuntime().maxMemory() >> 16, 256, 1 << 16));

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(Key function, byte[] outline, int cuts, Key key) {}

    private static final AtomicReferenceArray<@Nullable Entry> RECENT = new AtomicReferenceArray<>(PLACES);

    private KnownKeys() {}

    /** @param cuts in order, and not overlapping */
    static Key of(Key function, byte[] arguments, List<Abridged.Cut> cuts, BiFunction<Key, byte[], Key> hash) {
        int length = arguments.length;
        for (Abridged.Cut cut : cuts) {
            length -= cut.passage().length() - BYTES_PER_CUT;
        }
        if (length > MOST_OUTLINE_BYTES || length * LEAST_SAVING > arguments.length) {
            return hash.apply(function, arguments);
        }
        byte[] outline = outline(arguments, cuts, length);
        int place = (int) ((Arrays.hashCode(outline) * 0x9e3779b97f4a7c15L + function.low()) >>> 40) & (PLACES - 1);
        Entry known = RECENT.get(place);
        if (known != null
                && known.cuts == cuts.size()
                && known.function.equals(function)
                && Arrays.equals(known.outline, outline)) {
            return known.key;
        }
        Key key = hash.apply(function, arguments);
        RECENT.setRelease(place, new Entry(function, outline, cuts.size(), key));
        return key;
    }

    private static byte[] outline(byte[] arguments, List<Abridged.Cut> cuts, int length) {
        ByteBuffer outline = ByteBuffer.allocate(length);
        for (Abridged.Cut cut : cuts) {
            outline.putInt(cut.at()).putLong(cut.passage().serial());
        }
        int from = 0;
        for (Abridged.Cut cut : cuts) {
            outline.put(arguments, from, cut.at() - from);
            from = cut.at() + cut.passage().length();
        }
        return outline.put(arguments, from, arguments.length - from).array();
    }
}
