package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.NodeMessage.Heat;
import dev.knotwork.values.Key;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The few keys with the most requests, this minute and the last. A key gets in by having several claimants at once. */
final class HotKeys {
    private static final int SIZE = 16;
    private static final long WINDOW_NANOS = 60_000_000_000L;

    private Map<Key, Long> current = new HashMap<>();
    private Map<Key, Long> previous = Map.of();
    private long floor = 1;
    private long windowEnd;

    /** By their low bits, the keys that may be in {@link #current}, so that few others need a look there. */
    private final BitSet suspects = new BitSet();

    void countIfHot(long high, long low) {
        if (suspects.get(bitOf(low))) {
            count(new Key(high, low), 0);
        }
    }

    /** Notes a request, the {@code nth} that met at the key, or 0 if it cannot get the key in. */
    void count(Key key, int nth) {
        if (current.computeIfPresent(key, (unused, requests) -> requests + 1) != null || nth <= floor) {
            return;
        }
        current.put(key, (long) nth);
        if (current.size() > SIZE) {
            Map.Entry<Key, Long> coldest = Collections.min(current.entrySet(), Map.Entry.comparingByValue());
            floor = coldest.getValue();
            current.remove(coldest.getKey());
        }
        suspects.clear();
        current.keySet().forEach(each -> suspects.set(bitOf(each.low())));
    }

    void tick(long now) {
        if (now >= windowEnd) {
            windowEnd = now + WINDOW_NANOS;
            previous = current;
            current = new HashMap<>();
            floor = 1;
        }
    }

    private static int bitOf(long low) {
        return (int) low & 1023;
    }

    List<Heat> list() {
        Map<Key, Long> both = new HashMap<>(previous);
        current.forEach((key, requests) -> both.merge(key, requests, Math::max));
        return both.entrySet().stream()
                .map(entry -> new Heat(entry.getKey(), entry.getValue()))
                .toList();
    }
}
