import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** It maps two legs that use one rate. Before the second it waits for a line of input. */
public class Hedge {
    @Knot(acceptFirstAnswer = true)
    static long rate() { return System.currentTimeMillis(); }

    @Knot
    static long leg(int sign) { return sign * rate(); }

    static int afterPause(int sign) {
        if (sign < 0) {
            IO.readln("waiting\n");
        }
        return sign;
    }

    public static void main(String[] args) {
        try (Cluster cluster = Cluster.connect()) {
            if (args.length > 0) {
                cluster.call(() -> leg(1));
                return;
            }
            List<Long> legs = new ArrayList<>();
            Iterable<Integer> signs = () -> Stream.of(1, -1).map(Hedge::afterPause).iterator();
            cluster.map(signs, sign -> leg(sign), (_, value) -> legs.add(value));
            System.out.println(legs.get(0) + legs.get(1));
        }
    }
}
