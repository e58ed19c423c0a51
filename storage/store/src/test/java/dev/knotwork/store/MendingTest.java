package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static dev.knotwork.store.Trees.assertWhole;
import static dev.knotwork.store.Trees.tree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import dev.knotwork.store.Trees.Tree;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Mending;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MendingTest {
    private static final int RESULTS = 12;

    private static IntStream seeds() {
        return IntStream.range(0, 25);
    }

    private static Ref<Tree> nested(int number) {
        return tree(number, List.of(tree(100 + number, List.of(tree(200 + number % 3, List.of())))));
    }

    private static byte[] compute(Shards shards, int number) {
        Trees trees = new Trees(shards);
        return shards.save(
                key(number), number % 5 == 0 ? trees.firstAnswer(nested(number)) : trees.encode(nested(number)));
    }

    @Test
    void whatCameOfFirstAnswersIsDroppedBeforeAnyIsFreedAndAgainOnceAllAre() throws IOException {
        try (Shards shards = new Shards()) {
            compute(shards, 0);
            shards.afterEntry = shard -> {
                if (shards.store(shard).marks().retiredBefore() > 0) {
                    assertThat(shards.drops).isPositive();
                }
            };

            shards.forget(0, Forgetting.FirstAnswers.FREE);

            assertThat(shards.drops).isEqualTo(2);
        }
    }

    /** The copies of the shards are from any moments, those in the middle of a forgetting included. */
    @ParameterizedTest
    @MethodSource("seeds")
    void afterARestoreEveryResultIsWholeOrCanBeSavedAgain(int seed) throws IOException {
        Random random = new Random(seed);
        try (Shards shards = new Shards()) {
            for (int round = 0; round < 2; round++) {
                for (int number = 0; number < RESULTS; number++) {
                    compute(shards, number);
                    if (random.nextInt(6) == 0) {
                        shards.forget(random.nextInt(30));
                    }
                }
                for (int shard = 0; shard < Shards.COUNT; shard++) {
                    shards.restore(shard, shards.entries(shard) - random.nextInt(1 + shards.entries(shard) / 2));
                }
                mendDespiteStops(shards, random);
                assertAllWhole(shards);

                // With no census, it trusts what earlier sweeps have recorded.
                shards.quiet = () -> false;
                shards.forget(1_000_000);
                shards.quiet = () -> true;
                assertAllWhole(shards);
            }
            IntStream.range(0, RESULTS).forEach(number -> assertWhole(shards, compute(shards, number)));
            shards.elect(random.nextInt(Shards.COUNT));
            shards.forget(random.nextInt(30));
            assertAllWhole(shards);
        }
    }

    @Test
    void aMendingThatAnotherHasOvertakenLeavesTheShardsServing() throws IOException {
        try (Shards shards = new Shards()) {
            compute(shards, 1);
            shards.restore(0, shards.entries(0));
            var inDoubt = Mending.Survey.of(shards).shards();
            shards.mend();
            long epoch = shards.epochs().epoch();
            // What a new control leader saw just before the old one resumed the shards.
            Mending.Survey stale = new Mending.Survey(epoch, inDoubt, epoch);

            assertThatThrownBy(() -> Mending.run(shards, stale)).hasMessage(Forget.OVERTAKEN);

            assertThat(shards.epochs().epoch()).isEqualTo(epoch);
            assertThat(Mending.Survey.of(shards).needsMending()).isFalse();
        }
    }

    private static void mendDespiteStops(Shards shards, Random random) throws IOException {
        shards.beforeEntry = _ -> {
            if (random.nextInt(60) == 0) {
                throw new IOException("stopped");
            }
        };
        try {
            shards.mend();
        } catch (IOException e) {
            assertThat(e).hasMessage("stopped");
        }
        shards.beforeEntry = _ -> {};
        shards.mend();
    }

    private static void assertAllWhole(Shards shards) {
        for (int number = 0; number < RESULTS; number++) {
            byte[] saved = shards.get(key(number));
            if (saved != null) {
                assertWhole(shards, saved);
            }
        }
    }

    @Test
    void itEndsNothingThatIsWhole() throws IOException {
        try (Shards shards = new Shards()) {
            List<byte[]> saved = IntStream.range(0, RESULTS)
                    .mapToObj(number -> compute(shards, number))
                    .toList();
            shards.restore(1, shards.entries(1));

            assertThat(shards.mend()).isZero();

            assertThat(IntStream.range(0, RESULTS).mapToObj(number -> shards.get(key(number))))
                    .containsExactlyElementsOf(saved);
        }
    }

    @Test
    void aValueSavedInPlaceOfAnEndedOneIsTheFirstFromThenOn() throws IOException {
        try (Shards shards = new Shards()) {
            compute(shards, 0);
            int home = key(0).shard(Shards.COUNT);
            shards.restore((home + 1) % Shards.COUNT, 0);
            shards.restore((home + 2) % Shards.COUNT, 0);
            assertThatThrownBy(() -> shards.forget(0)).hasMessageContaining("mend");
            shards.mend();

            assertThat(shards.save(key(0), value(1))).isEqualTo(value(1));
            assertThat(shards.save(key(0), value(2))).isEqualTo(value(1));
            shards.forget(0);
            assertThat(shards.get(key(0))).isEqualTo(value(1));
        }
    }
}
