package dev.knotwork.stress;

import static dev.knotwork.stress.Draws.fraction;
import static dev.knotwork.stress.Draws.mix;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The functions of the stress model. */
public final class Valuation {
    private Valuation() {}

    @Knot
    public static double portfolio(Model model, int portfolio, int scenario) {
        return holdings(model, Firm.portfolioId(model, portfolio), 1, scenario);
    }

    @Knot
    static double book(Model model, long id, int level, int scenario) {
        return holdings(model, id, level, scenario);
    }

    private static double holdings(Model model, long id, int level, int scenario) {
        int subBooks = Firm.subBooks(id, level);
        List<Integer> indexes = IntStream.range(0, Firm.holdings(id)).boxed().toList();
        List<Double> values = Knotwork.map(
                indexes,
                i -> i < subBooks
                        ? book(model, Firm.subBookId(model, id, level, i), level + 1, scenario)
                        : position(model, Firm.positionId(id, i), scenario));
        double total = 0;
        for (double value : values) {
            total += value;
        }
        return total;
    }

    @Knot
    static double position(Model model, long id, int scenario) {
        double[] discount = numberedCurve(model, Firm.discountCurve(model, id), scenario);
        double[] forward = numberedCurve(model, Firm.forwardCurve(model, id), scenario);
        return price(model, id, scenario, discount, forward);
    }

    static double price(Model model, long id, int scenario, double[] discount, double[] forward) {
        double value = fraction(work(model, mix(id, scenario), Firm.POSITION_WEIGHT)) - 0.5;
        for (int i = 0; i < Firm.CURVE_POINTS; i++) {
            value += discount[i] * (forward[i] - 0.5);
        }
        return value;
    }

    static double[] numberedCurve(Model model, int number, int scenario) {
        return curve(model, number % Firm.CURRENCIES, number / Firm.CURRENCIES, scenario);
    }

    @Knot
    static double[] curve(Model model, int currency, int date, int scenario) {
        long state = work(model, Firm.curveState(model, currency, date, scenario), Firm.CURVE_WEIGHT);
        double[] points = new double[Firm.CURVE_POINTS];
        for (int i = 0; i < points.length; i++) {
            points[i] = fraction(mix(state, i));
        }
        return points;
    }

    private static long work(Model model, long state, int weight) {
        long rounds = Firm.rounds(model, weight, Firm.isHeavy(state));
        if (model.asleep()) {
            LockSupport.parkNanos((long) (rounds * Model.SLEEP_NANOS_PER_ROUND));
            return state;
        }
        return burn(state, rounds);
    }

    /** Stands for real arithmetic: rounds of a xorshift generator, which the compiler cannot shorten. */
    public static long burn(long start, long rounds) {
        long state = start;
        for (long round = 0; round < rounds; round++) {
            state ^= state << 13;
            state ^= state >>> 7;
            state ^= state << 17;
        }
        return state;
    }
}
