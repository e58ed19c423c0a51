package dev.knotwork.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.form.Values;
import java.io.IOException;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@SuppressWarnings({"UnusedVariable", "ArrayRecordComponent", "HidingField", "JavaUtilDate", "SameNameButDifferent"})
class JsonRoundTripTest {
    private static final ClassLoader LOADER = JsonRoundTripTest.class.getClassLoader();
    private static final Values VALUES = new Values(LOADER, new Chunks());
    static final ValueJson JSON = new ValueJson(LOADER, VALUES, null);

    private static final class Chunks implements ChunkStore {
        private final Map<Key, byte[]> chunks = new ConcurrentHashMap<>();

        @Override
        public CompletableFuture<byte[]> read(Key key) {
            return CompletableFuture.completedFuture(chunks.get(key));
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return CompletableFuture.completedFuture(chunks.containsKey(key));
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            chunks.put(key, chunk);
            return CompletableFuture.completedFuture(key);
        }
    }

    sealed interface Leg {}

    interface Pay {
        record Fixed(float rate) implements Leg {}
    }

    interface Receive {
        record Fixed(float rate) implements Leg {}
    }

    enum Side implements Leg {
        BUY,
        SELL {}
    }

    static class Trade {
        int id;
        transient long gross;

        @Nullable
        Object note;
    }

    static class Option extends Trade {
        int id;

        class Line {
            int amount = id;

            int share() {
                return amount / id;
            }
        }
    }

    static final class Amounts extends AbstractList<Integer> {
        private final int scale;

        Amounts(int scale) {
            this.scale = scale;
        }

        @Override
        public Integer get(int index) {
            return scale / 2;
        }

        @Override
        public int size() {
            return 1;
        }
    }

    record Box<T>(T content) {}

    record Pair(String getKey, String getValue, int more) implements Map.Entry<String, String> {
        @Override
        public String setValue(String value) {
            throw new UnsupportedOperationException();
        }
    }

    record Row(
            Trade trade,
            Box<Leg> leg,
            List<Object> any,
            Map<Leg, Long> byLeg,
            Map<Double, Object> byNumber,
            Set<String> names,
            Optional<Comparable<?>> bound,
            byte[] bytes,
            char[] chars) {}

    record Doubled(int amount) {
        Doubled {
            amount *= 2;
        }
    }

    record Code(int number) {
        Code(String text) {
            this(text.length());
        }
    }

    /** Values whose collections are of the classes that JSON is read as, and in which no mutable part occurs twice. */
    private record Maker(Random random) {
        @SafeVarargs
        private <T> T oneOf(Supplier<? extends T>... choices) {
            return choices[random.nextInt(choices.length)].get();
        }

        String text() {
            return oneOf(
                    () -> "@type",
                    () -> "java.lang.Long",
                    () -> "NaN",
                    () -> "1",
                    () -> "\u00ad\ud83d" + (char) random.nextInt());
        }

        double number() {
            double any = Double.longBitsToDouble(random.nextLong());
            return oneOf(() -> -0.0, () -> Double.NaN, () -> Double.MIN_VALUE, () -> Double.isNaN(any) ? 1 : any);
        }

        Leg leg() {
            return oneOf(
                    () -> new Pay.Fixed(random.nextFloat()),
                    () -> new Receive.Fixed((float) number()),
                    () -> Side.values()[random.nextInt(2)]);
        }

        Comparable<?> scalar() {
            Instant time = Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000));
            return this.<Comparable<?>>oneOf(
                    this::text,
                    this::number,
                    random::nextBoolean,
                    random::nextInt,
                    random::nextFloat,
                    () -> random.nextLong() >> random.nextInt(64),
                    () -> (byte) random.nextInt(),
                    () -> (char) random.nextInt(),
                    () -> new BigInteger(random.nextInt(100), random),
                    () -> BigDecimal.valueOf(random.nextLong(), random.nextInt(-30, 30)),
                    () -> new UUID(random.nextLong(), random.nextLong()),
                    () -> LocalDate.ofEpochDay(random.nextInt()),
                    () -> Year.of(random.nextInt(-20_000, 20_000)),
                    () -> YearMonth.of(random.nextInt(-20_000, 20_000), 2),
                    () -> Duration.ofNanos(random.nextLong()),
                    () -> new Date(random.nextInt()),
                    () -> time,
                    () -> time.atZone(ZoneId.of("Europe/London")),
                    () -> time.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(5000))));
        }

        Trade trade(int depth) {
            Trade trade = oneOf(Trade::new, Option::new);
            trade.id = random.nextInt();
            trade.gross = random.nextLong();
            trade.note = any(depth);
            if (trade instanceof Option option) {
                option.id = random.nextInt();
            }
            return trade;
        }

        <T> List<T> list(Supplier<T> item) {
            List<T> list = new ArrayList<>();
            random.ints(random.nextInt(4)).forEach(_ -> list.add(item.get()));
            return list;
        }

        <K, V> Map<K, V> map(Supplier<K> key, Supplier<V> value) {
            Map<K, V> map = new LinkedHashMap<>();
            list(key).forEach(each -> map.put(each, value.get()));
            return map;
        }

        Row row(int depth) {
            return new Row(
                    trade(depth),
                    new Box<>(leg()),
                    list(() -> any(depth)),
                    map(this::leg, random::nextLong),
                    map(this::number, () -> any(depth)),
                    new LinkedHashSet<>(list(this::text)),
                    random.nextBoolean() ? Optional.empty() : Optional.of(scalar()),
                    new byte[] {(byte) random.nextInt()},
                    text().toCharArray());
        }

        Object any(int depth) {
            if (depth == 0) {
                return oneOf(this::scalar, this::text);
            }
            int below = depth - 1;
            return this.<Object>oneOf(
                    this::scalar,
                    this::leg,
                    () -> row(below),
                    () -> trade(below),
                    () -> new Option().new Line(),
                    () -> new Amounts(random.nextInt()),
                    () -> new Box<>(any(below)),
                    () -> list(() -> any(below)),
                    () -> list(this::text).toArray(String[]::new),
                    () -> new TreeSet<>(list(this::text)),
                    () -> map(this::text, () -> any(below)),
                    () -> map(this::scalar, () -> any(below)),
                    () -> Optional.of(any(below)),
                    () -> OptionalLong.of(random.nextLong()),
                    () -> BitSet.valueOf(new long[] {random.nextLong()}),
                    () -> Locale.CANADA_FRENCH);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aResultThatIsPrintedAndReadBackHasTheSameEncoding(JsonWriter.Numbers numbers) throws Exception {
        Signature encoder = Signature.of(VALUES, Supplier.class.getMethod("get"));
        for (int seed = 0; seed < 1000; seed++) {
            Maker maker = new Maker(new Random(seed));
            Type type = seed % 2 == 0 ? Object.class : Row.class;
            Object value = seed % 2 == 0 ? maker.any(3) : maker.row(2);
            String printed = new String(JSON.write(value, type, numbers).getBytes(UTF_8), UTF_8);
            assertThat(encoder.encodeResult(JSON.read(printed, type)))
                    .as("seed %d: %s", seed, printed)
                    .isEqualTo(encoder.encodeResult(value));
        }
    }

    @Test
    void aHashTableWhoseOrderThisJvmCannotRepeatIsStillAnObjectOrAnArray() throws Throwable {
        Map<LocalDate, Integer> coupons = new HashMap<>();
        for (int year = 2027; year < 2067; year++) {
            coupons.put(LocalDate.of(year, 1, 1), 5);
        }
        Signature encoder = Signature.of(VALUES, Supplier.class.getMethod("get"));
        Object map = encoder.decodeOutcome(encoder.encodeResult(coupons), null);
        Object set = encoder.decodeOutcome(encoder.encodeResult(new HashSet<>(coupons.keySet())), null);
        assertThat(JSON.show(map, new TypeReference<Map<LocalDate, Integer>>() {}.getType()))
                .startsWith("{\"20")
                .contains("\"2030-01-01\":5");
        assertThat(JSON.show(set, new TypeReference<Set<LocalDate>>() {}.getType()))
                .startsWith("[\"20");
    }

    @Test
    void aRecordIsItsComponentsWhateverItImplements() {
        assertThat(JSON.show(new Pair("a", "b", 3), Pair.class))
                .isEqualTo("{\"getKey\":\"a\",\"getValue\":\"b\",\"more\":3}");
    }

    @Test
    void whatJsonCannotHoldIsAnError() {
        Trade cycle = new Trade();
        cycle.note = cycle;
        Map.<Object, Type>of(
                        cycle,
                        Trade.class,
                        new Random(),
                        Object.class,
                        Optional.of(Optional.empty()),
                        new TypeReference<Optional<Optional<String>>>() {}.getType(),
                        new TreeSet<String>(Comparator.reverseOrder()),
                        SortedSet.class)
                .forEach((value, type) -> assertThatThrownBy(() -> JSON.write(value, type, JsonWriter.Numbers.STANDARD))
                        .isInstanceOf(KnotworkException.class)
                        .hasMessageContaining("JSON cannot hold"));
    }

    @Test
    void aNumberIsRoundedOnceAndKeepsItsSign() throws IOException {
        assertThat(JSON.read("-0", double.class)).isEqualTo(-0.0);
        String late = "{\"rate\":1.00000017881393432617187499,\"@type\":\"" + Pay.Fixed.class.getName() + "\"}";
        assertThat(JSON.read(late, Leg.class)).isEqualTo(new Pay.Fixed(Math.nextUp(1f)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            byte                    | 200
            float                   | 1e40
            float                   | 1e-60
            double                  | 1e999
            char                    | "ab"
            boolean                 | 1
            java.lang.Number        | 12345678901234567890.5
            java.util.Date          | "2027-02-30T00:00:00Z"
            java.util.UUID          | ""
            java.util.Set           | [1,1]
            java.time.Instant       | 1799191800000
            java.time.Duration      | 5
            java.time.LocalDate     | "2027-01-05T23:30:00"
            java.time.LocalDateTime | "2027-01-05T23:30:00Z"
            dev.knotwork.json.JsonRoundTripTest$Code    | "abc"
            dev.knotwork.json.JsonRoundTripTest$Code    | 3
            dev.knotwork.json.JsonRoundTripTest$Doubled | {"amount":2}
            dev.knotwork.json.JsonRoundTripTest$Leg     | {"@type":"Fixed","rate":1}
            """)
    void whatIsNotOfItsTypeIsRefused(Class<?> type, String json) {
        assertThatThrownBy(() -> JSON.read(json, type)).isInstanceOf(JsonMismatch.class);
    }
}
