package swaps;

import com.opengamma.strata.basics.ReferenceData;
import com.opengamma.strata.basics.StandardId;
import com.opengamma.strata.basics.currency.Currency;
import com.opengamma.strata.basics.currency.CurrencyAmount;
import com.opengamma.strata.basics.date.DayCounts;
import com.opengamma.strata.basics.date.Tenor;
import com.opengamma.strata.data.ImmutableMarketData;
import com.opengamma.strata.data.ImmutableMarketDataBuilder;
import com.opengamma.strata.market.ValueType;
import com.opengamma.strata.market.curve.CurveGroupName;
import com.opengamma.strata.market.curve.CurveName;
import com.opengamma.strata.market.curve.CurveNode;
import com.opengamma.strata.market.curve.InterpolatedNodalCurveDefinition;
import com.opengamma.strata.market.curve.RatesCurveGroupDefinition;
import com.opengamma.strata.market.curve.interpolator.CurveExtrapolators;
import com.opengamma.strata.market.curve.interpolator.CurveInterpolators;
import com.opengamma.strata.market.curve.node.FixedOvernightSwapCurveNode;
import com.opengamma.strata.market.observable.QuoteId;
import com.opengamma.strata.pricer.curve.RatesCurveCalibrator;
import com.opengamma.strata.pricer.rate.RatesProvider;
import com.opengamma.strata.pricer.swap.DiscountingSwapTradePricer;
import com.opengamma.strata.product.swap.SwapTrade;
import com.opengamma.strata.product.swap.type.FixedOvernightSwapConvention;
import com.opengamma.strata.product.swap.type.FixedOvernightSwapConventions;
import com.opengamma.strata.product.swap.type.FixedOvernightSwapTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The calls to Strata. Nothing here knows of Knotwork. */
final class Pricing {
    static final ReferenceData HOLIDAYS = ReferenceData.standard();

    static final List<FixedOvernightSwapConvention> MARKETS = List.of(
            FixedOvernightSwapConventions.EUR_FIXED_1Y_ESTR_OIS,
            FixedOvernightSwapConventions.GBP_FIXED_1Y_SONIA_OIS,
            FixedOvernightSwapConventions.USD_FIXED_1Y_SOFR_OIS);

    private Pricing() {}

    static Currency currencyOf(SwapTrade swap) {
        return swap.getProduct().getLegs().get(0).getCurrency();
    }

    static CurrencyAmount presentValue(SwapTrade swap, RatesProvider curve) {
        return DiscountingSwapTradePricer.DEFAULT
                .presentValue(swap.resolve(HOLIDAYS), curve)
                .getAmount(currencyOf(swap));
    }

    /** Fits one curve, for both discounting and forwards, on which each quoted swap is worth nothing. */
    static RatesProvider calibrate(Quotes quotes, Currency currency, Shock shock) {
        FixedOvernightSwapConvention market = MARKETS.stream()
                .filter(each -> each.getFixedLeg().getCurrency().equals(currency))
                .findFirst()
                .orElseThrow();
        ImmutableMarketDataBuilder shocked = ImmutableMarketData.builder(quotes.day());
        List<CurveNode> pillars = new ArrayList<>();
        for (Map.Entry<Integer, Double> quote : quotes.rates().get(currency).entrySet()) {
            int years = quote.getKey();
            QuoteId ticker = QuoteId.of(StandardId.of("Swap", years + "Y"));
            shocked.addValue(ticker, quote.getValue() + shock.at(years));
            pillars.add(FixedOvernightSwapCurveNode.of(FixedOvernightSwapTemplate.of(Tenor.ofYears(years), market), ticker));
        }
        InterpolatedNodalCurveDefinition zeroRates = InterpolatedNodalCurveDefinition.builder()
                .name(CurveName.of(currency.getCode()))
                .nodes(pillars)
                .dayCount(DayCounts.ACT_365F)
                .xValueType(ValueType.YEAR_FRACTION)
                .yValueType(ValueType.ZERO_RATE)
                .interpolator(CurveInterpolators.NATURAL_SPLINE)
                .extrapolatorLeft(CurveExtrapolators.FLAT)
                .extrapolatorRight(CurveExtrapolators.FLAT)
                .build();
        RatesCurveGroupDefinition single = RatesCurveGroupDefinition.builder()
                .name(CurveGroupName.of("Single"))
                .addCurve(zeroRates, currency, market.getFloatingLeg().getIndex())
                .build();
        return RatesCurveCalibrator.standard().calibrate(single, shocked.build(), HOLIDAYS);
    }
}
