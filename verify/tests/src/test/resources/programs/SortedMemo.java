import dev.knotwork.Cache;
import dev.knotwork.Knot;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Asks for one first answer twice, the second time with its argument's cache filled. Release 0.1.0 ran this text. */
public class SortedMemo {
    static final class Curve {
        @Cache
        final Map<Integer, Double> memo = new ConcurrentSkipListMap<>();

        double at(int i) {
            return memo.computeIfAbsent(i, k -> 2.0 * k);
        }
    }

    static final Curve BASE = new Curve();

    @Knot(acceptFirstAnswer = true)
    static String fixing(Curve curve) {
        return curve.at(1) + " read at " + System.nanoTime();
    }

    @Knot
    static String parent() {
        BASE.at(1);
        return fixing(BASE);
    }

    public static void main(String[] args) {
        System.out.println(fixing(BASE));
        System.out.println(parent());
    }
}
