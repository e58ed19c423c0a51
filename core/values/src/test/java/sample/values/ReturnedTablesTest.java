package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A hash table that a call returns takes later keys in the order that its original would. */
class ReturnedTablesTest {
    private final Trip trip = new Trip();

    /** Adds and removes keys that crowd a few buckets, and returns those that are left. */
    @SuppressWarnings("unchecked")
    private static Set<Integer> churn(Object table, long seed, int steps) {
        Random random = new Random(seed);
        Set<Integer> keys = table instanceof Map ? ((Map<Integer, ?>) table).keySet() : (Set<Integer>) table;
        for (int step = 0; step < steps; step++) {
            int key = 64 * random.nextInt(-40, 40) + random.nextInt(3);
            if (random.nextInt(4) == 0) {
                keys.remove(key);
            } else if (table instanceof Map) {
                ((Map<Integer, Integer>) table).merge(key, 1, Integer::sum);
            } else {
                keys.add(key);
            }
        }
        return keys;
    }

    /** A third reader's copy may come from a snapshot. */
    private void growsAlike(Supplier<Object> table, long seed, int steps) throws Throwable {
        byte[] outcome = trip.there.receive(trip.encode(0)).encodeResult(table.get());
        for (int reader = 0; reader < 3; reader++) {
            Object original = table.get();
            Object copy = trip.here.decodeOutcome(outcome);
            assertThat(new ArrayList<>(churn(copy, seed, steps)))
                    .isEqualTo(new ArrayList<>(churn(original, seed, steps)));
            assertThat(original).isEqualTo(copy);
        }
    }

    @Test
    void oneWhoseBucketsAreTrees() throws Throwable {
        for (int round = 0; round < 200; round++) {
            int seed = round;
            float load = seed % 3 == 0 ? 0.9f : 0.75f;
            growsAlike(
                    () -> {
                        Object table = seed % 2 == 0 ? new HashMap<>(16, load) : new HashSet<>(16, load);
                        var _ = churn(table, seed, 4 * seed);
                        return table;
                    },
                    -seed,
                    100);
        }
    }

    @Test
    void aConcurrentOneThatIsSizedAndEmpty() throws Throwable {
        growsAlike(() -> new ConcurrentHashMap<>(1000), 1, 10);
        growsAlike(() -> ConcurrentHashMap.newKeySet(1000), 1, 10);
    }

    @Test
    void aTreeWhoseKeysHashOtherwiseKeepsItsOrderAndFindsThem() throws Throwable {
        Map<Object, Integer> table = new HashMap<>(64, 100f);
        for (int i = 0; i < 1000; i++) {
            table.put(new int[] {i}, i);
        }
        Map<?, ?> copy = (Map<?, ?>)
                trip.here.decodeOutcome(trip.there.receive(trip.encode(0)).encodeResult(table));
        assertThat(copy.values().toArray()).isEqualTo(table.values().toArray());
        assertThat(copy.keySet()).allMatch(copy::containsKey);
    }
}
