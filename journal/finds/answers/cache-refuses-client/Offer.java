import dev.knotwork.Cache;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

public class Offer {
    static final class Curve {
        final double level;
        @Cache final Map<Integer, Double> rates = new ConcurrentHashMap<>();

        Curve(double level) { this.level = level; }

        double rate(int years) { return rates.computeIfAbsent(years, _ -> level * years); }
    }

    static final class Market { static final Curve CURVE = new Curve(2); }

    static final class Terms { static final double SPREAD = Market.CURVE.rate(10); }

    @Knot
    static double offer(int price) { return price + Terms.SPREAD; }

    public static void main(String[] args) {
        try (Cluster cluster = Cluster.connect()) {
            System.out.println(cluster.call(() -> offer(100)) + " " + Terms.SPREAD + " " + Market.CURVE.rate(1));
        }
    }
}
