import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.concurrent.locks.LockSupport;

/** One top-level call over a tree whose every left branch has nine tenths of the leaves. */
public class LopsidedTree {
    public static void main(String[] arguments) {
        System.out.println(sum(0, Integer.parseInt(arguments[0]), Long.parseLong(arguments[1])));
    }

    /**
     * Every call keeps its slot for so many nanoseconds, so that counting calls measures work. It sleeps, because with
     * fewer cores than workers the shares of spinning calls would be the operating system's doing.
     */
    @Knot
    static long sum(int from, int to, long nanos) {
        LockSupport.parkNanos(nanos);
        if (to - from == 1) {
            return (long) from * from;
        }
        int split = to - Math.max(1, (to - from) / 10);
        Fork<Long> left = Knotwork.fork(() -> sum(from, split, nanos));
        return 31 * sum(split, to, nanos) + left.join();
    }
}
