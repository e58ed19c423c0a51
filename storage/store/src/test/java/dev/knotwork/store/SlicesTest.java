package dev.knotwork.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.store.forget.Forgetting.FirstAnswers;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.store.slice.Slices;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A copy that is made in fits and starts, while its source saves and forgets, ends up with the same answers. */
class SlicesTest {
    /** The upper half of the source's first shard. */
    private static final int SLICE = 1;

    private static final int SLICES = 2 * Shards.COUNT;

    private long applied;
    private long position;
    private boolean isDown;

    static IntStream seeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCopyAgreesWithItsSource(int seed, @TempDir Path dir) throws IOException {
        copyAndCompare(seed, dir, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCopyKeepsNothingThatItsSourceHasLost(int seed, @TempDir Path dir) throws IOException {
        copyAndCompare(seed, dir, true);
    }

    private void copyAndCompare(int seed, Path dir, boolean losses) throws IOException {
        Random random = new Random(seed);
        List<Key> keys = Stream.generate(() -> new Key(random.nextLong(), random.nextLong()))
                .limit(120)
                .toList();
        try (Shards source = new Shards();
                ResultStore copy = ResultStore.open(dir, Samples.TINY)) {
            source.quiet = random::nextBoolean;
            // A page may fall between any two entries of a forgetting.
            source.afterEntry = _ -> {
                isDown ^= random.nextInt(60) == 0;
                if (!isDown && random.nextInt(8) == 0) {
                    var _ = copyPage(source.store(0), copy, random);
                }
            };
            for (int step = 0; step < 1500; step++) {
                if (losses && random.nextInt(400) == 0) {
                    source.restore(0, random.nextBoolean() ? 0 : random.nextInt(source.entries(0) + 1));
                    position = 0;
                    source.mend();
                } else if (random.nextInt(250) == 0) {
                    source.forget(random.nextInt(200), random.nextInt(3) == 0 ? FirstAnswers.FREE : FirstAnswers.KEEP);
                } else if (!isDown && random.nextInt(40) == 0) {
                    var _ = copyPage(source.store(0), copy, random);
                } else {
                    source.now -= random.nextInt(2);
                    int call = random.nextInt(keys.size());
                    byte[] value = Samples.value(step);
                    source.save(keys.get(call), call % 4 == 0 ? value : Recomputable.marked(value));
                }
            }
            while (copyPage(source.store(0), copy, random) > 0) {}

            assertThat(copy.marks()).isEqualTo(source.store(0).marks());
            for (Key key : keys) {
                assertThat(copy.get(key)).isEqualTo(key.shard(SLICES) == SLICE ? source.get(key) : null);
            }
            assertThat(copy.count())
                    .isEqualTo(keys.stream()
                            .filter(key -> key.shard(SLICES) == SLICE && source.get(key) != null)
                            .count());
        }
    }

    @Test
    void aCopyThatMissedTheFreeingOfAFirstAnswerTakesItsSuccessor(@TempDir Path dir) throws IOException {
        Random random = new Random(1);
        Key key = Stream.generate(() -> new Key(random.nextLong(), random.nextLong()))
                .filter(any -> any.shard(SLICES) == SLICE)
                .findFirst()
                .orElseThrow();
        try (Shards source = new Shards();
                ResultStore copy = ResultStore.open(dir, Samples.TINY)) {
            source.save(key, Samples.value(1));
            while (copyPage(source.store(0), copy, random) > 0) {}
            source.forget(0, FirstAnswers.FREE);
            source.save(key, Samples.value(2));

            source.afterEntry = _ -> {
                if (source.store(0).marks().retiredBefore() == source.now) {
                    while (copyPage(source.store(0), copy, random) > 0) {}
                    assertThat(copy.get(key)).isEqualTo(Samples.value(2));
                }
            };
            source.forget(0);

            assertThat(copy.marks()).isEqualTo(source.store(0).marks());
        }
    }

    @Test
    void aCopyHasBothRecordsOfWhatItsSourceHasKeptAndNotYetCut(@TempDir Path dir) throws IOException {
        Random random = new Random(1);
        byte[] chunk = IntStream.iterate(0, i -> i + 1)
                .mapToObj(Samples::value)
                .filter(value -> Key.ofContent(value).shard(SLICES) == SLICE)
                .findFirst()
                .orElseThrow();
        try (Shards source = new Shards();
                ResultStore copy = ResultStore.open(dir, Samples.TINY)) {
            source.save(Key.ofContent(chunk), chunk);
            source.held = List.of(Key.ofContent(chunk));
            source.beforeEntry = _ -> {
                if (source.store(0).count() == 2) {
                    throw new IOException("killed");
                }
            };
            assertThatThrownBy(() -> source.forget(0)).hasMessage("killed");
            source.beforeEntry = _ -> {};
            source.give(0, new ShardOrder.Retire(source.store(0).marks().ticket() + 1, ++source.now));

            while (copyPage(source.store(0), copy, random) > 0) {}

            // A later cut may free the older record without asking who names it.
            assertThat(copy.count()).isEqualTo(2);
        }
    }

    @Test
    void aCopyThatIsInDoubtByItselfIsRefused(@TempDir Path dir) throws IOException {
        try (Shards source = new Shards();
                ResultStore copy = ResultStore.open(dir, Samples.TINY)) {
            copy.apply(0, ByteBuffer.wrap(Mending.doubt(copy.marks())));

            assertThatThrownBy(() -> copyPage(source.store(0), copy, new Random(1)))
                    .hasMessageContaining("empty their folders");
        }
    }

    /** Now and then the copy's leader is lost in the middle of a page, and its position with it. */
    private long copyPage(ResultStore source, ResultStore copy, Random random) throws IOException {
        Slices.Page page =
                source.slices().page(copy.slices().request(SLICE, SLICES, position), random.nextInt(1, 4000));
        for (byte[] entry : page.entries()) {
            if (random.nextInt(20) == 0) {
                position = 0;
                return Long.MAX_VALUE;
            }
            copy.apply(applied++, ByteBuffer.wrap(entry));
        }
        position = page.next();
        return page.bytesLeft();
    }
}
