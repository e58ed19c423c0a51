import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sums SIZE trades' losses, 16 KB each, up a lopsided hierarchy of books, and then reads each again to charge it for its
 * share of the worst scenarios. SIZE 430000 is about 600 CPU-seconds.
 */
public class Shortfall {
    static final int SCENARIOS = 2048;
    static final int TAIL = 50;
    static final int BOOK = 16;
    static final int SCENARIO_STEPS = 32;
    static final int FUNDING_STEPS = 120_000;

    @Knot
    static double[] losses(long seed, int trade) {
        return simulate(seed, trade);
    }

    @Knot
    static double[] book(long seed, int from, int to) {
        double[] total = new double[SCENARIOS];
        if (to - from <= BOOK) {
            for (int trade = from; trade < to; trade++) {
                add(total, losses(seed, trade));
            }
        } else {
            int split = split(from, to);
            add(total, book(seed, from, split));
            add(total, book(seed, split, to));
        }
        return total;
    }

    @Knot
    static double charge(long seed, int trade, List<Integer> tail) {
        return funding(seed, losses(seed, trade), tail);
    }

    static double[] simulate(long seed, int trade) {
        double[] losses = new double[SCENARIOS];
        long terms = Rates.mix(seed, trade);
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            losses[scenario] = Rates.mean(terms + scenario, 0.03, SCENARIO_STEPS) - 0.03;
        }
        return losses;
    }

    static double funding(long seed, double[] losses, List<Integer> tail) {
        double share = 0;
        for (int scenario : tail) {
            share += losses[scenario] / TAIL;
        }
        return share * Rates.mean(seed, 0.03 + Math.abs(share), FUNDING_STEPS);
    }

    static int split(int from, int to) {
        return from + (to - from) / 6;
    }

    static void add(double[] total, double[] part) {
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            total[scenario] += part[scenario];
        }
    }

    static List<Integer> worst(double[] total) {
        return IntStream.range(0, SCENARIOS)
                .boxed()
                .sorted(Comparator.comparingDouble(scenario -> -total[scenario]))
                .limit(TAIL)
                .toList();
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int size = Integer.parseInt(args[1]);
        if (args.length > 2) {
            check(seed, size);
            return;
        }
        double[] total = book(seed, 0, size);
        List<Integer> tail = worst(total);
        double charges = 0;
        for (double each : Knotwork.map(IntStream.range(0, size).boxed().toList(), t -> charge(seed, t, tail))) {
            charges += each;
        }
        System.out.println(Rates.sum(total) + " " + charges);
    }

    /** Simulates each trade twice rather than hold every trade's losses, and counts that work once. */
    static void check(long seed, int size) {
        double[] total = checkBook(seed, 0, size);
        List<Integer> tail = worst(total);
        double[] charges = IntStream.range(0, size)
                .parallel()
                .mapToDouble(trade -> funding(seed, simulate(seed, trade), tail))
                .toArray();
        System.out.println(Rates.sum(total) + " " + Rates.sum(charges));

        int levels = 3; // the deepest book, a trade's losses and its charge
        for (int from = 0; size - from > BOOK; from = split(from, size)) {
            levels++;
        }
        double trade = SCENARIOS * SCENARIO_STEPS * Rates.secondsPerStep(SCENARIO_STEPS)
                + FUNDING_STEPS * Rates.secondsPerStep(FUNDING_STEPS);
        Rates.printSeconds(size * trade, trade, levels);
    }

    static double[] checkBook(long seed, int from, int to) {
        int split = split(from, to);
        List<double[]> parts = to - from <= BOOK
                ? IntStream.range(from, to).mapToObj(t -> simulate(seed, t)).toList()
                : IntStream.of(0, 1)
                        .parallel()
                        .mapToObj(side -> side == 0 ? checkBook(seed, from, split) : checkBook(seed, split, to))
                        .toList();
        double[] total = new double[SCENARIOS];
        parts.forEach(part -> add(total, part));
        return total;
    }
}
