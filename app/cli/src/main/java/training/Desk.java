package training;

import com.fasterxml.jackson.core.Version;
import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Does a little of all that models do: it passes its own and a library's objects, and calls in every style. */
public final class Desk {
    private static final LocalDate DAY = LocalDate.of(2027, 1, 4);

    private final List<Trade> trades;

    enum Side {
        BUY,
        SELL
    }

    record Trade(Side side, double notional, LocalDate end, Version terms, Optional<String> note) {}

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
    static double[] curve(Market market) {
        return market.rates().values().stream()
                .flatMap(rates -> rates.values().stream())
                .mapToDouble(rate -> rate)
                .toArray();
    }
}
