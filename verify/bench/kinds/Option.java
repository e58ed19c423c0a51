import dev.knotwork.Knot;

/** A lattice: an American put on a binomial tree of SIZE steps, in which a node needs the two after it. */
public class Option {
    static final int MICROS = 200;

    record Terms(long seed, double spot, double strike, double move, int steps) {
        double exercise(int step, int ups) {
            return Math.max(0, strike - spot * StrictMath.exp(move * (2 * ups - step)));
        }
    }

    @Knot
    static double value(Terms terms, int step, int ups) {
        if (step == terms.steps()) {
            return terms.exercise(step, ups);
        }
        double hold = 0.49999 * (value(terms, step + 1, ups) + value(terms, step + 1, ups + 1));
        return Math.max(hold, terms.exercise(step, ups)) + Work.spend(Double.doubleToLongBits(hold), MICROS);
    }

    static void check(Terms terms) {
        int steps = terms.steps();
        double[] values = new double[steps + 1];
        for (int step = steps; step >= 0; step--) {
            for (int ups = 0; ups <= step; ups++) {
                double hold = step == steps ? 0 : 0.49999 * (values[ups] + values[ups + 1]);
                values[ups] = Math.max(hold, terms.exercise(step, ups));
            }
        }
        System.out.println(values[0]);
        Work.printBound(steps * (steps + 1.0) / 2 * MICROS, (double) steps * MICROS, steps);
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int steps = Integer.parseInt(args[1]);
        var terms = new Terms(seed, 95 + 10 * Work.unit(seed, 0), 100, 0.2 / Math.sqrt(steps), steps);
        if (args.length > 2) {
            check(terms);
        } else {
            System.out.println(value(terms, 0, 0));
        }
    }
}
