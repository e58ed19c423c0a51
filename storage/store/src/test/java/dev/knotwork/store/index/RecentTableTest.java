package dev.knotwork.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Hashes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A table finds what it was given, whenever its piles are settled. An entry's position here is its number. */
class RecentTableTest {
    private static final long END = Hashes.firstOf(Hashes.PARTITIONS);

    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void findsAndSpillsEveryEntryOnce(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] hashes = hashes(random);
        int copiedAt = random.nextInt(hashes.length);
        try (RecentTable first = new RecentTable(copiedAt + 1, 0);
                RecentTable table = new RecentTable(hashes.length, 0)) {
            table.add(1, 1);
            table.reusedFrom(0);
            add(first, hashes, 0, copiedAt);
            if (random.nextBoolean()) {
                first.anyPosition(0);
            }
            first.copyTo(table);
            add(table, hashes, copiedAt, hashes.length);

            Entries spilled = new Entries(0);
            IntStream.range(0, Hashes.PARTITIONS).forEach(partition -> table.collect(partition, spilled));
            assertThat(IntStream.range(0, spilled.size())
                            .map(i -> (int) spilled.position(i))
                            .sorted()
                            .toArray())
                    .isEqualTo(IntStream.range(0, hashes.length).toArray());
            spilled.sort();
            assertThat(IntStream.range(0, spilled.size())
                            .filter(i -> spilled.hash(i) != hashes[(int) spilled.position(i)]))
                    .isEmpty();
            assertThat(table.count()).isEqualTo(hashes.length);
            assertThat(IntStream.range(0, hashes.length).filter(i -> !finds(table, hashes, i)))
                    .isEmpty();
        }
    }

    @Property(tries = 30, seed = "2", shrinking = ShrinkingMode.OFF)
    void aReaderMaySettleItWhileTheWriterAdds(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] hashes = hashes(random);
        AtomicInteger added = new AtomicInteger(random.nextInt(1, hashes.length));
        try (RecentTable table = new RecentTable(hashes.length, 0)) {
            add(table, hashes, 0, added.get());
            CompletableFuture<Boolean> read = CompletableFuture.supplyAsync(() ->
                    IntStream.range(0, 1_000).allMatch(_ -> finds(table, hashes, added.get() - 1)));
            for (int i = added.get(); i < hashes.length; i = added.incrementAndGet()) {
                add(table, hashes, i, i + 1);
            }
            assertThat(read.join()).isTrue();
            assertThat(IntStream.range(0, hashes.length).filter(i -> !finds(table, hashes, i)))
                    .isEmpty();
        }
    }

    /** Some crowd at the table's end, so that they wrap around, and at times so many share a stretch that its region fills. */
    private static long[] hashes(SplittableRandom random) {
        long[] hashes = random.longs(random.nextInt(2, 30_000), 0, END).toArray();
        long crowded = random.nextLong(END - END / 8);
        int crowd = random.nextInt(4) == 0 ? hashes.length / 6 : 0;
        for (int i = 0; i < crowd; i++) {
            hashes[random.nextInt(hashes.length)] = crowded + random.nextLong(END / 8);
        }
        for (int i = 0; i < 20; i++) {
            hashes[random.nextInt(hashes.length)] = END - random.nextInt(1, 10);
        }
        return hashes;
    }

    private static void add(RecentTable table, long[] hashes, int from, int to) {
        long[] positions = IntStream.range(from, to).asLongStream().toArray();
        table.addAll(Arrays.copyOfRange(hashes, from, to), positions, to - from);
    }

    private static boolean finds(RecentTable table, long[] hashes, int number) {
        return Arrays.stream(table.positions(hashes[number]))
                        .filter(found -> found == number)
                        .count()
                == 1;
    }
}
