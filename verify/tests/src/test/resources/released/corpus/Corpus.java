import com.google.common.collect.*;
import dev.knotwork.Cache;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import java.io.Serializable;
import java.math.*;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.Supplier;
import java.util.stream.*;
import org.apache.commons.math3.complex.Complex;
import org.apache.commons.math3.fraction.BigFraction;
import org.apache.commons.math3.linear.*;
import org.joda.time.DateTime;
import org.joda.time.DateTimeZone;
import org.joda.time.chrono.*;

/**
 * The source of corpus.jar, which each release ran. It passes many kinds of value to first answers, and prints a line for
 * each call. Every answer differs if its body runs again. Usage: run | client
 */
public class Corpus {
    enum Desk { RATES, CREDIT, EQUITY, FX, METALS, ENERGY, LOANS, BONDS, REPO, SWAPS, OPTIONS, FUNDS }

    record Trade(String id, LocalDate day, Desk desk, BigDecimal size, List<Integer> tenors) {}

    record Pair(Object first, Object second) {}

    record Fixing(String index, OffsetDateTime time, double rate) {}

    static class Position {
        String book = "A";
        double[] weights = {1, 2};
        Position parent;
    }

    static final class Hedged extends Position { final long lots = 3; }

    static final class Curve {
        @Cache final double[] memo = new double[4];
        final double shift = 0.5;
    }

    static final class Constants {
        static final Position FLAT = new Position();
        static final List<String> TENORS = List.of("1Y", "2Y");
        static final DateTime CLOSE = new DateTime(2027, 1, 5, 17, 0, DateTimeZone.forID("Europe/London"));
    }

    static long draw() { return ThreadLocalRandom.current().nextLong(); }

    @Knot(acceptFirstAnswer = true) static long answer(String call, Object argument) { return draw(); }
    @Knot(acceptFirstAnswer = true) static Pair holding(String kind) { return new Pair(draw(), kinds().get(kind).get()); }
    @Knot static long relay(String call, Object argument) { return answer(call, argument); }
    @Knot static Object made(String kind) { return kinds().get(kind).get(); }

    // These are for JSON and Python.
    @Knot(acceptFirstAnswer = true) static long any(int call, Object value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long text(int call, String value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long numbers(int call, long whole, double real, BigDecimal exact) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long array(int call, double[] value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long list(int call, List<Double> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long set(int call, Set<String> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long map(int call, Map<String, Double> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long byDesk(int call, Map<Desk, Double> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long byDay(int call, SortedMap<LocalDate, Double> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long trades(int call, List<Trade> value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long fixing(int call, Fixing value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long position(int call, Position value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long day(int call, LocalDate value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long local(int call, LocalDateTime value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long offset(int call, OffsetDateTime value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long zoned(int call, ZonedDateTime value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long instant(int call, Instant value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long duration(int call, Duration value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long id(int call, UUID value) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long optional(int call, Optional<String> value) { return draw(); }

    static <K, M extends Map<K, Double>> M filled(M map, Collection<K> keys) {
        keys.forEach(key -> map.put(key, (double) map.size()));
        return map;
    }

    static Trade trade(int id) {
        return new Trade("T" + id, LocalDate.of(2027, 1, 5), Desk.FX, new BigDecimal("1.50"), List.of(1, 2));
    }

    static Map<String, Supplier<Object>> kinds() {
        List<String> words = List.of("USD", "EUR", "Aa", "BB", "GBP");
        List<Desk> desks = List.of(Desk.values());
        Map<String, Supplier<Object>> all = new LinkedHashMap<>();
        all.put("null", () -> null);
        all.put("boxes", () -> List.of(true, 'é', (byte) 1, (short) 2, 3, 4L, 5f, -0.0, Double.NaN));
        all.put("text", () -> "Zürich 東京 \uD83D\uDE00 \uD800");
        all.put("big", () -> List.of(BigInteger.TEN.pow(30), new BigDecimal("1.10"), MathContext.DECIMAL64, RoundingMode.UP));
        all.put("dates", () -> List.of(LocalDate.of(2027, 1, 5), LocalTime.NOON, LocalDateTime.of(2027, 1, 5, 1, 2), YearMonth.of(2027, 2), Year.of(2027), MonthDay.of(2, 29), DayOfWeek.MONDAY));
        all.put("times", () -> List.of(Instant.ofEpochSecond(7, 9), Duration.ofHours(36), Period.of(1, 2, 3), OffsetDateTime.parse("2027-07-05T11:00+01:00")));
        all.put("zoned", () -> ZonedDateTime.parse("2027-07-05T11:00+01:00[Europe/London]"));
        all.put("date", () -> new Date(1_000_000));
        all.put("names", () -> List.of(new UUID(1, 2), Currency.getInstance("USD"), Locale.UK));
        all.put("uri", () -> URI.create("s3://prices/today"));
        all.put("charset", () -> StandardCharsets.UTF_8);
        all.put("class", () -> Trade.class);
        all.put("arrays", () -> new Object[] {new int[] {1}, new double[][] {{1, 2}, {}}, new String[] {"a", null}, new byte[3]});
        all.put("optionals", () -> List.of(Optional.of("a"), Optional.empty(), OptionalDouble.of(1), OptionalInt.empty()));
        all.put("bits", () -> BitSet.valueOf(new long[] {5, 9}));
        all.put("atomics", () -> List.of(new AtomicInteger(1), new AtomicLong(2)));
        all.put("lists", () -> List.of(new ArrayList<>(words), new LinkedList<>(words), Arrays.asList(1, 2), words.stream().toList(), new ArrayDeque<>(words)));
        all.put("wrappers", () -> List.of(Collections.emptyList(), Collections.singletonMap(1, 2), Collections.unmodifiableList(new ArrayList<>(words)), Collections.nCopies(2, "a")));
        all.put("queue", () -> new PriorityQueue<>(words));
        all.put("hashed", () -> List.of(new HashSet<>(words), filled(new HashMap<>(), words), filled(new HashMap<>(256), words)));
        all.put("concurrent", () -> filled(new ConcurrentHashMap<>(), words));
        all.put("linked", () -> List.of(new LinkedHashSet<>(desks), filled(new LinkedHashMap<>(), words)));
        all.put("sorted", () -> List.of(new TreeSet<>(words), filled(new TreeMap<>(Comparator.<String>reverseOrder()), words)));
        all.put("enums", () -> List.of(EnumSet.of(Desk.FX, Desk.REPO), filled(new EnumMap<>(Desk.class), desks)));
        all.put("immutable", () -> List.of(Set.of("a", "b", "c"), Map.of("a", 1, "b", 2), Map.entry(1, 2)));
        all.put("immutable-by-enum", () -> Set.copyOf(desks));
        all.put("table-by-enum", () -> filled(new HashMap<>(), desks));
        all.put("table-by-currency", () -> words.stream().filter(word -> !word.equals("Aa") && !word.equals("BB")).map(Currency::getInstance).collect(Collectors.toSet()));
        all.put("record", () -> trade(1));
        all.put("object", Hedged::new);
        all.put("cycle", () -> { Position own = new Position(); own.parent = own; return own; });
        all.put("twice", () -> { Position one = new Position(); return new Pair(one, one); });
        all.put("cache", Curve::new);
        all.put("constants", () -> new Pair(Constants.FLAT, Constants.TENORS));
        all.put("large-array", () -> IntStream.range(0, 40_000).mapToDouble(i -> i % 7).toArray());
        all.put("large-list", () -> IntStream.range(0, 9_000).mapToObj(Corpus::trade).toList());
        all.put("guava", () -> List.of(ImmutableList.copyOf(words), ImmutableSet.copyOf(words), ImmutableMap.of("a", 1, "b", 2)));
        all.put("guava-sorted", () -> List.of(ImmutableSortedSet.copyOf(words), ImmutableSortedMap.of("a", 1, "b", 2)));
        all.put("guava-multi", () -> List.of(ImmutableListMultimap.of("a", 1, "a", 2), ImmutableBiMap.of("a", 1), ImmutableMultiset.of(1, 1, 2)));
        all.put("guava-table", () -> ImmutableTable.of("a", "b", 1));
        all.put("guava-range", () -> List.of(Range.closed(1, 2), Range.all(), com.google.common.base.Optional.absent()));
        all.put("math", () -> List.of(new Complex(1, 2), Complex.I, new BigFraction(1, 3)));
        all.put("matrix", () -> new Pair(new Array2DRowRealMatrix(new double[][] {{1, 2}}), new ArrayRealVector(2, 1.0)));
        all.put("joda-date", () -> new org.joda.time.LocalDate(2027, 1, 5));
        all.put("joda-locals", () -> List.of(new org.joda.time.LocalDateTime(2027, 1, 5, 1, 2), new org.joda.time.LocalTime(1, 2), new org.joda.time.YearMonth(2027, 1)));
        all.put("joda-utc", () -> new DateTime(2027, 1, 5, 1, 2, DateTimeZone.UTC));
        all.put("joda-zoned", () -> new DateTime(2027, 7, 5, 1, 2, DateTimeZone.forID("Europe/London")));
        all.put("joda-interval", () -> new org.joda.time.Interval(1000, 2000, DateTimeZone.forOffsetHours(2)));
        all.put("joda-zone", () -> DateTimeZone.forID("Asia/Tokyo"));
        all.put("joda-chronology", () -> ISOChronology.getInstance(DateTimeZone.forID("Asia/Tokyo")));
        all.put("joda-buddhist", () -> new org.joda.time.LocalDate(2570, 1, 5, BuddhistChronology.getInstanceUTC()));
        all.put("joda-spans", () -> List.of(org.joda.time.Days.days(3), org.joda.time.Duration.millis(5), org.joda.time.Period.months(2), new org.joda.time.Instant(7)));
        all.put("joda-constant", () -> Constants.CLOSE);
        return all;
    }

    static void print(String call, Supplier<Object> answer) {
        try {
            System.out.println(call + " " + answer.get());
        } catch (RuntimeException e) {
            System.out.println(call + " refused: " + ("" + e.getMessage()).replace('\n', ' '));
        }
    }

    public static void main(String[] args) {
        if (args[0].equals("client")) {
            Client.ask();
            return;
        }
        kinds().forEach((kind, maker) -> {
            print("direct/" + kind, () -> answer("direct " + kind, maker.get()));
            print("ref/" + kind, () -> answer("ref " + kind, Ref.of(new Pair(kind, maker.get()))));
            print("returned/" + kind, () -> relay("returned " + kind, made(kind)));
            print("answer/" + kind, () -> {
                Pair saved = holding(kind);
                return saved.first() + " " + Objects.deepEquals(saved.second(), maker.get());
            });
        });
    }

    static final class Client {
        static void ask() {
            try (Cluster cluster = Cluster.connect()) {
                kinds().forEach((kind, maker) -> {
                    print("client/" + kind, () -> {
                        Object value = maker.get();
                        return cluster.call(() -> answer("client " + kind, value));
                    });
                    print("client-returned/" + kind, () -> {
                        Object value = cluster.call(() -> made(kind));
                        return cluster.call(() -> answer("client-returned " + kind, value));
                    });
                });
            }
        }
    }
}
