package dev.knotwork.stress;

import static dev.knotwork.stress.Draws.fraction;
import static dev.knotwork.stress.Draws.mix;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Works out on this machine, without Knotwork, what a run of the model must give. The graph of calls is the same in
 * every scenario, so it is walked once, and the work of a call is jumped over.
 */
public final class Evaluation {
    /**
     * @param digest the sum of {@link #digestOf} every valuation
     * @param requests the calls asked for, duplicates included
     * @param rounds of {@link Valuation#burn}, with each distinct call counted once
     */
    public record Totals(long digest, long distinctCalls, long requests, long rounds) {
        private Totals plus(Totals other) {
            return new Totals(
                    digest + other.digest,
                    distinctCalls + other.distinctCalls,
                    requests + other.requests,
                    rounds + other.rounds);
        }
    }

    private record Name(long id, int level) {}

    /** @param subBooks places in {@link #books} */
    private record Book(long id, int[] subBooks) {}

    private final Model model;

    /** Portfolios too. Each comes after all that it holds. */
    private final List<Book> books = new ArrayList<>();

    private final int[] portfolios;
    private final BitSet curves = new BitSet();
    private final Work positionWork;
    private final Work curveWork;
    private long positions;
    private long bookRequests;

    private Evaluation(Model model) {
        this.model = model;
        positionWork = new Work(model, Firm.POSITION_WEIGHT);
        curveWork = new Work(model, Firm.CURVE_WEIGHT);
        Map<Name, Integer> places = new HashMap<>();
        portfolios = new int[model.portfolios()];
        for (int portfolio = 0; portfolio < portfolios.length; portfolio++) {
            portfolios[portfolio] = add(Firm.portfolioId(model, portfolio), 1, places);
        }
    }

    public static Totals of(Model model, int scenarios) {
        return IntStream.range(0, scenarios)
                .parallel()
                .mapToObj(new Evaluation(model)::scenario)
                .reduce(new Totals(0, 0, 0, 0), Totals::plus);
    }

    /** One valuation's term in a run's digest. */
    public static long digestOf(int portfolio, int scenario, double value) {
        return mix(mix(portfolio, scenario), Double.doubleToLongBits(value));
    }

    private int add(long id, int level, Map<Name, Integer> places) {
        bookRequests++;
        Integer known = places.get(new Name(id, level));
        if (known != null) {
            return known;
        }
        int[] subBooks = new int[Firm.subBooks(id, level)];
        for (int i = 0; i < subBooks.length; i++) {
            subBooks[i] = add(Firm.subBookId(model, id, level, i), level + 1, places);
        }
        for (int i = subBooks.length; i < Firm.holdings(id); i++) {
            positions++;
            curves.set(Firm.discountCurve(model, Firm.positionId(id, i)));
            curves.set(Firm.forwardCurve(model, Firm.positionId(id, i)));
        }
        places.put(new Name(id, level), books.size());
        books.add(new Book(id, subBooks));
        return books.size() - 1;
    }

    private Totals scenario(int scenario) {
        long rounds = curves.stream()
                .mapToLong(curve -> curveWork.rounds(curveState(curve, scenario)))
                .sum();
        double[] values = new double[books.size()];
        for (int place = 0; place < values.length; place++) {
            Book book = books.get(place);
            for (int subBook : book.subBooks) {
                values[place] += values[subBook];
            }
            for (int i = book.subBooks.length, end = Firm.holdings(book.id); i < end; i++) {
                long position = Firm.positionId(book.id, i);
                values[place] += position(position, scenario);
                rounds += positionWork.rounds(mix(position, scenario));
            }
        }
        long digest = 0;
        for (int portfolio = 0; portfolio < portfolios.length; portfolio++) {
            digest += digestOf(portfolio, scenario, values[portfolios[portfolio]]);
        }
        return new Totals(
                digest, books.size() + positions + curves.cardinality(), bookRequests + 3 * positions, rounds);
    }

    /** Makes each curve's points afresh, since keeping them would take about 100 MB a thread on a full night. */
    private double position(long id, int scenario) {
        long discount = curveWork.result(curveState(Firm.discountCurve(model, id), scenario));
        long forward = curveWork.result(curveState(Firm.forwardCurve(model, id), scenario));
        double value = fraction(positionWork.result(mix(id, scenario))) - 0.5;
        for (int i = 0; i < Firm.CURVE_POINTS; i++) {
            value += fraction(mix(discount, i)) * (fraction(mix(forward, i)) - 0.5);
        }
        return value;
    }

    private long curveState(int curve, int scenario) {
        return Firm.curveState(model, curve % Firm.CURRENCIES, curve / Firm.CURRENCIES, scenario);
    }

    /** The work of one function, which comes in two lengths. */
    private record Work(Model model, int weight, Jump light, Jump heavy) {
        Work(Model model, int weight) {
            this(model, weight, Jump.of(Firm.rounds(model, weight, false)), Jump.of(Firm.rounds(model, weight, true)));
        }

        long rounds(long state) {
            return Firm.rounds(model, weight, Firm.isHeavy(state));
        }

        long result(long state) {
            return model.asleep() ? state : (Firm.isHeavy(state) ? heavy : light).from(state);
        }
    }
}
