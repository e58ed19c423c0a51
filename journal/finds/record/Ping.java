import dev.knotwork.Knot;

/** Makes one new call after another, and prints a line for each answer. */
public class Ping {
    @Knot
    static long twice(long x) {
        return 2 * x;
    }

    public static void main(String[] args) throws InterruptedException {
        for (long x = System.nanoTime(); ; x++) {
            System.out.println(twice(x) == 2 * x ? "right" : "wrong");
            Thread.sleep(100);
        }
    }
}
