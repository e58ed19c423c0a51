import dev.knotwork.Knot;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Values SIZE accounts in plain loops. Each holds 500 listed options, five accounts on average hold the same one, and
 * every request carries a surface of 32 KB. SIZE 9000 is about 600 CPU-seconds.
 */
public class Accounts {
    static final int HOLDINGS = 500;
    static final int HOLDERS = 5;
    static final int UNDERLYINGS = 12;
    static final int POINTS = 64 * 64;
    static final int STEPS = 80_000;

    record Surface(long underlying, double[] volatilities) {
        double simulate(int option) {
            double volatility = volatilities[Rates.pick(underlying, option, POINTS)];
            return Rates.mean(underlying + option, volatility * volatility, STEPS);
        }
    }

    record Market(long seed, int listed, List<Surface> surfaces) {
        int holding(int account, int line) {
            return Rates.pick(Rates.mix(seed, account), line, listed);
        }

        Surface surface(int option) {
            return surfaces.get(option % UNDERLYINGS);
        }
    }

    @Knot
    static double price(Surface surface, int option) {
        return surface.simulate(option);
    }

    @Knot
    static double value(Market market, int account) {
        double total = 0;
        for (int line = 0; line < HOLDINGS; line++) {
            int option = market.holding(account, line);
            total += (1 + line % 10) * price(market.surface(option), option);
        }
        return total;
    }

    static Surface surface(long underlying) {
        double[] volatilities = new double[POINTS];
        for (int point = 0; point < POINTS; point++) {
            volatilities[point] = 0.1 + Rates.pick(underlying, point, 1_000_000) * 3e-7;
        }
        return new Surface(underlying, volatilities);
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int size = Integer.parseInt(args[1]);
        List<Surface> surfaces = IntStream.range(0, UNDERLYINGS)
                .mapToObj(index -> surface(Rates.mix(~seed, index)))
                .toList();
        Market market = new Market(seed, size * HOLDINGS / HOLDERS, surfaces);
        if (args.length > 2) {
            check(market, size);
            return;
        }
        double total = 0;
        for (int account = 0; account < size; account++) {
            total += value(market, account);
        }
        System.out.println(total);
    }

    static void check(Market market, int size) {
        boolean[] held = new boolean[market.listed()];
        for (int account = 0; account < size; account++) {
            for (int line = 0; line < HOLDINGS; line++) {
                held[market.holding(account, line)] = true;
            }
        }
        double[] prices = IntStream.range(0, held.length)
                .parallel()
                .mapToDouble(option -> held[option] ? market.surface(option).simulate(option) : 0)
                .toArray();
        double[] values = new double[size];
        for (int account = 0; account < size; account++) {
            for (int line = 0; line < HOLDINGS; line++) {
                values[account] += (1 + line % 10) * prices[market.holding(account, line)];
            }
        }
        System.out.println(Rates.sum(values));
        long distinct = IntStream.range(0, held.length).filter(o -> held[o]).count();
        Rates.printBound(distinct * STEPS, STEPS, 2);
    }
}
