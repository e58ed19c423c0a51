package swaps;

import com.opengamma.strata.basics.currency.Currency;
import com.opengamma.strata.basics.currency.MultiCurrencyAmount;
import com.opengamma.strata.pricer.rate.RatesProvider;
import com.opengamma.strata.product.swap.SwapTrade;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The same night without Knotwork, to compare with: a parallel stream, and a map that holds each curve. */
public final class OneMachine {
    private record Market(Currency currency, Shock shock) {}

    private final Map<Market, RatesProvider> curves = new ConcurrentHashMap<>();
    private final Quotes quotes;

    private OneMachine(Quotes quotes) {
        this.quotes = quotes;
    }

    public static void main(String[] args) {
        Night night = Night.of(args);
        OneMachine machine = new OneMachine(night.quotes());
        night.report(jobs -> jobs.parallelStream().map(machine::value).toList());
    }

    private MultiCurrencyAmount value(Night.Job job) {
        MultiCurrencyAmount total = MultiCurrencyAmount.empty();
        for (SwapTrade swap : job.book().swaps()) {
            RatesProvider curve = curves.computeIfAbsent(
                    new Market(Pricing.currencyOf(swap), job.shock()),
                    market -> Pricing.calibrate(quotes, market.currency(), market.shock()));
            total = total.plus(Pricing.presentValue(swap, curve));
        }
        return total;
    }
}
