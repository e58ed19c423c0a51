import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prices SIZE trades. Most take about 0.1 ms, but one in 10,000 is an exotic that takes 1 to 3 seconds. SIZE 2300000 is
 * about 600 CPU-seconds.
 */
public class Exotics {
    record Trade(long id, int steps) {
        double simulate() {
            return Rates.mean(id, 0.03, steps);
        }
    }

    @Knot
    static double price(Trade trade) {
        return trade.simulate();
    }

    static Trade trade(long seed, int index) {
        long id = Rates.mix(seed, index);
        boolean exotic = Rates.pick(id, 0, 10_000) == 0;
        return new Trade(id, exotic ? 100_000_000 + Rates.pick(id, 1, 200_000_000) : 5_000 + Rates.pick(id, 1, 10_000));
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        List<Trade> trades = IntStream.range(0, Integer.parseInt(args[1]))
                .mapToObj(index -> trade(seed, index))
                .toList();
        if (args.length > 2) {
            check(trades);
            return;
        }
        double total = 0;
        for (double each : Knotwork.map(trades, trade -> price(trade))) {
            total += each;
        }
        System.out.println(total);
    }

    static void check(List<Trade> trades) {
        double[] prices = trades.parallelStream().mapToDouble(Trade::simulate).toArray();
        System.out.println(Rates.sum(prices));
        var steps = trades.stream().mapToLong(Trade::steps).summaryStatistics();
        Rates.printBound(steps.getSum(), steps.getMax(), 1);
    }
}
