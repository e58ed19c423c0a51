package dev.knotwork.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyCollectionsTest {
    private static final class Item extends KeyTable.Entry {
        final int weight;

        Item(Key key, int weight) {
            super(key);
            this.weight = weight;
        }
    }

    private final Random random = new Random(1);

    /** Many share their low half, so that only the high half tells them apart. */
    private List<Key> collidingKeys(int count) {
        return Stream.generate(() -> new Key(random.nextLong(), new Random(random.nextInt(count / 3)).nextLong()))
                .limit(count)
                .toList();
    }

    @Test
    void tableAgreesWithAMapAsItGrowsAndShrinks() {
        List<Key> keys = collidingKeys(9000);
        KeyTable<Item> table = new KeyTable<>();
        Map<Key, Item> map = new HashMap<>();
        for (int step = 0; step < 300_000; step++) {
            boolean growing = step / 75_000 % 2 == 0;
            Key key = keys.get(random.nextInt(keys.size()));
            Item item = table.get(key);
            assertThat(item).isSameAs(map.get(key));
            if (item == null && growing) {
                table.add(map.computeIfAbsent(key, _ -> new Item(key, 0)));
            } else if (item != null && (!growing || step % 4 == 0)) {
                table.remove(new Item(key, 0));
                assertThat(table.get(key)).isSameAs(item);
                table.remove(map.remove(key));
            }
            assertThat(table.size()).isEqualTo(map.size());
        }
        assertThat(table.values()).containsExactlyInAnyOrderElementsOf(map.values());
    }

    @Test
    void cacheNeverAnswersWithAnotherKeyAndKeepsToItsBudget() {
        List<Key> keys = collidingKeys(9000);
        KeyCache<Item> cache = new KeyCache<>(200_000, item -> item.weight);
        keys.forEach(key -> cache.put(new Item(key, 100 + random.nextInt(400))));

        keys.forEach(key -> assertThat(cache.get(key))
                .matches(item -> item == null || item.key().equals(key)));
        assertThat(keys.stream()
                        .map(cache::get)
                        .filter(Objects::nonNull)
                        .mapToLong(item -> item.weight)
                        .sum())
                .isBetween(150_000L, 200_000L);
        cache.clear();
        assertThat(keys).allMatch(key -> cache.get(key) == null);
    }

    @Test
    void cacheGivesUpItsOldestEntriesFirst() {
        KeyCache<Item> cache = new KeyCache<>(4 * 128, _ -> 1);
        List<Key> keys = LongStream.range(0, 40)
                .mapToObj(tag -> new Key(random.nextLong(), tag << 57))
                .toList();
        for (int count = 1; count <= keys.size(); count++) {
            cache.put(new Item(keys.get(count - 1), 1));

            assertThat(keys.stream().filter(key -> cache.get(key) != null))
                    .isEqualTo(keys.subList(Math.max(0, count - 4), count))
                    .isEqualTo(keys.stream().filter(cache::mayHave).toList());
        }
    }
}
