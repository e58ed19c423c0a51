import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Calls that hold much memory while they wait, and calls that never end. */
public class Hogs {
    private static final int DOUBLES = 1 << 19;

    public static void main(String[] args) {
        List<Integer> items = IntStream.range(0, 400).boxed().toList();
        System.out.println(switch (args[0]) {
            case "parents" -> sum(Knotwork.map(items, i -> parent(i)));
            case "root" -> root(400);
            case "nested" -> sum(Knotwork.map(items.subList(0, 150), i -> nested(i, 3)));
            case "lambdas" -> lambdas(400);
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
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
                return 0;
            }
            default -> {
                BigInteger large = BigInteger.ONE.shiftLeft(400_000);
                return BigInteger.valueOf(3).modPow(large, large.add(BigInteger.ONE)).doubleValue();
            }
        }
    }
}
