package swaps;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.opengamma.strata.basics.currency.Currency;
import com.opengamma.strata.pricer.rate.RatesProvider;
import dev.knotwork.Knot;
import java.time.LocalDate;

/** One day's par swap rates, by currency and by maturity in years. */
record Quotes(LocalDate day, ImmutableMap<Currency, ImmutableSortedMap<Integer, Double>> rates) {
    /** Every trade in a currency asks for this, and it runs once for each shock. */
    @Knot
    RatesProvider curve(Currency currency, Shock shock) {
        return Pricing.calibrate(this, currency, shock);
    }
}
