package dev.knotwork.store;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Drops old results through the log, so alike on every replica. It goes in steps from the oldest on, since what is kept
 * is copied, and takes twice its room until the step ends.
 */
public final class Forget {
    /** Keeping a result copies it, and applying one entry should copy no more than about 64 MB. */
    private static final int KEYS_PER_ENTRY = 256;

    private Forget() {}

    /** Appends an entry to the replicated log, and returns once it is applied to the store in hand. */
    public interface Appender {
        void append(byte[] entry) throws IOException;
    }

    /**
     * What one step did. The sizes are those of keys and values.
     *
     * @param last nothing older than the time is left
     */
    public record Step(long dropped, long droppedBytes, long kept, long keptBytes, boolean last) {}

    /**
     * Drops the oldest of the results saved before a time, but for those that pass a test. Nothing that passes it is
     * ever lost, wherever a step stops and whatever runs beside it.
     *
     * @param beforeMillis not in the future, since all later results are dated no earlier
     * @param stepBytes about how much to look at
     */
    public static Step step(
            ResultStore store, Appender log, long beforeMillis, long stepBytes, BiPredicate<Key, byte[]> keep)
            throws IOException {
        // Keeping nothing raises the store's clock, so that no old result can arrive after the scan.
        log.append(keepEntry(List.of(), beforeMillis));
        Survey survey = new Survey(beforeMillis, stepBytes, keep);
        store.scan(survey);
        for (byte[] entry : entries(survey.cut, survey.kept)) {
            log.append(entry);
        }
        return new Step(
                survey.dropped, survey.droppedBytes, survey.kept.size(), survey.keptBytes, survey.cut == beforeMillis);
    }

    /** Finds where a step ends, and what it must keep. */
    private static final class Survey implements ResultStore.Visitor {
        final Set<Key> kept = new LinkedHashSet<>();
        long cut;
        long dropped;
        long droppedBytes;
        long keptBytes;
        private final long stepBytes;
        private final BiPredicate<Key, byte[]> keep;
        private long latest;

        Survey(long beforeMillis, long stepBytes, BiPredicate<Key, byte[]> keep) {
            this.cut = beforeMillis;
            this.stepBytes = stepBytes;
            this.keep = keep;
        }

        @Override
        public boolean visit(Key key, byte[] value, long savedMillis) {
            // A cut is by time, so it cannot fall between two results of the same millisecond.
            if (savedMillis >= cut || (savedMillis > latest && droppedBytes + keptBytes >= stepBytes)) {
                cut = Math.min(cut, savedMillis);
                return false;
            }
            latest = savedMillis;
            if (keep.test(key, value)) {
                kept.add(key);
                keptBytes += Key.BYTES + value.length;
            } else {
                dropped++;
                droppedBytes += Key.BYTES + value.length;
            }
            return true;
        }
    }

    /**
     * The entries that drop every result saved before a time, except for some keys. Only the last entry drops
     * anything, so <b>append it only when all the others are known to be applied</b>. Stopping early does no harm.
     *
     * @param keep keys that stay, and from then on count as newly saved. Those that are absent or young are ignored.
     */
    static List<byte[]> entries(long beforeMillis, Set<Key> keep) {
        List<byte[]> entries = new ArrayList<>();
        keep.stream()
                .gather(Gatherers.windowFixed(KEYS_PER_ENTRY))
                .forEachOrdered(keys -> entries.add(keepEntry(keys, beforeMillis)));
        entries.add(Frame.of(Frame.Kind.FORGET, 0, beforeMillis, ByteBuffer.allocate(0))
                .toEntry());
        return entries;
    }

    private static byte[] keepEntry(List<Key> keys, long beforeMillis) {
        ByteBuffer body = ByteBuffer.allocate(keys.size() * Key.BYTES);
        keys.forEach(key -> body.putLong(key.high()).putLong(key.low()));
        return Frame.of(Frame.Kind.KEEP, keys.size(), beforeMillis, body.flip()).toEntry();
    }

    static List<Key> keys(Frame keep) {
        ByteBuffer body = keep.body().duplicate();
        return Stream.generate(() -> new Key(body.getLong(), body.getLong()))
                .limit(keep.count())
                .toList();
    }
}
