package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class RoundTripTest {
    private final Trip trip = new Trip();

    @Property(tries = 5000, seed = "1")
    void aCopyLooksLikeTheOriginal(@ForAll long seed) throws Throwable {
        Object value = new Samples(seed).any(3);
        String original = Observer.observe(value);
        assertThat(Observer.observe(trip.copy(value))).isEqualTo(original);
        assertThat(Observer.observe(trip.there.decodeOutcome(trip.here.encodeResult(value))))
                .isEqualTo(original);
        assertThat(trip.there.describeArguments(trip.encode(value))).hasSizeLessThan(500);
    }

    /** Each line is a seed, and the bytes that the first release wrote for its sample. There is one for each class. */
    @ParameterizedTest
    @CsvFileSource(resources = "/released-values.txt", delimiter = ' ')
    void valuesOfTheFirstFormatAreStillRead(long seed, String hex) {
        assertThat(Observer.observe(trip.there.decodeArguments(HexFormat.of().parseHex(hex))[0]))
                .isEqualTo(Observer.observe(new Samples(seed).any(1)));
    }

    @Property(tries = 500, seed = "2")
    void valuesBuiltAlikeEncodeAlike(@ForAll long seed) {
        assertThat(trip.encode(new Samples(seed).any(3))).isEqualTo(trip.encode(new Samples(seed).any(3)));
    }

    @Property(tries = 5, seed = "3")
    void valuesSurviveChunkBoundaries(@ForAll long seed) {
        Samples samples = new Samples(seed);
        List<Object> many = Stream.generate(() -> samples.any(0)).limit(60_000).toList();
        assertThat(Outcomes.isSpilled(trip.encode(many))).isTrue();
        assertThat(Observer.observe(trip.copy(many))).isEqualTo(Observer.observe(many));
    }

    @Property(tries = 20, seed = "5")
    void anEncodingKnowsItsLengthEvenIfItIsStored(@ForAll @IntRange(max = 1 << 20) int length) {
        assertThat(Envelope.length(trip.here.encodeResult(new byte[length]))).isBetween((long) length, length + 16L);
    }

    @Property(tries = 1000, seed = "4")
    void aHashTableGoesOnBehavingLikeTheOriginal(@ForAll long seed) {
        Random random = new Random(seed);
        int buckets = 4 << random.nextInt(5);
        float load = new float[] {0.75f, 0.5f, 1, 0.8f, 0.6f}[random.nextInt(5)];
        Map<Integer, Integer> map = new HashMap<>(buckets, load);
        Set<Integer> set = new HashSet<>(buckets, load);
        churn(random.nextLong(), map, set);
        Map<Integer, Integer> mapCopy = trip.copy(map);
        Set<Integer> setCopy = trip.copy(set);
        long later = random.nextLong();
        churn(later, map, set);
        churn(later, mapCopy, setCopy);
        assertThat(mapCopy).isExactlyInstanceOf(HashMap.class).containsExactlyEntriesOf(map);
        assertThat(setCopy).isExactlyInstanceOf(HashSet.class).containsExactlyElementsOf(set);
    }

    @Property(tries = 300, seed = "7")
    void aSumGoesOnWithItsRoundingError(@ForAll long seed) {
        Random random = new Random(seed);
        DoubleSupplier term = () -> random.nextInt(60) == 0
                ? Double.POSITIVE_INFINITY
                : Math.scalb(random.nextGaussian(), random.nextInt(60));
        DoubleSummaryStatistics sum = DoubleStream.generate(term).limit(9).summaryStatistics();
        DoubleSummaryStatistics copy = trip.copy(sum);
        for (int i = 0; i < 9; i++) {
            sum.andThen(copy).accept(term.getAsDouble());
            assertThat(copy.getSum()).isEqualTo(sum.getSum());
        }
    }

    @Property(tries = 300, seed = "5")
    void crowdedBucketsKeepTheirOrder(@ForAll long seed) {
        Random random = new Random(seed);
        Map<Object, Integer> map = new HashMap<>(2, random.nextBoolean() ? 0.75f : 5f);
        for (int i = random.nextInt(80); i > 0; i--) {
            map.merge(random.nextBoolean() ? 1024 * random.nextInt(60) : new int[] {i}, i, Integer::sum);
        }
        assertThat(Observer.observe(trip.copy(map))).isEqualTo(Observer.observe(map));
        List<?> entries = List.copyOf(map.entrySet());
        assertThat(Observer.observe(trip.copy(entries)))
                .isEqualTo(Observer.observe(entries).replace("HashMap$TreeNode", "LinkedHashMap$Entry"));
    }

    @Property(tries = 2000, seed = "6")
    void truncatedBytesGiveAClearError(@ForAll long seed) {
        byte[] bytes = trip.encode(new Samples(seed).any(2));
        byte[] cut = Arrays.copyOf(bytes, new Random(seed).nextInt(bytes.length));
        if (Content.namedBy(bytes).isEmpty()) {
            assertThatThrownBy(() -> trip.there.decodeArguments(cut)).isInstanceOf(KnotworkException.class);
        }
        assertThat(trip.there.describeArguments(cut)).isNotEmpty();
    }

    private static void churn(long seed, Map<Integer, Integer> map, Set<Integer> set) {
        Random random = new Random(seed);
        for (int steps = random.nextInt(60); steps > 0; steps--) {
            int key = random.nextInt(500);
            set.add(key);
            switch (random.nextInt(30)) {
                case 0 -> {
                    map.keySet().removeIf(each -> each < key);
                    set.removeIf(each -> each < key);
                }
                case 1, 2, 3, 4, 5, 6 -> map.put(key, steps);
                default -> map.merge(key, steps, Integer::sum);
            }
        }
    }
}
