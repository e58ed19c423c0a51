import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Programs that share mutable objects. Each must print what it prints alone, in main and in a function, or fail. */
public class Sharing {
    static final List<String> KINDS = List.of(
            "sum", "add", "slot", "draw", "reference", "buffer", "iterator", "passed", "field", "stop", "nested",
            "overtaken", "forks", "alias");

    private static final double[] SCRATCH = new double[50_000];
    private static final DecimalFormat FORMAT = new DecimalFormat("0.000", DecimalFormatSymbols.getInstance(Locale.ROOT));
    private static final Map<Integer, Long> MEMO = new HashMap<>();
    private static final LongUnaryOperator BOUND = new Pricer()::price;
    private static final LongUnaryOperator CLOSURE = closure();
    private static Pricer singleton;

    /** It keeps its input in a field while it works. */
    static class Pricer {
        long input;

        long price(long n) {
            input = n;
            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
            return input;
        }
    }

    private final List<Long> seen = new ArrayList<>();
    private int offset = 7;

    public static void main(String[] arguments) {
        if (arguments.length > 0) {
            for (String kind : arguments) {
                try {
                    System.out.println(wrong(kind));
                } catch (dev.knotwork.KnotworkException refusal) {
                    System.out.println("refused: " + refusal.getMessage().replace('\n', ' '));
                }
            }
            return;
        }
        for (String kind : KINDS) {
            System.out.println(kind + " " + run(kind) + " " + inFunction(kind));
        }
    }

    @Knot
    static int inFunction(String kind) {
        return run(kind);
    }

    static int run(String kind) {
        return String.valueOf(result(kind, IntStream.range(0, 60).boxed().toList())).hashCode();
    }

    static Object result(String kind, List<Integer> items) {
        Random random = new Random(1);
        List<Long> list = new ArrayList<>();
        long[] cells = new long[items.size()];
        switch (kind) {
            case "sum" -> Knotwork.map(items.subList(0, 12), i -> cells[0] = cells[0] * 31 + slow(i));
            case "add" -> Knotwork.map(items, i -> list.add(slow(i)));
            case "slot" -> Knotwork.map(items, i -> cells[i] = slow(i));
            case "draw" -> list.addAll(Knotwork.map(items, i -> slow(slow(i) + random.nextInt(100))));
            case "reference" -> Knotwork.map(Knotwork.map(items, i -> slow(i)), list::add);
            case "buffer" ->
                list.addAll(Knotwork.map(items, i -> {
                    cells[0] = slow(i);
                    return total(cells);
                }));
            case "iterator" -> {
                Iterator<Integer> other = items.reversed().iterator();
                list.addAll(Knotwork.map(items, i -> slow(i) * other.next()));
            }
            case "passed" -> each(items, i -> list.add(slow(i)));
            case "field" -> list.addAll(new Sharing().collect(items));
            case "stop" -> {
                try {
                    Knotwork.map(items, i -> list.add(100 / (slow(i) - 90)));
                } catch (ArithmeticException _) {
                    list.add(-1L);
                }
            }
            case "nested" -> Knotwork.map(items.subList(0, 4), i -> Knotwork.map(items, j -> list.add(slow(j) + i)));
            case "overtaken" -> {
                Fork<Long> tail = Knotwork.fork(() -> total(cells));
                Fork<Long> later = Knotwork.fork(() -> slow(1) + total(cells));
                cells[0] = 5;
                list.addAll(List.of(tail.join(), later.join()));
            }
            case "forks" -> {
                List<Fork<Long>> forks = new ArrayList<>();
                for (int i : items) {
                    forks.add(Knotwork.fork(() -> slow(i + random.nextInt(100))));
                }
                forks.forEach(fork -> list.add(fork.join()));
            }
            case "alias" -> {
                same(cells, 0)[1]++;
                same(cells, 0)[2]++;
                Knotwork.map(List.of(1, 2), i -> same(cells, i)).forEach(row -> row[3]++);
            }
            default -> throw new IllegalArgumentException(kind);
        }
        return list + Arrays.toString(cells);
    }

    static <T, R> List<R> each(List<T> items, Function<T, R> function) {
        return Knotwork.map(items, function);
    }

    List<Long> collect(List<Integer> items) {
        Knotwork.map(items, i -> seen.add(slow(i + offset)));
        return seen;
    }

    /** Later items tend to finish first. */
    @Knot
    static long slow(long n) {
        java.util.concurrent.locks.LockSupport.parkNanos(n % 7 == 0 ? 20_000_000 : 0);
        return 3 * n;
    }

    @Knot
    static long total(long[] cells) {
        return Arrays.stream(cells).sum();
    }

    @Knot
    static long[] same(long[] cells, int salt) {
        return cells;
    }

    @Knot
    static long scratch(int n) {
        long sum = 0;
        for (int round = 0; round < 100; round++) {
            Arrays.fill(SCRATCH, n + round);
            sum += (long) Arrays.stream(SCRATCH).sum();
        }
        return sum;
    }

    static LongUnaryOperator closure() {
        Pricer own = new Pricer();
        return n -> own.price(n) + 1;
    }

    static synchronized Pricer singleton() {
        if (singleton == null) {
            singleton = new Pricer();
        }
        return singleton;
    }

    @Knot
    static long bound(int n) {
        return BOUND.applyAsLong(n);
    }

    @Knot
    static long captured(int n) {
        return CLOSURE.applyAsLong(n);
    }

    @Knot
    static long got(int n) {
        return singleton().price(n);
    }

    @Knot
    static long kept(int n) {
        SCRATCH[0] = slow(1000 + n);
        SCRATCH[1] = slow(2000 + n);
        return (long) (SCRATCH[0] * 7 + SCRATCH[1]);
    }

    @Knot
    static int format(int n) {
        int hash = 0;
        for (int round = 0; round < 5000; round++) {
            hash = 31 * hash + FORMAT.format(n * 1.37 + round).hashCode();
        }
        return hash;
    }

    @Knot
    static long memo(int n) {
        long sum = n < 2 ? 0 : Knotwork.map(List.of(n / 2, n / 3), k -> memo(k) % 1000).stream().mapToLong(v -> v).sum();
        for (int key = 0; key < 2000; key++) {
            sum += MEMO.computeIfAbsent(n * 500 + key, k -> (long) k * k);
        }
        return sum;
    }

    /** What no cluster can do as one thread does, except for the format, which is allowed. */
    static Object wrong(String kind) {
        long[] cells = new long[100_000];
        Ref<long[]> ref = Ref.of(cells);
        return switch (kind) {
            case "scratch" -> scratch(1);
            case "kept" -> kept(1);
            case "formats" -> Knotwork.map(IntStream.range(0, 40).boxed().toList(), n -> format(n));
            case "memo" -> memo(5);
            case "bound" -> bound(1);
            case "captured" -> captured(1);
            case "got" -> got(1);
            case "bump" -> bump(ref);
            case "hidden" -> hidden(ref);
            case "maker" -> {
                long before = first(ref);
                cells[0] = 1;
                yield first(ref) - before;
            }
            default -> Seeded.draw(1);
        };
    }

    @Knot
    static long first(Ref<long[]> ref) {
        return ref.get()[0];
    }

    @Knot
    static long bump(Ref<long[]> ref) {
        long[] cells = ref.get();
        cells[0]++;
        long bumped = Arrays.stream(cells).sum();
        cells[0]--;
        return bumped;
    }

    @Knot
    static long hidden(Ref<long[]> ref) {
        List<long[]> rows = new ArrayList<>();
        rows.add(ref.get());
        return ++rows.getFirst()[0];
    }

    static class Seeded {
        static final Random RANDOM = new Random(42);

        @Knot
        static long draw(int salt) {
            return RANDOM.nextLong();
        }
    }
}
