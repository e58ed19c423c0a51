package dev.knotwork.cli.past;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Ref;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One number is planted somewhere in a random value. */
class ChangesTest {
    private static final int SEEDS = 300;
    private static final double PLANTED = 7e9;
    private static final LocalDate MONDAY = LocalDate.of(2027, 1, 4);

    private record Dated(LocalDate day, Object value) {}

    /** As in Guava's collections. */
    private static final class Hidden {
        @SuppressWarnings("UnusedVariable")
        private final transient Object state;

        Hidden(Object state) {
            this.state = state;
        }
    }

    /** Equal seeds give equal shapes. Every other number is the noise. */
    private static Object around(double number, long seed, LocalDate day, double noise) {
        Random random = new Random(seed);
        double[] vector = new double[1 + random.nextInt(3000)];
        Arrays.fill(vector, noise);
        vector[random.nextInt(vector.length)] = number;
        Object value = vector;
        for (int depth = random.nextInt(6); depth > 0; depth--) {
            value = switch (random.nextInt(6)) {
                case 0 -> new Dated(day, value);
                case 1 -> new Hidden(value);
                case 2 -> Map.of("EUR", value, "USD", noise);
                case 3 -> List.of(noise, value);
                case 4 -> Optional.of(value);
                default -> Ref.of(value);
            };
        }
        return value;
    }

    @Test
    void thePlantedMoveIsTheOnlyChange() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Object before = around(0, seed, MONDAY, 1);

            assertThat(Changes.between("r", before, around(0, seed, MONDAY, 1)).count())
                    .as("seed %d", seed)
                    .isZero();
            assertThat(Changes.between("r", before, around(PLANTED, seed, MONDAY, 1))
                            .listed())
                    .as("seed %d", seed)
                    .extracting(Changes.Change::move)
                    .containsExactly(PLANTED);
        }
    }

    @Test
    void thePlantedMoveIsShownAndSetsTheSizeAmongThousandsOfOthersAndANewDate() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Changes changes =
                    Changes.between("r", around(0, seed, MONDAY, 1), around(PLANTED, seed, MONDAY.plusDays(1), 2));

            assertThat(changes.size()).as("seed %d", seed).isBetween(PLANTED, PLANTED + 4000);
            assertThat(Reasons.some(changes)).as("seed %d", seed).anyMatch(line -> line.endsWith("0.0 -> 7.0E9"));
        }
    }

    @Test
    void aSearchFindsThePlantedNumberAndNoOther() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Object value = around(PLANTED, seed, MONDAY, 1);

            assertThat(Parts.hasLeaf(value, true, Double.valueOf(PLANTED)::equals))
                    .as("seed %d", seed)
                    .isTrue();
            assertThat(Parts.hasLeaf(value, true, Double.valueOf(2)::equals))
                    .as("seed %d", seed)
                    .isFalse();
        }
    }

    @Test
    void aSearchReadsAllOfALongListThatHoldsItself() {
        List<Object> list = new ArrayList<>(IntStream.range(0, 50_000).boxed().toList());
        list.add(list);

        assertThat(Parts.hasLeaf(list, false, Integer.valueOf(49_999)::equals)).isTrue();
        assertThat(Parts.hasLeaf(list, false, Integer.valueOf(-1)::equals)).isFalse();
    }
}
