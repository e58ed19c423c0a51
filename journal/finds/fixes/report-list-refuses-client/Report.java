import com.google.common.base.Suppliers;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

public class Report {
    static final Supplier<Integer> SPREAD = Suppliers.memoize(() -> 20);
    static final List<String> LINES = new ArrayList<>();

    @Knot
    static int offer(int price) { return price + SPREAD.get(); }

    public static void main(String[] args) {
        try (Cluster cluster = Cluster.connect()) {
            int offer = cluster.call(() -> offer(100));
            LINES.add(offer + " with a spread of " + SPREAD.get());
            System.out.println(LINES);
        }
    }
}
