package portfolio;

import dev.knotwork.Knotwork;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import portfolio.Model.Portfolio;
import portfolio.Model.Position;
import portfolio.Model.Scenario;

/** Values ten made-up portfolios on one day. It runs with plain java, and unchanged with knotwork run. */
public final class Main {
    public static final LocalDate DAY = LocalDate.of(2027, 1, 4);

    private static final List<String> CURRENCIES = List.of("EUR", "GBP", "JPY", "USD");

    private Main() {}

    public static void main(String[] arguments) {
        List<Portfolio> portfolios = portfolios();
        Scenario scenario = new Scenario(DAY);
        print(portfolios, Knotwork.map(portfolios, portfolio -> Model.value(portfolio, scenario)));
    }

    public static List<Portfolio> portfolios() {
        Random random = new Random(1);
        return IntStream.range(0, 10)
                .mapToObj(i -> new Portfolio(
                        "fund-" + i,
                        Stream.generate(() -> position(random)).limit(200).toList()))
                .toList();
    }

    public static void print(List<Portfolio> portfolios, List<Double> values) {
        for (int i = 0; i < portfolios.size(); i++) {
            System.out.println(portfolios.get(i).name() + " " + values.get(i));
        }
    }

    private static Position position(Random random) {
        return new Position(
                CURRENCIES.get(random.nextInt(CURRENCIES.size())),
                1000.0 * random.nextInt(1, 11),
                DAY.plusYears(random.nextInt(1, 31)));
    }
}
