import dev.knotwork.Knot;
import dev.knotwork.Ref;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** First answers of many types. An earlier release saved them, so the code that they reach must never change. */
public class Fixings {
    enum Side {
        BID,
        ASK
    }

    record Request(String index, LocalDate day, Side side, List<Integer> tenors) {}

    record Curve(long mark, Map<String, Double> rates, Ref<long[]> history) {}

    static final class Quote {
        private final long mark;
        private final List<String> sources = new ArrayList<>(List.of("desk"));

        Quote(long mark) {
            this.mark = mark;
        }
    }

    static long draw() {
        return ThreadLocalRandom.current().nextLong();
    }

    @Knot(acceptFirstAnswer = true)
    static long plain(int edition) {
        return draw();
    }

    @Knot(acceptFirstAnswer = true)
    static String fromFile(String name) throws IOException {
        return Files.exists(Path.of(name)) ? Files.readString(Path.of(name)) : "none " + draw();
    }

    @Knot(acceptFirstAnswer = true)
    static Curve curve(Request request) {
        long[] history = new long[40_000];
        Arrays.fill(history, draw());
        return new Curve(draw(), new TreeMap<>(Map.of(request.index(), 4.25)), Ref.of(history));
    }

    @Knot(acceptFirstAnswer = true)
    static Quote quote(double[] weights) {
        return new Quote(draw());
    }

    @Knot(acceptFirstAnswer = true)
    static long refused(int edition) {
        throw new IllegalStateException("refused " + draw());
    }

    @Knot
    static long parent(int edition) {
        return plain(edition) + 1;
    }

    /** The first line differs whenever an ordinary result is computed again. */
    @Knot
    static long ordinary(int edition) {
        return Probe.randomLong();
    }

    public static void main(String[] args) throws IOException {
        int edition = Integer.parseInt(args[0]);
        System.out.println(ordinary(edition));
        System.out.println(parent(edition));
        System.out.println(fromFile("/no/such/fixing/" + edition));
        Curve curve = curve(new Request("SOFR", LocalDate.of(2026, 1, 2), Side.ASK, List.of(edition, 12)));
        System.out.println(curve.mark() + " " + curve.rates() + " " + Arrays.hashCode(curve.history().get()));
        Quote quote = quote(new double[] {edition, 0.5});
        System.out.println(quote.mark + " " + quote.sources);
        try {
            System.out.println(refused(edition));
        } catch (IllegalStateException e) {
            System.out.println(e.getMessage());
        }
    }
}
