import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An analyst's program for bin/analysts, which edits VERSION before each run. It makes a small call every second or two,
 * checks each answer, and prints a line for each: "first", "small" or "wrong", the milliseconds that it took, its number
 * in the run, and the time at which it ended, by which a slow call can be matched with a node's log.
 */
public class Analyst {
    private static final long VERSION = 0;
    private static final ObjectMapper JSON = new ObjectMapper();

    @Knot
    static long leg(long trade, int leg) {
        return price(trade, leg);
    }

    static long price(long trade, int leg) {
        try {
            long x = JSON.writeValueAsString(List.of(trade, leg, VERSION)).hashCode();
            for (int i = 0; i < 100_000; i++) {
                x = x * 6364136223846793005L + (x >>> 33);
            }
            return x;
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }

    @Knot
    static long value(long trade) {
        List<Long> legs = Knotwork.map(List.of(0, 1), leg -> leg(trade, leg));
        return legs.get(0) + legs.get(1);
    }

    @Knot
    static double noRoot(long start) {
        double x = start;
        while (!(Math.abs(x * x + 1) < 1e-9)) {
            x -= (x * x + 1) / (2 * x + 1e-30);
        }
        return x;
    }

    public static void main(String[] args) throws InterruptedException {
        if (args[0].equals("endless")) {
            noRoot(VERSION);
        }
        for (int call = 0; call < Integer.parseInt(args[0]); call++) {
            long trade = ThreadLocalRandom.current().nextLong();
            long start = System.nanoTime();
            long value = value(trade);
            long millis = (System.nanoTime() - start) / 1_000_000;
            boolean right = value == price(trade, 0) + price(trade, 1);
            String kind = !right ? "wrong" : call == 0 ? "first" : "small";
            System.out.println(kind + " " + millis + " " + call + " " + System.currentTimeMillis());
            Thread.sleep(ThreadLocalRandom.current().nextInt(1000, 2000));
        }
    }
}
