import dev.knotwork.Cache;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Four long calls run beside a map whose first item throws, and whose later items have used a cache. */
public class Book {
    @Cache
    static final Map<Integer, String> DESKS = new ConcurrentHashMap<>();

    static void work(int tenths) {
        try {
            for (int k = 0; k < tenths; k++) Thread.sleep(100);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Knot
    static int curve(String log, int i) {
        Pen.write(log, "curve " + i);
        work(150);
        return i;
    }

    @Knot
    static int rate(int i) {
        work(i == 0 ? 40 : 120);
        if (i == 0) throw new IllegalArgumentException("no rate");
        return i;
    }

    @Knot
    static int price(int i, boolean caches) {
        if (caches) DESKS.computeIfAbsent(i, k -> "desk " + k);
        return rate(i);
    }

    @Knot
    static int book(boolean caches) {
        try {
            return Knotwork.map(List.of(0, 1, 2, 3), i -> price(i, caches)).size();
        } catch (IllegalArgumentException e) {
            return 0;
        }
    }

    public static void main(String[] args) {
        String log = args[0];
        boolean caches = Boolean.parseBoolean(args[1]);
        System.out.println(Knotwork.map(List.of(0, 1, 2, 3, 4), i -> i == 0 ? book(caches) : curve(log, i)));
    }
}
