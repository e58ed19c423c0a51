import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.IntStream;

/** Call graphs that are very deep, very wide, or both and shared. */
public class Shapes {
    record Cell(int row, int column) {}

    public static void main(String[] arguments) {
        int size = Integer.parseInt(arguments[1]);
        System.out.println(
                switch (arguments[0]) {
                    case "chain" -> chain(size);
                    case "wide" -> wide(size);
                    case "grid" -> distance(new Cell(size, size));
                    case "table" -> distanceByTable(size);
                    default -> throw new IllegalArgumentException(arguments[0]);
                });
    }

    @Knot
    static long chain(int depth) {
        return depth == 0 ? 1 : 31 * chain(depth - 1) + depth;
    }

    /** The sum depends on the order of the results. */
    @Knot
    static long wide(int items) {
        long sum = 0;
        for (long value : Knotwork.map(IntStream.range(0, items).boxed().toList(), item -> square(item))) {
            sum = 31 * sum + value;
        }
        return sum;
    }

    @Knot
    static long square(int item) {
        return (long) item * item;
    }

    /** The edit distance between the beginnings of two made-up texts, top down. */
    @Knot
    static int distance(Cell cell) {
        int row = cell.row();
        int column = cell.column();
        if (row == 0 || column == 0) {
            return row + column;
        }
        List<Integer> near = Knotwork.map(
                List.of(new Cell(row - 1, column - 1), new Cell(row - 1, column), new Cell(row, column - 1)),
                neighbour -> distance(neighbour));
        return step(row, column, near.get(0), near.get(1), near.get(2));
    }

    static int distanceByTable(int size) {
        int[][] table = new int[size + 1][size + 1];
        for (int row = 0; row <= size; row++) {
            for (int column = 0; column <= size; column++) {
                table[row][column] = row == 0 || column == 0
                        ? row + column
                        : step(row, column, table[row - 1][column - 1], table[row - 1][column], table[row][column - 1]);
            }
        }
        return table[size][size];
    }

    static int step(int row, int column, int diagonal, int above, int left) {
        return Math.min(diagonal + (letter(row) == letter(-column) ? 0 : 1), Math.min(above, left) + 1);
    }

    static int letter(int place) {
        return (int) ((long) place * place * place * 0x9E3779B97F4A7C15L >>> 62);
    }
}
