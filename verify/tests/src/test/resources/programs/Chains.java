import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.KnotworkException;
import java.util.stream.LongStream;

/** Many deep chains of plain calls at once, with no duplicates among them. */
public class Chains {
    @Knot
    static long chain(long id, int left) {
        return left == 0 ? id : chain(id, left - 1) + 1;
    }

    @Knot
    static long chains(int count, int length) {
        return Knotwork.map(LongStream.range(0, count).boxed().toList(), id -> chain(id, length)).stream()
                .mapToLong(sum -> sum)
                .sum();
    }

    /** Looking ahead begins a chain for the second call at each level. */
    @Knot
    static long fork(long path) {
        return fork(path * 1_000_003 + 1) + fork(path * 1_000_003 + 2);
    }

    public static void main(String[] args) {
        try {
            System.out.println(switch (args[0]) {
                case "sound" -> chains(400, 200);
                case "mapped" -> chains(1000, -1);
                default -> fork(0);
            });
        } catch (KnotworkException e) {
            System.out.println(e.getMessage());
        }
    }
}
