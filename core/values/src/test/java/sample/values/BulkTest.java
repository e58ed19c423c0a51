package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Envelope;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Large mutable arguments are stored and fetched once, and behave as if each call had been sent them whole. */
class BulkTest {
    record Quote(String name, double bid) {}

    record Path(int id, double[] prices) {}

    record Request(int id, Object data) {}

    static final class Position {
        String name = "position";
        double size;
    }

    static final class Market {
        int day;
        double[][] shocks = matrix();
    }

    record Kind<T>(String name, Supplier<T> maker, Consumer<T> change) {
        @SuppressWarnings("unchecked")
        void change(Object value) {
            change.accept((T) value);
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private final Trip trip = new Trip();
    private final Signature caller = Trip.signature(trip.sender, BulkTest.class, "pair");
    private final Signature callee = Trip.signature(trip.receiver, BulkTest.class, "pair");

    static Object pair(int call, Object first, Object second) {
        return List.of(call, first, second);
    }

    static int count(List<Quote> quotes) {
        return quotes.size();
    }

    private static double[][] matrix() {
        Random random = new Random(1);
        return Stream.generate(() -> random.doubles(36).toArray()).limit(1000).toArray(double[][]::new);
    }

    private static <M extends Map<String, double[]>> M curves(M map) {
        Arrays.stream(matrix()).forEach(row -> map.put("c" + map.size(), row));
        return map;
    }

    private static <T> List<T> list(IntFunction<T> item) {
        return new ArrayList<>(IntStream.range(0, 6000).mapToObj(item).toList());
    }

    private static double[] withNaN() {
        double[] numbers = new double[10_000];
        numbers[7] = Double.NaN;
        return numbers;
    }

    static Stream<Kind<?>> kinds() {
        return Stream.of(
                new Kind<>("a cell", BulkTest::matrix, rows -> rows[999][35]++),
                new Kind<>("a row's place", BulkTest::matrix, rows -> rows[1] = rows[0]),
                new Kind<>("a zero's sign", () -> new double[10_000], numbers -> numbers[5] = -0.0),
                new Kind<>("a NaN's bits", BulkTest::withNaN, all -> all[7] = Double.longBitsToDouble(-1)),
                new Kind<>("an int", () -> new int[20_000], numbers -> numbers[19_999]++),
                new Kind<>("a map's array", () -> curves(new HashMap<>()), map -> map.get("c5")[0]++),
                new Kind<>("a map's size", () -> curves(new HashMap<>()), map -> map.remove("c5")),
                new Kind<>("a map's table", () -> curves(new HashMap<>()), map -> {
                    IntStream.range(0, 2000).forEach(i -> map.put("more" + i, null));
                    map.values().removeIf(row -> row == null);
                }),
                new Kind<>("a tree's array", () -> curves(new TreeMap<>()), map -> map.get("c5")[0]++),
                new Kind<>("Map.copyOf", () -> Map.copyOf(curves(new HashMap<>())), map -> map.get("c5")[0]++),
                new Kind<>("records", () -> list(i -> new Quote("q" + i, i)), all -> all.set(9, all.get(8))),
                new Kind<>(
                        "a record's array",
                        () -> list(i -> new Path(i, new double[2])),
                        all -> all.get(3).prices()[1]++),
                new Kind<>(
                        "wrapped arrays",
                        () -> list(_ -> Collections.unmodifiableList(new ArrayList<>(List.of(new int[1])))),
                        all -> all.get(3).getFirst()[0]++),
                new Kind<>("a sorted set", () -> new TreeSet<>(list(i -> "a long name " + i)), TreeSet::pollFirst),
                new Kind<>("objects", () -> list(_ -> new Position()), all -> all.get(3).size++),
                new Kind<>("a holder's field", Market::new, market -> market.day++),
                new Kind<>("a holder's array", Market::new, market -> market.shocks[1][1]++),
                new Kind<>(
                        "a wrapper",
                        () -> Collections.unmodifiableMap(curves(new HashMap<>())),
                        map -> map.get("c5")[0]++));
    }

    private Arguments pass(int call, Object first, Object second) {
        return caller.pass(new Object[] {call, first, second});
    }

    private static byte[] onFreshJvm(Object value) {
        return Trip.signature(new Trip().sender, BulkTest.class, "pair")
                .pass(new Object[] {0, value, ""})
                .bytes();
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void itIsStoredAndFetchedOnce(Kind<?> kind) {
        Object data = kind.maker().get();
        callee.receive(pass(0, data, "").bytes()).checkUnchanged();
        List<Integer> traffic = List.of(trip.store.questions.get(), trip.store.reads.get());
        for (int call = 1; call < 5; call++) {
            byte[] bytes = pass(call, new Request(call, data), "").bytes();
            assertThat(Envelope.length(bytes)).isLessThan(300);
            callee.receive(bytes).checkUnchanged();
        }
        assertThat(List.of(trip.store.questions.get(), trip.store.reads.get())).isEqualTo(traffic);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void itsKeyFollowsItsValueAlone(Kind<?> kind) {
        Object data = kind.maker().get();
        byte[] first = pass(0, data, "").bytes();
        assertThat(pass(0, data, "").bytes()).isEqualTo(first);
        assertThat(pass(0, kind.maker().get(), "").bytes()).isEqualTo(first);
        kind.change(data);
        assertThat(pass(0, data, "").bytes()).isNotEqualTo(first).isEqualTo(onFreshJvm(data));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aBodyThatChangesItsCopyFailsAndNoOtherSeesThat(Kind<?> kind) {
        byte[] bytes = pass(0, kind.maker().get(), "").bytes();
        for (int call = 0; call < 3; call++) {
            Received received = callee.receive(bytes);
            assertThat(callee.pass(received.values()).bytes()).isEqualTo(bytes);
            kind.change(received.values()[1]);
            assertThat(callee.pass(received.values()).bytes()).isEqualTo(onFreshJvm(received.values()[1]));
            assertThatThrownBy(received::checkUnchanged).hasMessageContaining("changed its parameter 2");
        }
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void eachReaderOfAResultGetsItsOwn(Kind<?> kind) throws Throwable {
        byte[] outcome = callee.encodeResult(kind.maker().get());
        for (int reader = 0; reader < 4; reader++) {
            Object copy = caller.decodeOutcome(outcome);
            assertThat(onFreshJvm(copy)).isEqualTo(onFreshJvm(kind.maker().get()));
            kind.change(copy);
        }
    }

    @Test
    void laterReadersOfAResultShareItsImmutableParts() throws Throwable {
        TreeMap<LocalDate, Double> fixings = new TreeMap<>();
        IntStream.range(0, 1000).forEach(day -> fixings.put(LocalDate.ofEpochDay(day), day * 0.5));
        byte[] outcome = callee.encodeResult(fixings);
        caller.decodeOutcome(outcome);
        var second = (TreeMap<?, ?>) caller.decodeOutcome(outcome);
        var third = (TreeMap<?, ?>) caller.decodeOutcome(outcome);
        assertThat((Object) third).isEqualTo(fixings).isNotSameAs(second);
        assertThat((Object) third.firstKey()).isSameAs(second.firstKey());
    }

    @Test
    void anObjectInsideAndBesideItStaysOneAndAResultHoldsTheCallersOwn() throws Throwable {
        double[][] rows = matrix();
        double[] small = {1};
        for (int call = 0; call < 3; call++) {
            Arguments passed = pass(call, List.of(rows[call], small), rows);
            Received received = callee.receive(passed.bytes());
            List<?> beside = (List<?>) received.values()[1];
            double[][] copy = (double[][]) received.values()[2];
            assertThat(beside.getFirst()).isSameAs(copy[call]);
            received.checkUnchanged();
            byte[] outcome = received.encodeResult(new Object[] {copy, copy[7], beside.getLast()});
            Object[] result = (Object[]) caller.decodeOutcome(outcome, passed);
            assertThat(passed.mayBeNeeded()).isTrue();
            assertThat(result[0]).isSameAs(rows);
            assertThat(result[1]).isSameAs(rows[7]);
            assertThat(result[2]).isSameAs(small);
        }
    }

    @Test
    void twoThatOverlapOrAreAlikeKeepTheirIdentities() {
        double[][] rows = matrix();
        for (int call = 0; call < 3; call++) {
            Object[] shared =
                    callee.decodeArguments(pass(call, rows, rows.clone()).bytes());
            assertThat(shared[1]).isNotSameAs(shared[2]);
            assertThat(((double[][]) shared[1])[3]).isSameAs(((double[][]) shared[2])[3]);
            Object[] alike = callee.decodeArguments(pass(call, rows, matrix()).bytes());
            assertThat(((double[][]) alike[1])[3]).isNotSameAs(((double[][]) alike[2])[3]);
            Object[] same = callee.decodeArguments(pass(call, rows, rows).bytes());
            assertThat(same[1]).isSameAs(same[2]);
        }
    }

    @Test
    void itStaysOneWithTheContentOfARefAndWithWhatAViewShows() {
        double[][] rows = matrix();
        Map<String, double[]> curves = curves(new HashMap<>());
        for (int call = 0; call < 3; call++) {
            Object[] copy =
                    callee.decodeArguments(pass(call, rows, Ref.of(rows[4])).bytes());
            assertThat(((Ref<?>) copy[2]).get()).isSameAs(((double[][]) copy[1])[4]);
            Received received =
                    callee.receive(pass(call, curves.keySet(), curves).bytes());
            received.checkUnchanged();
            ((Map<?, ?>) received.values()[2]).clear();
            assertThat((Iterable<?>) received.values()[1]).isEmpty();
        }
    }

    @Test
    void likeRowsThatChangePlacesAreAChange() {
        Received received = callee.receive(pass(0, new double[1000][36], "").bytes());
        Collections.swap(Arrays.asList((double[][]) received.values()[1]), 0, 1);
        assertThatThrownBy(received::checkUnchanged).hasMessageContaining("changed its parameter 2");
    }

    @Test
    void itsItemsMustBeOfTheDeclaredType() {
        Signature count = Trip.signature(trip.sender, BulkTest.class, "count");
        count.pass(new Object[] {list(i -> new Quote("q" + i, i))});
        assertThatThrownBy(() -> count.pass(new Object[] {list(i -> new Request(i, "r" + i))}))
                .hasMessageContaining("Remove the unchecked cast");
    }

    @Test
    void damagedBytesAreReadOrGiveAClearError() {
        double[][] rows = matrix();
        byte[] bytes = pass(0, rows, rows[3]).bytes();
        Random random = new Random(1);
        int refused = 0;
        for (int attempt = 0; attempt < 1000; attempt++) {
            byte[] damaged = Arrays.copyOf(bytes, random.nextInt(2, bytes.length + 1));
            damaged[random.nextInt(1, damaged.length)] = (byte) random.nextInt();
            try {
                assertThat(callee.decodeArguments(damaged)).hasSize(3);
            } catch (KnotworkException _) {
                refused++;
            }
        }
        assertThat(refused).isBetween(500, 999);
    }

    @Test
    void itIsStoredAgainAfterTheStoreHasFailed() {
        double[][] rows = matrix();
        trip.store.down = true;
        assertThatThrownBy(() -> pass(0, rows, "")).isInstanceOf(KnotworkException.class);
        trip.store.down = false;
        assertThat(callee.decodeArguments(pass(0, rows, "").bytes())[1]).isEqualTo(rows);
    }

    @Test
    void hundredsOfLargeImmutableArgumentsAreAllRemembered() {
        List<Quote> books = IntStream.range(0, 200)
                .mapToObj(i -> new Quote("b".repeat(70_000), i))
                .toList();
        books.forEach(book -> pass(0, book, ""));
        int questions = trip.store.questions.get();
        books.forEach(book -> pass(1, book, ""));
        assertThat(trip.store.questions).hasValue(questions);
    }
}
