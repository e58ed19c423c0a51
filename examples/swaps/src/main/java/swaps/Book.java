package swaps;

import com.google.common.collect.ImmutableList;
import com.opengamma.strata.basics.currency.CurrencyAmount;
import com.opengamma.strata.basics.currency.MultiCurrencyAmount;
import com.opengamma.strata.product.swap.SwapTrade;
import dev.knotwork.Knot;
import java.util.List;

/** A trader's swaps. It is an ordinary immutable class, and they are Strata's own beans. */
final class Book {
    private final ImmutableList<SwapTrade> swaps;

    Book(List<SwapTrade> swaps) {
        this.swaps = ImmutableList.copyOf(swaps);
    }

    List<SwapTrade> swaps() {
        return swaps;
    }

    @Knot
    MultiCurrencyAmount value(Quotes quotes, Shock shock) {
        MultiCurrencyAmount total = MultiCurrencyAmount.empty();
        for (SwapTrade swap : swaps) {
            total = total.plus(value(swap, quotes, shock));
        }
        return total;
    }

    /** Saved for each swap, so that booking one more prices only that one. */
    @Knot
    static CurrencyAmount value(SwapTrade swap, Quotes quotes, Shock shock) {
        return Pricing.presentValue(swap, quotes.curve(Pricing.currencyOf(swap), shock));
    }
}
