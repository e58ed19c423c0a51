package portfolio;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Values portfolios of zero-coupon bonds. However many positions need a curve, a cluster builds it once. */
public final class Model {
    public record Portfolio(String name, List<Position> positions) {}

    public record Position(String currency, double notional, LocalDate maturity) {}

    public record Scenario(LocalDate date) {}

    /** One rate for each whole year after the date. */
    public record Curve(LocalDate date, double[] rates) {
        double discount(LocalDate maturity) {
            double years = ChronoUnit.DAYS.between(date, maturity) / 365.0;
            return StrictMath.exp(-rates[Math.clamp((int) years, 0, rates.length - 1)] * years);
        }
    }

    private Model() {}

    @Knot
    public static double value(Portfolio portfolio, Scenario scenario) {
        List<Double> values = Knotwork.map(portfolio.positions(), p -> value(p, scenario));
        return values.stream().mapToDouble(v -> v).sum();
    }

    @Knot
    static double value(Position position, Scenario scenario) {
        Curve curve = curve(position.currency(), scenario.date()); // an ordinary call
        return position.notional() * curve.discount(position.maturity());
    }

    /** Made-up rates, in the place of a real model's slow calibration. */
    @Knot
    static Curve curve(String currency, LocalDate date) {
        double shortRate = 0.01 + Math.floorMod(currency.hashCode() + date.toEpochDay(), 30) / 1000.0;
        double[] rates = new double[30];
        for (int year = 0; year < rates.length; year++) {
            rates[year] = shortRate + 0.02 * (1 - StrictMath.exp(-year / 8.0));
        }
        return new Curve(date, rates);
    }
}
