package swaps;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.opengamma.strata.basics.currency.Currency;
import com.opengamma.strata.basics.currency.MultiCurrencyAmount;
import com.opengamma.strata.basics.date.Tenor;
import com.opengamma.strata.product.common.BuySell;
import com.opengamma.strata.product.swap.SwapTrade;
import com.opengamma.strata.product.swap.type.FixedOvernightSwapConvention;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;

/** A night's work, made up from a seed: every book under every shock. */
record Night(Quotes quotes, List<Job> jobs) {
    record Job(Book book, Shock shock) {}

    private static final LocalDate DAY = LocalDate.of(2027, 1, 4);
    private static final int[] QUOTED_YEARS = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 15, 20, 25, 30, 40};

    /** Takes a seed and the numbers of books, of swaps in each, and of shocks. Those left out have small defaults. */
    static Night of(String[] args) {
        int[] sizes = {1, 4, 10, 3};
        for (int i = 0; i < args.length; i++) {
            sizes[i] = Integer.parseInt(args[i]);
        }
        Random random = new Random(sizes[0]);
        List<Book> books = Stream.generate(() -> new Book(
                        Stream.generate(() -> swap(random)).limit(sizes[2]).toList()))
                .limit(sizes[1])
                .toList();
        List<Job> jobs = new ArrayList<>();
        for (int i = 0; i < sizes[3]; i++) {
            Shock shock = new Shock(40 * random.nextGaussian(), 40 * random.nextGaussian());
            books.forEach(book -> jobs.add(new Job(book, shock)));
        }
        return new Night(closingQuotes(), jobs);
    }

    /** Prints the total of the jobs' values, and to stderr the time that they took. */
    void report(Function<List<Job>, List<MultiCurrencyAmount>> valuation) {
        long start = System.nanoTime();
        List<MultiCurrencyAmount> values = valuation.apply(jobs);
        System.err.printf("seconds %.2f%n", (System.nanoTime() - start) / 1e9);
        System.out.println(values.stream().reduce(MultiCurrencyAmount.empty(), MultiCurrencyAmount::plus));
    }

    private static SwapTrade swap(Random random) {
        return Pricing.MARKETS
                .get(random.nextInt(Pricing.MARKETS.size()))
                .createTrade(
                        DAY,
                        Period.ofMonths(random.nextInt(1, 25)),
                        Tenor.ofYears(random.nextInt(1, 31)),
                        BuySell.ofBuy(random.nextBoolean()),
                        random.nextInt(1, 200) * 500_000.0,
                        random.nextDouble(0.015, 0.045),
                        Pricing.HOLIDAYS);
    }

    private static Quotes closingQuotes() {
        ImmutableMap.Builder<Currency, ImmutableSortedMap<Integer, Double>> rates = ImmutableMap.builder();
        double longRun = 0.03;
        for (FixedOvernightSwapConvention market : Pricing.MARKETS) {
            ImmutableSortedMap.Builder<Integer, Double> curve = ImmutableSortedMap.naturalOrder();
            for (int years : QUOTED_YEARS) {
                curve.put(years, longRun - 0.06 / (years + 4));
            }
            rates.put(market.getFixedLeg().getCurrency(), curve.build());
            longRun += 0.005;
        }
        return new Quotes(DAY, rates.build());
    }
}
