import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Gated DIR ITEMS: each item adds a line with its process id to DIR/started, waits for DIR/open, and only then reads a
 * Ref from main and one from a saved result. Both are the same whatever the folder.
 */
public class Gated {
    @Knot
    static Ref<long[]> table(int seed) {
        return Ref.of(numbers(seed));
    }

    @Knot
    static long[] large(int seed) {
        return numbers(seed);
    }

    @Knot
    static String fileOf(String dir, int item) {
        return dir + "/started";
    }

    @Knot
    static long item(String dir, int item, Ref<long[]> input) {
        Ref<long[]> table = table(1);
        // A new call makes it wait once, so that it reaches the gate as a parent whose children are done.
        String file = fileOf(dir, item);
        Probe.append(file, "", item + " " + Probe.pid() + "\n");
        while (!Probe.exists(dir, "open")) {
            LockSupport.parkNanos(20_000_000);
        }
        return item + Arrays.hashCode(table.get()) + Arrays.hashCode(input.get()) + Arrays.hashCode(large(2));
    }

    static long[] numbers(int seed) {
        return new SplittableRandom(seed).longs(100_000).toArray();
    }

    public static void main(String[] args) {
        String dir = args[0];
        Ref<long[]> input = Ref.of(numbers(3));
        var items = IntStream.range(0, Integer.parseInt(args[1])).boxed().toList();
        System.out.println(Knotwork.map(items, item -> item(dir, item, input)));
    }
}
