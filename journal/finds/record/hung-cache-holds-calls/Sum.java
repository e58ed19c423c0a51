import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.stream.IntStream;

/** Forty calls of a tenth of a second. */
public class Sum {
    @Knot
    static long square(int x) {
        try {
            Thread.sleep(100);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return (long) x * x;
    }

    public static void main(String[] args) {
        System.out.println(Knotwork.map(IntStream.range(0, 40).boxed().toList(), x -> square(x)).stream().mapToLong(x -> x).sum());
    }
}
