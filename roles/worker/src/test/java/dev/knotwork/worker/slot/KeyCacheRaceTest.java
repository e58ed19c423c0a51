package dev.knotwork.worker.slot;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.Keyed;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Slots read the cache of results without a lock while the scheduler overwrites it. */
class KeyCacheRaceTest {
    private static final class Entry extends Keyed {
        Entry(Key key) {
            super(key);
        }
    }

    @Test
    void aReaderNeverGetsTheEntryThatTookItsKeysPlace() {
        Lincheck.runConcurrentTest(300, () -> {
            KeyCache<Entry> cache = new KeyCache<>(1024, _ -> 1);
            Entry wanted = new Entry(new Key(1, 0));
            Entry rival = new Entry(new Key(2, 0));
            Entry[] read = new Entry[1];
            cache.put(wanted);
            Threads.runTogether(() -> cache.put(rival), () -> read[0] = cache.get(wanted.key()));
            assertTrue(read[0] == null || read[0].key().equals(wanted.key()));
            assertSame(rival, cache.get(rival.key()));
        });
    }
}
