import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.stream.IntStream;

/**
 * Backtests a hedge over 40 days. Each day fits a rate in six dependent steps of three calls, and then revalues SIZE
 * positions, whose mean starts the next day. SIZE 34000 is about 600 CPU-seconds.
 */
public class Rehedge {
    static final int DAYS = 40;
    static final int FITS = 6;
    static final int STEPS = 50_000;
    static final double BUMP = 0.001;

    @Knot
    static double quote(long market, double rate) {
        return Rates.mean(market, rate, STEPS);
    }

    @Knot
    static double revalue(long market, int position, double rate) {
        return price(market, position, rate);
    }

    @Knot
    static double fit(long market, double guess) {
        double rate = guess;
        for (int step = 0; step < FITS; step++) {
            rate = improve(rate, quote(market, rate - BUMP), quote(market, rate), quote(market, rate + BUMP));
        }
        return rate;
    }

    @Knot
    static double mark(long market, int size, double rate) {
        double total = 0;
        for (double each : Knotwork.map(IntStream.range(0, size).boxed().toList(), p -> revalue(market, p, rate))) {
            total += each;
        }
        return total / size;
    }

    static double price(long market, int position, double rate) {
        return Rates.mean(Rates.mix(market, position), rate, STEPS);
    }

    static double improve(double rate, double below, double at, double above) {
        return (rate + (below + 2 * at + above) / 4) / 2;
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int size = Integer.parseInt(args[1]);
        if (args.length > 2) {
            check(seed, size);
            return;
        }
        double rate = 0.03;
        for (int day = 0; day < DAYS; day++) {
            long market = Rates.mix(seed, day);
            rate = mark(market, size, fit(market, rate));
        }
        System.out.println(rate);
    }

    static void check(long seed, int size) {
        double rate = 0.03;
        for (int day = 0; day < DAYS; day++) {
            long market = Rates.mix(seed, day);
            for (int step = 0; step < FITS; step++) {
                double below = Rates.mean(market, rate - BUMP, STEPS);
                double above = Rates.mean(market, rate + BUMP, STEPS);
                rate = improve(rate, below, Rates.mean(market, rate, STEPS), above);
            }
            double fitted = rate;
            double[] values = IntStream.range(0, size)
                    .parallel()
                    .mapToDouble(position -> price(market, position, fitted))
                    .toArray();
            rate = Rates.sum(values) / size;
        }
        System.out.println(rate);
        // A day's levels are its fitting steps, fit, revalue and mark.
        Rates.printBound(DAYS * (3L * FITS + size) * STEPS, DAYS * (FITS + 1L) * STEPS, DAYS * (FITS + 3));
    }
}
