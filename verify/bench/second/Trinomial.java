import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.stream.IntStream;

/**
 * Values a callable note on a lattice of SIZE rates and SIZE / 4 + 1 dates, in which a cell needs three neighbours of the
 * next date. SIZE 2350 is about 600 CPU-seconds. Without check, plain java takes exponential time.
 */
public class Trinomial {
    static final int STEPS = 50_000;

    record Grid(long seed, int width, int dates) {
        int clamp(int node) {
            return Math.clamp(node, 0, width - 1);
        }

        double rollBack(int date, int node, double down, double level, double up) {
            double rate = Rates.mean(Rates.mix(seed, date), 0.01 + 0.05 * node / width, STEPS);
            return Math.min(101, (down + 4 * level + up) / 6 / (1 + rate / 52) + 3.0 / 52);
        }
    }

    @Knot
    static double value(Grid grid, int date, int node) {
        if (date == grid.dates() - 1) {
            return grid.rollBack(date, node, 100, 100, 100);
        }
        double down = value(grid, date + 1, grid.clamp(node - 1));
        double level = value(grid, date + 1, node);
        double up = value(grid, date + 1, grid.clamp(node + 1));
        return grid.rollBack(date, node, down, level, up);
    }

    public static void main(String[] args) {
        int size = Integer.parseInt(args[1]);
        Grid grid = new Grid(Long.parseLong(args[0]), size, size / 4 + 1);
        if (args.length > 2) {
            check(grid);
            return;
        }
        double total = 0;
        for (double each : Knotwork.map(IntStream.range(0, size).boxed().toList(), node -> value(grid, 0, node))) {
            total += each;
        }
        System.out.println(total);
    }

    static void check(Grid grid) {
        double[] row = IntStream.range(0, grid.width()).mapToDouble(node -> 100).toArray();
        for (int date = grid.dates() - 1; date >= 0; date--) {
            int now = date;
            double[] next = row;
            row = IntStream.range(0, grid.width())
                    .parallel()
                    .mapToDouble(n -> grid.rollBack(now, n, next[grid.clamp(n - 1)], next[n], next[grid.clamp(n + 1)]))
                    .toArray();
        }
        System.out.println(Rates.sum(row));
        long path = (long) grid.dates() * STEPS;
        Rates.printBound(path * grid.width(), path, grid.dates());
    }
}
