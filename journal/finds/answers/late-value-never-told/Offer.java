import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.util.List;

public class Offer {
    static final class Scenario { int shock = 20; }

    static final class Market { static final List<Scenario> ALL = List.of(new Scenario()); }

    static final class Terms { static final int SPREAD = Market.ALL.get(0).shock; }

    @Knot
    static int offer(int price) { return price + Terms.SPREAD; }

    public static void main(String[] args) {
        try (Cluster cluster = Cluster.connect()) {
            int offer = cluster.call(() -> offer(100));
            Market.ALL.forEach(scenario -> scenario.shock = 70);
            System.out.println(offer + " " + Terms.SPREAD);
        }
    }
}
