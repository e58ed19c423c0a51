package sample.values;

import dev.knotwork.Ref;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random values of every supported type, nested in each other. */
@SuppressWarnings({"JdkObsolete", "ImmutableEnumChecker"})
final class Samples {
    sealed interface Shape {}

    record Circle(double radius) implements Shape {}

    private record Group(List<Shape> members, Side side) implements Shape {}

    record Pair<A, B>(A first, B second) {}

    record Mixed(boolean a, byte b, short c, char d, int e, long f, float g, double h, int... rest) {}

    enum Side {
        LONG,
        SHORT {
            @Override
            public String toString() {
                return "short";
            }
        }
    }

    private final Random random;

    Samples(long seed) {
        random = new Random(seed);
    }

    Object any(int depth) {
        if (depth == 0) {
            return random.nextInt(20) == 0 ? null : scalar();
        }
        List<Object> items = list(() -> any(random.nextInt(depth)));
        List<Object> present = items.stream().filter(Objects::nonNull).toList();
        return pick(
                () -> lists(items, present),
                () -> sets(list(this::key)),
                () -> maps(items),
                () -> entry(any(depth - 1)),
                () -> items.toArray(),
                () -> new Pair<>(any(depth - 1), any(depth - 1)),
                () -> Optional.ofNullable(any(depth - 1)),
                () -> Ref.of(any(depth - 1)),
                () -> new Group(list(() -> new Circle(real())), side()),
                () -> list(() -> new Circle(real())).toArray(new Shape[0]),
                () -> new String[][] {{text()}, null, {}});
    }

    private Object lists(List<Object> items, List<Object> present) {
        Stack<Object> stack = new Stack<>();
        stack.addAll(items);
        int half = items.size() / 2;
        return pick(
                () -> items,
                () -> new LinkedList<>(items),
                () -> new ArrayDeque<>(present),
                () -> new Vector<>(items),
                () -> new CopyOnWriteArrayList<>(items),
                () -> Arrays.asList(items.toArray()),
                () -> List.copyOf(present),
                () -> items.stream().toList(),
                () -> present,
                () -> items.subList(0, half),
                () -> present.subList(0, half / 2),
                () -> List.copyOf(present).subList(0, half / 2),
                () -> new LinkedList<>(items).subList(0, half),
                () -> Arrays.asList(items.toArray()).subList(0, half),
                () -> items.reversed(),
                () -> new LinkedList<>(items).reversed(),
                () -> stack,
                () -> Collections.unmodifiableList(items),
                () -> Collections.unmodifiableList(new LinkedList<>(items)),
                () -> Collections.unmodifiableCollection(items),
                () -> Collections.synchronizedList(items),
                () -> Collections.nCopies(half, scalar()),
                () -> Collections.singletonList(scalar()),
                Collections::emptyList);
    }

    private Object sets(List<Object> keys) {
        TreeSet<String> sorted = new TreeSet<>(order());
        Set<Object> concurrent = ConcurrentHashMap.newKeySet();
        concurrent.addAll(keys);
        sorted.addAll(list(this::text));
        return pick(
                () -> new HashSet<>(keys),
                () -> new LinkedHashSet<>(keys),
                () -> Set.copyOf(keys),
                () -> new LinkedHashSet<>(keys).reversed(),
                () -> new CopyOnWriteArraySet<>(keys),
                () -> concurrent,
                () -> sorted,
                () -> sorted.descendingSet(),
                () -> new ConcurrentSkipListSet<>(sorted),
                () -> Collections.unmodifiableSet(new HashSet<>(keys)),
                () -> Collections.unmodifiableSet(sorted),
                () -> Collections.unmodifiableSortedSet(sorted),
                () -> Collections.unmodifiableNavigableSet(sorted),
                () -> Collections.unmodifiableSequencedSet(new LinkedHashSet<>(keys)),
                () -> Collections.synchronizedSet(new LinkedHashSet<>(keys)),
                () -> EnumSet.of(side()),
                () -> EnumSet.noneOf(Side.class),
                () -> EnumSet.of(Character.UnicodeScript.GREEK),
                () -> Collections.singleton(key()),
                Collections::emptySet);
    }

    private Object maps(List<Object> items) {
        Map<Object, Object> hashed = new HashMap<>(1 << random.nextInt(10));
        Map<Object, Object> full = new ConcurrentHashMap<>();
        TreeMap<String, Object> sorted = new TreeMap<>(order());
        Map<Side, Object> bySide = new EnumMap<>(Side.class);
        for (Object item : items) {
            hashed.put(key(), item);
            full.put(key(), Optional.ofNullable(item));
            sorted.put(text(), item);
            bySide.put(side(), item);
        }
        Map<?, ?> viewed = pick(() -> hashed, () -> sorted, () -> new LinkedHashMap<>(hashed), () -> bySide);
        return pick(
                () -> viewed,
                () -> viewed,
                viewed::keySet,
                () -> viewed == bySide ? hashed.values() : viewed.values(),
                () -> full,
                full::keySet,
                () -> new LinkedHashMap<>(hashed).reversed(),
                () -> Map.copyOf(full),
                () -> sorted.headMap("m", true),
                () -> sorted.descendingMap(),
                () -> new ConcurrentSkipListMap<>(Map.of(text(), 1)),
                () -> Collections.unmodifiableMap(viewed),
                () -> Collections.unmodifiableSortedMap(sorted),
                () -> Collections.unmodifiableNavigableMap(sorted),
                () -> Collections.unmodifiableSequencedMap(new LinkedHashMap<>(hashed)),
                () -> Collections.synchronizedMap(hashed),
                () -> Collections.singletonMap(key(), scalar()),
                () -> Stream.of(1, 2, 3).collect(Collectors.partitioningBy(n -> n > 1)),
                Collections::emptyMap);
    }

    private Object entry(Object value) {
        Map<Object, Object> one = Collections.singletonMap(side(), value);
        Map<Object, Object> map = pick(
                () -> one,
                () -> new HashMap<>(one),
                () -> new LinkedHashMap<>(one),
                () -> new TreeMap<>(one),
                () -> new ConcurrentHashMap<>(Map.of(key(), Optional.ofNullable(value))),
                () -> Collections.unmodifiableMap(one));
        return pick(
                () -> map.entrySet().iterator().next(),
                () -> map.entrySet().iterator().next(),
                () -> new EnumMap<>(Collections.singletonMap(side(), value))
                        .entrySet()
                        .iterator()
                        .next(),
                () -> new LinkedHashMap<>(one).firstEntry(),
                () -> new AbstractMap.SimpleEntry<>(value, value),
                () -> Map.entry(key(), Optional.ofNullable(value)));
    }

    private Object scalar() {
        long bits = number();
        return pick(
                () -> bits % 2 == 0,
                () -> (byte) bits,
                () -> (short) bits,
                () -> (char) bits,
                () -> (int) bits,
                () -> bits,
                () -> (float) real(),
                () -> Float.intBitsToFloat(0x7fc00001),
                this::real,
                this::text,
                this::side,
                this::time,
                this::time,
                () -> BigInteger.valueOf(bits).pow(random.nextInt(4)),
                () -> BigDecimal.valueOf(bits, random.nextInt(-5, 5)),
                () -> new UUID(bits, number()),
                () -> pick(OptionalInt::empty, () -> OptionalInt.of((int) bits), () -> OptionalLong.of(bits)),
                () -> OptionalDouble.of(real()),
                () -> new Mixed(true, (byte) bits, (short) bits, (char) bits, (int) bits, bits, -0f, real(), 1, 2),
                () -> random.ints(random.nextInt(3)).summaryStatistics(),
                () -> random.longs(random.nextInt(3)).summaryStatistics(),
                () -> random.doubles(random.nextInt(3)).summaryStatistics(),
                () -> pick(() -> Locale.ROOT, () -> Locale.UK, () -> Locale.forLanguageTag("th-TH-u-nu-thai")),
                () -> new boolean[] {true, bits > 0},
                () -> text().getBytes(StandardCharsets.UTF_16),
                () -> new short[] {(short) bits},
                () -> text().toCharArray(),
                () -> random.ints(random.nextInt(40)).toArray(),
                () -> random.longs(random.nextInt(40)).toArray(),
                () -> new float[] {(float) real()},
                () -> new double[] {real(), real()});
    }

    private Object time() {
        ZoneId zone = ZoneId.of(pick(() -> "Europe/Oslo", () -> "UTC", () -> "Z", () -> "GMT+3", () -> "-04:30"));
        ZonedDateTime time = Instant.ofEpochSecond(random.nextLong() >> 24, random.nextInt(1_000_000_000))
                .atZone(zone);
        return pick(
                () -> time,
                () -> ZonedDateTime.of(2024, 10, 27, 2, 30, 0, 0, zone).withLaterOffsetAtOverlap(),
                time::toInstant,
                time::toLocalDate,
                time::toLocalTime,
                time::toLocalDateTime,
                time::toOffsetDateTime,
                () -> time.toOffsetDateTime().toOffsetTime(),
                time::getZone,
                time::getDayOfWeek,
                () -> Year.from(time),
                () -> YearMonth.from(time),
                () -> MonthDay.from(time),
                () -> Currency.getInstance("CHF"),
                () -> new MathContext(7, RoundingMode.FLOOR),
                () -> Duration.ofNanos(number()),
                () -> Period.of(1, 14, (int) number()),
                () -> pick(() -> Instant.MIN, () -> LocalDate.MAX, () -> LocalDateTime.MIN));
    }

    /** Keys collide often, so that the order within a bucket matters. */
    private Object key() {
        return pick(
                () -> 64 * random.nextInt(6),
                () -> 64L * random.nextInt(6),
                this::text,
                () -> new Circle(random.nextInt(9)),
                () -> List.of(random.nextInt(9)));
    }

    private Comparator<String> order() {
        return pick(
                () -> null, Comparator::naturalOrder, Comparator::reverseOrder, () -> String.CASE_INSENSITIVE_ORDER);
    }

    private long number() {
        return pick(
                () -> 0L, () -> Long.MIN_VALUE, () -> Long.MAX_VALUE, () -> random.nextLong() >> random.nextInt(64));
    }

    private double real() {
        return pick(() -> -0.0, () -> 0.0, () -> Double.longBitsToDouble(0x7ff8000000000123L), random::nextGaussian);
    }

    private String text() {
        return String.join("", list(() -> String.valueOf("aAbz\0\u00ff\u0100\ud800\udc00".charAt(random.nextInt(9)))));
    }

    private Side side() {
        return Side.values()[random.nextInt(2)];
    }

    private <T> List<T> list(Supplier<T> item) {
        return Stream.generate(item).limit(random.nextInt(7)).collect(Collectors.toCollection(ArrayList::new));
    }

    @SafeVarargs
    private <T> T pick(Supplier<? extends T>... choices) {
        return choices[random.nextInt(choices.length)].get();
    }
}
