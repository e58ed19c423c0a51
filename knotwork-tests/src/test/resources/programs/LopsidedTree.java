import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;

/** One top-level call over a tree whose every left branch has nine tenths of the leaves. */
public class LopsidedTree {
    public static void main(String[] arguments) {
        System.out.println(sum(0, Integer.parseInt(arguments[0]), Long.parseLong(arguments[1])));
    }

    /** Every call keeps its core busy for so many nanoseconds, so that counting calls measures work. */
    @Knot
    static long sum(int from, int to, long nanos) {
        for (long start = System.nanoTime(); System.nanoTime() - start < nanos; ) {
            Thread.onSpinWait();
        }
        if (to - from == 1) {
            return (long) from * from;
        }
        int split = to - Math.max(1, (to - from) / 10);
        Fork<Long> left = Knotwork.fork(() -> sum(from, split, nanos));
        return 31 * sum(split, to, nanos) + left.join();
    }
}
