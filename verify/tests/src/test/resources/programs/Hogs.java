import dev.knotwork.Cache;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Calls that hold much memory while they wait, and calls that never end. */
public class Hogs {
    private static final int DOUBLES = 1 << 19;

    public static void main(String[] args) {
        List<Integer> items = IntStream.range(0, 400).boxed().toList();
        System.out.println(switch (args[0]) {
            case "parents" -> sum(Knotwork.map(items, i -> early(i)));
            case "root" -> root(400);
            case "nested" -> sum(Knotwork.map(items.subList(0, 150), i -> nested(i, 3)));
            case "lambdas" -> lambdas(400);
            case "late" -> sum(Knotwork.map(items, i -> late(i)));
            case "gradual" -> sum(Knotwork.map(items, i -> gradual(i)));
            case "forks" -> sum(Knotwork.map(items, i -> forks(i)));
            case "sleepers" -> sum(Knotwork.map(items, i -> sleeper(i)));
            case "results" -> sum(Knotwork.map(items.subList(0, 100), i -> portfolio(i)));
            case "content" -> sum(Knotwork.map(items, i -> afterContent(i)));
            case "loader" -> sum(Knotwork.map(items, i -> beforeLoader(i)));
            case "chain" -> days(40);
            case "endless" -> sum(Knotwork.map(items, i -> endless(args[1], i)));
            default -> point(-1);
        });
    }

    static double sum(List<Double> values) {
        return values.stream().mapToDouble(v -> v).sum();
    }

    @Knot
    static double point(int i) {
        long x = i;
        for (int k = 0; k < 5_000_000; k++) {
            x = x * 6364136223846793005L + (x >>> 33);
        }
        return x % 7;
    }

    /** It gives its callers the time to pile up, which takes longer if they allocate first. */
    @Knot
    static int slow(String name) {
        sleep(name.equals("early") || name.equals("sleepers") ? 5000 : 1500);
        return 1;
    }

    static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    static double holdAcross(String name, int trade) {
        double[] table = new double[DOUBLES];
        table[1] = trade;
        return table[slow(name)];
    }

    @Knot
    static double early(int trade) {
        return holdAcross("early", trade);
    }

    @Knot
    static double late(int trade) {
        return holdAcross("late " + slow("late"), trade);
    }

    @Knot
    static double gradual(int trade) {
        double[][] rows = new double[16][];
        for (int i = 0, row = slow("gradual") - 1; i < rows.length; i++, row = next(row)) {
            rows[row] = new double[DOUBLES / rows.length];
            rows[row][0] = trade;
        }
        return rows[trade % rows.length][0];
    }

    @Knot
    static int next(int row) {
        sleep(100);
        return row + 1;
    }

    @Knot
    static double forks(int trade) {
        int first = slow("forks");
        return sum(Knotwork.map(List.of(0, first), i -> i == 0 ? slow("first item") - 1 : holdAcross("second item", trade)));
    }

    @Knot
    static double sleeper(int trade) {
        double[] table = new double[DOUBLES];
        table[1] = trade;
        sleep(1);
        return table[slow("sleepers")];
    }

    @Knot
    static double[] position(int portfolio, int i) {
        sleep(i == 0 ? 8000 : 0);
        double[] values = new double[12_000];
        values[0] = portfolio;
        return values;
    }

    /** Its results wait for the first, which all portfolios share. */
    @Knot
    static double portfolio(int id) {
        List<Integer> items = IntStream.range(0, 40).boxed().toList();
        return Knotwork.map(items, i -> position(i == 0 ? 0 : id, i)).getLast()[0];
    }

    @Knot
    static Ref<double[]> table() {
        sleep(1500);
        return Ref.of(new Random(1).doubles(DOUBLES).toArray());
    }

    @Knot
    static double afterContent(int trade) {
        return holdAcross("content " + table().get().length, trade);
    }

    @Cache
    static final Map<Integer, Integer> LOADED = new ConcurrentHashMap<>();

    @Knot
    static double beforeLoader(int trade) {
        double[] table = new double[DOUBLES * slow("loader")];
        table[1] = trade;
        return table[LOADED.computeIfAbsent(1, key -> {
            sleep(5000);
            return key;
        })];
    }

    @Knot
    static double days(int count) {
        return sum(Knotwork.map(IntStream.range(0, count).boxed().toList().reversed(), day -> day(day)));
    }

    @Knot
    static double day(int day) {
        double[] table = new double[DOUBLES];
        table[day] = day == 0 ? 0 : day(day - 1);
        return table[day] + 1;
    }

    static double hold(int trade) {
        double[] table = new double[DOUBLES];
        for (int i = 0; i < 5; i++) {
            table[i * 1000] = point(trade / 100 * 10 + i);
        }
        return table[trade % 5 * 1000];
    }

    @Knot
    static double parent(int trade) {
        return hold(trade);
    }

    @Knot
    static double root(int count) {
        return sum(Knotwork.map(IntStream.range(1000, 1000 + count).boxed().toList(), i -> parent(i)));
    }

    @Knot
    static double lambdas(int count) {
        return sum(Knotwork.map(IntStream.range(2000, 2000 + count).boxed().toList(), i -> hold(i)));
    }

    @Knot
    static double nested(int trade, int levels) {
        double[] table = new double[DOUBLES];
        table[trade] = levels == 0 ? point(3000 + trade / 50) : nested(trade, levels - 1);
        return table[trade] + 1;
    }

    static long fib(int n) {
        return n < 2 ? n : fib(n - 1) + fib(n - 2);
    }

    @Knot
    static double endless(String kind, int i) {
        switch (kind) {
            case "loop" -> {
                double x = i + 2;
                while (!(Math.abs(x * x + 1) < 1e-9)) {
                    x -= (x * x + 1) / (2 * x + 1e-30);
                }
                return x;
            }
            case "recursion" -> {
                return fib(200);
            }
            case "stream" -> {
                return LongStream.iterate(i, x -> x + 1).filter(x -> x < 0).findFirst().orElseThrow();
            }
            case "sleep" -> {
                sleep(Long.MAX_VALUE);
                return 0;
            }
            default -> {
                BigInteger large = BigInteger.ONE.shiftLeft(400_000);
                return BigInteger.valueOf(3).modPow(large, large.add(BigInteger.ONE)).doubleValue();
            }
        }
    }
}
