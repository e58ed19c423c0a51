import dev.knotwork.Knot;

/** A lattice: the cheapest alignment of two series of SIZE points. A cell prices its pair, and needs three neighbours. */
public class Alignment {
    static final int MICROS = 300;

    static long distance(long seed, int i, int j) {
        return Math.abs(Work.mix(seed, i) % 1000 - Work.mix(~seed, j) % 1000);
    }

    @Knot
    static long cost(long seed, int i, int j) {
        if (i == 0 || j == 0) {
            return 500L * (i + j);
        }
        long here = distance(seed, i, j) + Work.spend(seed + i, MICROS);
        long best = Math.min(cost(seed, i - 1, j), cost(seed, i, j - 1));
        return here + Math.min(best, cost(seed, i - 1, j - 1));
    }

    static void check(long seed, int size) {
        long[] above = new long[size + 1];
        for (int i = 0; i <= size; i++) {
            long[] row = new long[size + 1];
            for (int j = 0; j <= size; j++) {
                row[j] = i == 0 || j == 0
                        ? 500L * (i + j)
                        : distance(seed, i, j) + Math.min(Math.min(above[j], row[j - 1]), above[j - 1]);
            }
            above = row;
        }
        System.out.println(above[size]);
        Work.printBound((double) size * size * MICROS, (double) size * MICROS, 2L * size);
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int size = Integer.parseInt(args[1]);
        if (args.length > 2) {
            check(seed, size);
        } else {
            System.out.println(cost(seed, size, size));
        }
    }
}
