package training;

import com.fasterxml.jackson.core.Version;
import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Does a little of all that models do: it passes objects, constants and large values, reads static fields, and calls in every style. */
public final class Desk {
    private static final LocalDate DAY = LocalDate.of(2027, 1, 4);

    private static final Convention ANNUAL = new Convention("annual", 12, List.of());
    private static final Map<String, Convention> CONVENTIONS = new HashMap<>(Map.of("EUR", ANNUAL, "USD", ANNUAL));
    private static final int[] TENORS = {1, 2};
    private static final Version TERMS = Version.unknownVersion();

    private final List<Trade> trades;

    enum Side {
        BUY,
        SELL
    }

    record Trade(Side side, double notional, LocalDate end, Version terms, Optional<String> note) {}

    /** A bean with a hash code that it keeps. */
    static final class Convention {
        private final String name;
        private final int months;
        private final List<Convention> parts;
        private int hash;

        Convention(String name, int months, List<Convention> parts) {
            this.name = name;
            this.months = months;
            this.parts = parts;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Convention that && name.equals(that.name) && parts.equals(that.parts);
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = Objects.hash(name, parts);
            }
            return hash;
        }
    }

    record Market(Map<String, SortedMap<Integer, Double>> rates) {}

    private Desk(List<Trade> trades) {
        this.trades = List.copyOf(trades);
    }

    public static void main(String[] arguments) {
        Desk desk = new Desk(IntStream.range(1, 100)
                .mapToObj(i -> new Trade(
                        Side.values()[i % 2],
                        i,
                        DAY.plusDays(i),
                        new Version(1, i, 0, null, "desk", "terms"),
                        Optional.of("trade ".repeat(20))))
                .toList());
        List<Market> markets = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            markets.add(new Market(Map.of("EUR", new TreeMap<>(Map.of(1, 0.01 * i, 2, 0.02)))));
        }
        Ref<double[]> weights = Ref.of(new double[] {1, 2});
        Fork<double[]> curve = Knotwork.fork(() -> curve(markets.getFirst()));
        double total = curve.join()[0];
        for (double value : Knotwork.map(markets, market -> desk.value(market, weights))) {
            total += value;
        }
        for (Market market : markets) {
            total +=
                    Knotwork.map(desk.trades, trade -> value(trade, market) + 1).getFirst();
            total += curve(market)[1];
        }
        List<Convention> large = Collections.nCopies(1000, new Convention("x".repeat(100), 1, List.of(ANNUAL))).stream()
                .toList();
        double[][] paths = new double[100][100];
        for (Convention longest : Knotwork.map(markets, market -> longest(large, paths, TERMS, market))) {
            total += longest.months;
        }
        System.out.printf("%.2f%n", total);
    }

    @Knot
    double value(Market market, Ref<double[]> weights) {
        double total = 0;
        for (Trade trade : trades) {
            total += value(trade, market);
        }
        return total * weights.get()[0]
                + trades.stream().mapToDouble(trade -> value(trade, market)).sum();
    }

    @Knot
    static double value(Trade trade, Market market) {
        return (trade.side() == Side.BUY ? 1 : -1) * trade.notional() * Math.exp(-curve(market)[0]);
    }

    @Knot
    static Convention longest(List<Convention> all, double[][] paths, Version terms, Market market) {
        int months = TENORS[1] * paths.length
                + CONVENTIONS.size()
                + (TERMS.equals(terms) ? 0 : 1)
                + market.rates().size();
        return new Convention("longest", months, List.of(all.getFirst(), ANNUAL));
    }

    @Knot
    static double[] curve(Market market) {
        return market.rates().values().stream()
                .flatMap(rates -> rates.values().stream())
                .mapToDouble(rate -> rate)
                .toArray();
    }
}
