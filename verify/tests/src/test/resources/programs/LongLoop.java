import dev.knotwork.Knot;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** One call that spends many seconds in a loop over an int, with no calls or allocation, while collections are due. */
public class LongLoop {
    public static void main(String[] arguments) {
        System.out.println((long) roots(2_000_000_000));
    }

    @Knot
    static double roots(int count) {
        try (var collector = Executors.newSingleThreadScheduledExecutor()) {
            collector.scheduleWithFixedDelay(System::gc, 1, 1, TimeUnit.SECONDS);
            double root = 0;
            for (int i = 0; i < count; i++) {
                root = Math.sqrt(root + i);
            }
            return root;
        }
    }
}
