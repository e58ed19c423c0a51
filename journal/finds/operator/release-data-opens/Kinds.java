import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.math.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import java.util.stream.*;

/** First answers that take, and that return, many kinds of value. Each line has a number that no second run would draw. */
public class Kinds {
    enum Side { BUY, SELL { @Override public String toString() { return "s"; } } }
    record Trade(String id, Side side, double[] legs, List<Trade> parts) {}
    record Drawn(long number, Object value) {}
    static final Trade NONE = new Trade("", Side.BUY, new double[0], List.of());
    static final Map<String, Integer> TABLE = new TreeMap<>(Map.of("a", 1));

    static class Node {
        Node next;
        int value;
        transient int scratch = 3;
    }

    static final class Curve {
        final double[] points;
        private int hash;

        Curve(double... points) { this.points = points; }
        @Override public int hashCode() { if (hash == 0) hash = Arrays.hashCode(points); return hash; }
        @Override public boolean equals(Object other) { return other instanceof Curve c && Arrays.equals(points, c.points); }
    }

    @Knot(acceptFirstAnswer = true)
    static long takes(int row, Object value) { return ThreadLocalRandom.current().nextLong(); }

    @Knot(acceptFirstAnswer = true)
    static long takesTwice(int row, Object one, Object other) { return ThreadLocalRandom.current().nextLong(); }

    @Knot(acceptFirstAnswer = true)
    static Drawn gives(int row) { return new Drawn(ThreadLocalRandom.current().nextLong(), make(row)); }

    @Knot
    static Object passes(int row) { return make(row); }

    @Knot(acceptFirstAnswer = true)
    static long reads(int row) {
        return ThreadLocalRandom.current().nextLong() + TABLE.size() + Locale.getDefault().hashCode() + ZoneId.systemDefault().hashCode()
                + System.getProperty("desk", "").length() + takes(-row, "nested") + (long) Math.exp(row) + String.format("%d", row).length();
    }

    @Knot(acceptFirstAnswer = true)
    static long throwsOne(int row) { throw new IllegalStateException("" + ThreadLocalRandom.current().nextLong()); }

    @Knot
    static long square(int n) { return n == 13 ? 1 / (n - 13) : (long) n * n; }

    @Knot
    static long viaOrdinary(int n) { return takes(-n, square(n)); }

    @Knot(acceptFirstAnswer = true)
    static long callsOrdinary(int n) { return ThreadLocalRandom.current().nextLong() + square(n) + Knotwork.map(List.of(1, 2), i -> square(i)).getLast(); }

    @Knot(acceptFirstAnswer = true, atOnce = 2)
    static long contains(int n) { return ThreadLocalRandom.current().nextLong() + (Knotwork.contain(() -> square(n)).failed() ? 1 : 0); }

    @Knot(acceptFirstAnswer = true)
    static long looksUp(String name) { return ThreadLocalRandom.current().nextLong() + (Kinds.class.getResource(name) == null ? 0 : 1); }

    @Knot(acceptFirstAnswer = true)
    static long reflects(String name) {
        try {
            return ThreadLocalRandom.current().nextLong() + Class.forName(name).getDeclaredMethods().length;
        } catch (ClassNotFoundException e) {
            throw new IllegalArgumentException(e);
        }
    }

    record Feed(String name) {
        @Knot(acceptFirstAnswer = true)
        long quote(Ref<Model> model) { return ThreadLocalRandom.current().nextLong() + model.get().price(2); }
    }

    record Model(int scale) {
        @Knot
        long price(int n) { return scale * square(n); }
    }

    static <T extends Map<Integer, String>> T filled(T map, int count) {
        for (int i = 0; i < count; i++) map.put(i * 37 % 101, "v" + i);
        return map;
    }

    static Object make(int row) {
        Node ring = new Node();
        ring.next = ring;
        List<Integer> list = new ArrayList<>(List.of(3, 1, 2));
        return switch (row) {
            case 0 -> "text";
            case 1 -> new BigDecimal("1.50");
            case 2 -> List.of(LocalDate.of(2020, 1, 2), Instant.EPOCH, Duration.ofDays(1), ZonedDateTime.of(2020, 1, 1, 0, 0, 0, 0, ZoneId.of("Europe/Paris")));
            case 3 -> new Trade("t", Side.SELL, new double[] {1, Double.NaN}, List.of(NONE, NONE));
            case 4 -> NONE;
            case 5 -> ring;
            case 6 -> new Curve(1, 2);
            case 7 -> filled(new HashMap<>(), 40);
            case 8 -> filled(new TreeMap<>(), 40);
            case 9 -> filled(new LinkedHashMap<>(4, 0.5f, true), 9);
            case 10 -> filled(new ConcurrentHashMap<>(), 40);
            case 11 -> filled(new Hashtable<>(), 20);
            case 12 -> filled(new TreeMap<Integer, String>(Comparator.reverseOrder()), 9);
            case 13 -> new TreeSet<>(filled(new HashMap<>(), 33).keySet());
            case 14 -> Collections.unmodifiableList(list);
            case 15 -> List.of(list, list);
            case 16 -> new ArrayDeque<>(list);
            case 17 -> new PriorityQueue<>(list);
            case 18 -> EnumSet.allOf(Side.class);
            case 19 -> new EnumMap<>(Map.of(Side.BUY, 1));
            case 20 -> Optional.of(new int[][] {{1}, {2, 3}});
            case 21 -> new SplittableRandom(1).doubles(100_000).toArray();
            case 22 -> IntStream.range(0, 5000).mapToObj(i -> new Trade("t" + i, Side.BUY, new double[] {i}, List.of())).toList();
            case 23 -> Ref.of(new SplittableRandom(2).longs(100_000).toArray());
            case 24 -> Ref.of(List.of(Ref.of(new Curve(3)), Ref.of(list)));
            case 25 -> List.of(new UUID(1, 2), URI.create("a:b"), Currency.getInstance("EUR"), Locale.FRANCE, new Date(5), BigInteger.TEN.pow(40));
            case 26 -> BitSet.valueOf(new long[] {5, 9});
            case 27 -> new Random(4);
            case 28 -> new AtomicLong(4);
            case 29 -> new StringBuilder("x");
            case 30 -> Arrays.asList("a", null);
            case 31 -> Set.of(1, 2, 3, 4);
            case 32 -> Map.of("a", 1, "b", 2, "c", 3);
            case 33 -> new HashSet<>(List.of(new Curve(1), new Curve(2)));
            case 34 -> new LinkedList<>(list);
            case 35 -> "x".repeat(200_000);
            case 36 -> Collections.nCopies(30, new Curve(new double[3000]));
            case 37 -> IntStream.range(0, 40).mapToObj(i -> new Curve(new SplittableRandom(i).doubles(3000).toArray())).toList();
            case 38 -> new CopyOnWriteArrayList<>(list);
            case 39 -> Map.entry(Side.class, MathContext.DECIMAL64);
            case 40 -> Collections.synchronizedMap(filled(new HashMap<>(), 5));
            default -> new ConcurrentSkipListMap<>(filled(new HashMap<>(), 5));
        };
    }

    static void show(String name, Supplier<Object> call) {
        try {
            System.out.println(name + " " + call.get());
        } catch (RuntimeException e) {
            System.out.println(name + " " + (e instanceof IllegalStateException ? e.getMessage() : "ERROR " + e.toString().lines().findFirst().orElse("")));
        }
    }

    public static void main(String[] args) {
        for (int i = 0; i < 42; i++) {
            int row = i;
            Object value = make(row);
            show("takes-" + row, () -> takes(row, value));
            show("twice-" + row, () -> takesTwice(row, value, value));
            show("gives-" + row, () -> gives(row).number());
            show("takes-given-" + row, () -> takes(100 + row, gives(row).value()));
            show("takes-passed-" + row, () -> takes(200 + row, passes(row)));
            show("takes-ref-" + row, () -> takes(300 + row, Ref.of(make(row))));
        }
        show("reads", () -> reads(1));
        show("via-ordinary", () -> viaOrdinary(5));
        show("calls-ordinary", () -> callsOrdinary(5));
        show("contains", () -> contains(13));
        show("looks-up", () -> looksUp("absent.txt"));
        show("reflects", () -> reflects("Kinds$Node"));
        show("method", () -> new Feed("f").quote(Ref.of(new Model(2))));
        show("throws", () -> throwsOne(1));
    }
}
