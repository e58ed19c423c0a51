package dev.knotwork.stress;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The bounds that a run is measured against, with no Knotwork in them.
 *
 * <ul>
 *   <li>{@code BareThreads SECONDS} burns on every core, and prints the rounds a second that this machine can do.
 *   <li>{@code BareThreads SEED PORTFOLIOS SCENARIOS COST} is what a user could write by hand: each thread takes whole
 *       scenarios, with caches of its own, and nothing is saved.
 * </ul>
 */
public final class BareThreads {
    private static final long ROUNDS_AT_ONCE = 1_000_000;

    private record Book(long id, int level) {}

    private final Model model;
    private final int scenario;
    private final Map<Book, Double> books = new HashMap<>();
    private final Map<Integer, double[]> curves = new HashMap<>();

    private BareThreads(Model model, int scenario) {
        this.model = model;
        this.scenario = scenario;
    }

    public static void main(String[] args) {
        if (args.length == 1) {
            long nanos = Long.parseLong(args[0]) * 1_000_000_000;
            double rate = IntStream.range(0, Runtime.getRuntime().availableProcessors())
                    .parallel()
                    .mapToDouble(_ -> roundsPerSecond(nanos))
                    .sum();
            System.out.printf(Locale.ROOT, "{\"rounds_per_second\":%.0f}%n", rate);
            return;
        }
        Model model = new Model(Long.parseLong(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[3]));
        int scenarios = Integer.parseInt(args[2]);
        Evaluation.Totals expected = Evaluation.of(model, scenarios);
        double oneCore = roundsPerSecond(500_000_000);
        long start = System.nanoTime();
        boolean correct = digest(model, scenarios) == expected.digest();
        double seconds = (System.nanoTime() - start) / 1e9;
        System.out.printf(
                Locale.ROOT,
                "{\"correct\":%b,\"wall_seconds\":%.2f,\"calls_per_second\":%.0f,\"efficiency\":%.3f}%n",
                correct,
                seconds,
                expected.distinctCalls() / seconds,
                expected.rounds() / oneCore / seconds / Runtime.getRuntime().availableProcessors());
    }

    private static double roundsPerSecond(long nanos) {
        long state = 1;
        for (int warmUp = 0; warmUp < 200; warmUp++) {
            state = Valuation.burn(state, ROUNDS_AT_ONCE);
        }
        long start = System.nanoTime();
        long rounds = 0;
        for (; state != 0 && System.nanoTime() - start < nanos; rounds += ROUNDS_AT_ONCE) {
            state = Valuation.burn(state, ROUNDS_AT_ONCE);
        }
        return rounds * 1e9 / (System.nanoTime() - start);
    }

    static long digest(Model model, int scenarios) {
        return IntStream.range(0, scenarios)
                .parallel()
                .mapToLong(scenario -> new BareThreads(model, scenario).digest())
                .sum();
    }

    private long digest() {
        return IntStream.range(0, model.portfolios())
                .mapToLong(each -> Evaluation.digestOf(each, scenario, holdings(Firm.portfolioId(model, each), 1)))
                .sum();
    }

    private double holdings(long id, int level) {
        int subBooks = Firm.subBooks(id, level);
        double total = 0;
        for (int i = 0, end = Firm.holdings(id); i < end; i++) {
            total += i < subBooks
                    ? book(new Book(Firm.subBookId(model, id, level, i), level + 1))
                    : position(Firm.positionId(id, i));
        }
        return total;
    }

    private double book(Book book) {
        Double value = books.get(book);
        if (value == null) {
            value = holdings(book.id(), book.level());
            books.put(book, value);
        }
        return value;
    }

    private double position(long id) {
        return Valuation.price(
                model, id, scenario, curve(Firm.discountCurve(model, id)), curve(Firm.forwardCurve(model, id)));
    }

    private double[] curve(int number) {
        return curves.computeIfAbsent(number, _ -> Valuation.numberedCurve(model, number, scenario));
    }
}
