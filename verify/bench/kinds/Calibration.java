import dev.knotwork.Knot;

/** Rounds: 200 steps of a fit. Each prices SIZE quotes, and then tries three step lengths, each after the last. */
public class Calibration {
    static final int ROUNDS = 200;
    static final int TRIES = 3;
    static final int MICROS = 800;

    static double miss(long seed, int quote, double level) {
        return Work.unit(seed, quote) - StrictMath.tanh(level);
    }

    static double moved(double level, double slope, int attempt) {
        return level + slope / (50 << attempt);
    }

    @Knot
    static double error(long seed, int quote, double level) {
        return miss(seed, quote, level) + Work.spend(seed + quote, MICROS);
    }

    @Knot
    static double step(double level, double slope, int attempt) {
        return moved(level, slope, attempt) + Work.spend(attempt, MICROS);
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int quotes = Integer.parseInt(args[1]);
        boolean check = args.length > 2;
        double level = 0;
        for (int round = 0; round < ROUNDS; round++) {
            double sum = 0;
            for (int quote = 0; quote < quotes; quote++) {
                sum += check ? miss(seed, quote, level) : error(seed, quote, level);
            }
            for (int attempt = 0; attempt < TRIES; attempt++) {
                level = check ? moved(level, sum / quotes, attempt) : step(level, sum / quotes, attempt);
            }
        }
        System.out.println(level);
        if (check) {
            int levels = ROUNDS * (TRIES + 1);
            Work.printBound((double) ROUNDS * (quotes + TRIES) * MICROS, (double) levels * MICROS, levels);
        }
    }
}
