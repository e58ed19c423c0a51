package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SmallValuesTest {
    private final Random random = new Random(1);

    @Test
    void itNeverGivesAnotherKeysValueHoweverOftenItsRingTurns() {
        SmallValues cache = new SmallValues(128 << 10);
        // They meet in places and in top bits, and their values look like each other's records.
        List<Key> keys = Stream.generate(
                        () -> new Key((long) random.nextInt(3) << 48 | random.nextInt(4), random.nextInt(64)))
                .limit(400)
                .toList();
        int hits = 0;
        for (int step = 0; step < 50_000; step++) {
            Key key = keys.get(random.nextInt(keys.size()));
            long found = cache.find(key.high(), key.low());
            if (found == SmallValues.ABSENT) {
                cache.put(new Saved(key, valueOf(key)));
                found = cache.find(key.high(), key.low());
            } else {
                hits++;
            }
            assertThat(cache.value(found)).isEqualTo(valueOf(key));
        }
        assertThat(hits).isPositive();
    }

    @Test
    void itKeepsMostOfWhatFitsAndDropsOneShardsValuesAlone() {
        SmallValues cache = new SmallValues(64 << 20);
        List<Key> keys = Stream.generate(() -> new Key(random.nextLong(), random.nextLong()))
                .limit(10_000)
                .toList();
        keys.forEach(key -> cache.put(new Saved(key, new byte[200])));
        cache.removeRanges(key -> key.shard(2) == 1);

        List<Key> kept = keys.stream()
                .filter(key -> cache.find(key.high(), key.low()) != SmallValues.ABSENT)
                .toList();
        assertThat(kept).hasSizeGreaterThan(4_500).allMatch(key -> key.shard(2) == 0);
        cache.clear();
        assertThat(kept).allMatch(key -> cache.find(key.high(), key.low()) == SmallValues.ABSENT);
    }

    private static byte[] valueOf(Key key) {
        Random own = new Random(key.toString().hashCode());
        byte[] value = new byte[own.nextInt(1 << own.nextInt(13))];
        for (int i = 0; i < value.length; i += 8) {
            value[i] = (byte) own.nextInt(4);
        }
        return value;
    }
}
