package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParkedThreadsTest {
    @Test
    void itListsExactlyThoseThatWereAddedAndNotRemoved() {
        ParkedThreads<Integer> parked = new ParkedThreads<>();
        var slots = List.of(parked.newAdder(), parked.newAdder(), parked.newAdder());
        Map<Integer, ParkedThreads<Integer>.Entry> entries = new HashMap<>();
        Random random = new Random(1);
        for (int thread = 0; thread < 1000; thread++) {
            entries.put(thread, slots.get(random.nextInt(slots.size())).add(thread));
            while (!entries.isEmpty() && random.nextInt(100) < 48) {
                List<Integer> listed = new ArrayList<>(entries.keySet());
                entries.remove(listed.get(random.nextInt(listed.size()))).remove();
            }
            assertThat(parked.stream()).containsExactlyInAnyOrderElementsOf(entries.keySet());
        }
    }
}
