import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Usage: KIND FROM TO. It prints "index answer".
 *
 * <p>"fixings" are small first answers, "sheets" are first answers of a megabyte, and "tapes" are first answers with Refs. "bulk"
 * saves ordinary results of a megabyte, and "slow" takes a tenth of a second for each.
 */
public class Desk {
    @Knot(acceptFirstAnswer = true, atOnce = 16)
    static long fixing(int day) {
        return ThreadLocalRandom.current().nextLong();
    }

    @Knot(acceptFirstAnswer = true, atOnce = 4)
    static long[] sheet(int day) {
        return new SplittableRandom(ThreadLocalRandom.current().nextLong()).longs(125_000).toArray();
    }

    @Knot(acceptFirstAnswer = true, atOnce = 4)
    static Ref<long[]> tape(int day) {
        return Ref.of(new SplittableRandom(ThreadLocalRandom.current().nextLong()).longs(12_000).toArray());
    }

    @Knot
    static long[] paths(int seed) {
        return new SplittableRandom(seed).longs(125_000).toArray();
    }

    @Knot
    static long slow(int seed) {
        return new SplittableRandom(seed).longs(50_000_000).sum();
    }

    public static void main(String[] args) {
        List<Integer> ids = IntStream.range(Integer.parseInt(args[1]), Integer.parseInt(args[2])).boxed().toList();
        List<Long> answers = switch (args[0]) {
            case "bulk" -> Knotwork.map(ids, id -> (long) Arrays.hashCode(paths(id)));
            case "sheets" -> Knotwork.map(ids, id -> (long) Arrays.hashCode(sheet(id)));
            case "tapes" -> Knotwork.map(ids, id -> (long) Arrays.hashCode(tape(id).get()));
            case "slow" -> Knotwork.map(ids, id -> slow(id));
            default -> Knotwork.map(ids, id -> fixing(id));
        };
        for (int i = 0; i < ids.size(); i++) {
            System.out.println(ids.get(i) + " " + answers.get(i));
        }
    }
}
