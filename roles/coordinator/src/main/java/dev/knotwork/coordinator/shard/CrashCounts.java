package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.values.Key;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The crash counts of a shard's keys, which outlast their claims for a while. */
final class CrashCounts {
    private static final long KEPT_NANOS = 300_000_000_000L;
    private static final int MOST_KEYS = 200_000;
    private static final int FILTER_MASK = (1 << 19) - 1;

    private record Mark(CrashCount crashes, long until) {}

    /** Those that run out soonest come first. */
    private final SequencedMap<Key, Mark> marks = new LinkedHashMap<>();

    /**
     * A bit for each key that has been marked since none was. One lost worker marks thousands, and every claim is then
     * looked up for minutes. This fits the processor's cache, which the map does not.
     */
    private final BitSet filter = new BitSet();

    boolean has(long high, long low) {
        return filter.get((int) low & FILTER_MASK) && marks.containsKey(new Key(high, low));
    }

    CrashCount of(Key key) {
        Mark mark = marks.get(key);
        return mark == null ? CrashCount.NONE : mark.crashes();
    }

    /** Raises a key's count to at least this, and returns it. */
    CrashCount raise(Key key, CrashCount told, long now) {
        CrashCount crashes = of(key).max(told);
        marks.putLast(key, new Mark(crashes, now + KEPT_NANOS));
        filter.set((int) key.low() & FILTER_MASK);
        if (marks.size() > MOST_KEYS) {
            marks.pollFirstEntry();
        }
        return crashes;
    }

    void expire(long now) {
        while (!marks.isEmpty() && marks.firstEntry().getValue().until() <= now) {
            marks.pollFirstEntry();
        }
        if (marks.isEmpty()) {
            filter.clear();
        }
    }
}
