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
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Each shard's copy is from before, within or after either forgetting. Only the first frees first answers. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void whatTheControlGroupKnowsToBeForgottenStaysSoAndLaterFirstAnswersStand(int seed) throws IOException {
        Random random = new Random(seed);
        try (Shards shards = new Shards()) {
            IntStream.range(0, 3 * RESULTS).forEach(number -> compute(shards, number));
            shards.forget(0, Forgetting.FirstAnswers.FREE);
            IntStream.range(3 * RESULTS, 6 * RESULTS).forEach(number -> shards.save(key(number), small(number)));
            int[] saved = IntStream.range(0, Shards.COUNT).map(shards::entries).toArray();
            shards.forget(0);
            boolean[] hasLater = new boolean[Shards.COUNT];
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                int entries = random.nextInt(1 + shards.entries(shard));
                hasLater[shard] = entries >= saved[shard];
                shards.restore(shard, entries);
            }

            mendDespiteStops(shards, random);

            for (int number = 0; number < 6 * RESULTS; number++) {
                if (number < 3 * RESULTS || Recomputable.is(small(number))) {
                    assertThat(shards.get(key(number))).as("result %d", number).isNull();
                } else if (hasLater[key(number).shard(Shards.COUNT)]) {
                    assertThat(shards.get(key(number))).isEqualTo(small(number));
                }
            }
        }
    }

    /** Every other one is a first answer. */
    private static byte[] small(int number) {
        byte[] first = Recomputable.unmarked(value(number));
        return number % 2 == 0 ? first : Recomputable.marked(first);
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

            assertThatThrownBy(() -> Mending.run(shards, stale, shards.cuts, new Random(1)))
                    .hasMessage(Forget.OVERTAKEN);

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
