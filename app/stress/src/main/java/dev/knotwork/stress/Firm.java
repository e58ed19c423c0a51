package dev.knotwork.stress;

import static dev.knotwork.stress.Draws.below;
import static dev.knotwork.stress.Draws.mix;
import static dev.knotwork.stress.Draws.rank;

/** The model's data, which is derived from its seed: who holds what, and how much work each thing takes to value. */
final class Firm {
    static final int CURRENCIES = 40;
    static final int CURVE_POINTS = 32;
    static final int POSITION_WEIGHT = 1;
    static final int CURVE_WEIGHT = 5;

    private static final int MOST_HOLDINGS = 500;
    private static final int LAST_LEVEL = 10;

    private Firm() {}

    /** A portfolio holds things as a book of level 1 with this id would. */
    static long portfolioId(Model model, int portfolio) {
        return mix(model.seed(), portfolio);
    }

    static int holdings(long book) {
        return Math.min(MOST_HOLDINGS, 2 + 3000 / (1 + below(mix(book, -1), 1000)));
    }

    /** How many of the first holdings are books. The rest are positions. */
    static int subBooks(long book, int level) {
        int percentile = below(mix(book, -2), 100);
        if (level == LAST_LEVEL || percentile < 55) {
            return 0;
        }
        return percentile < 85 ? 1 : 2;
    }

    static long positionId(long book, int index) {
        return mix(book, index);
    }

    /** A quarter of sub-books are funds, which other books hold too. */
    static long subBookId(Model model, long book, int level, int index) {
        long own = mix(book, index);
        boolean fund = below(mix(own, -3), 4) == 0;
        return fund ? mix(mix(~model.seed(), level + 1), rank(mix(own, -4), model.portfolios())) : own;
    }

    /** A curve's number is {@code date * CURRENCIES + currency}. */
    static int discountCurve(Model model, long position) {
        return rank(mix(position, -5), 10 * model.portfolios());
    }

    static int forwardCurve(Model model, long position) {
        return rank(mix(position, -6), 10 * model.portfolios());
    }

    static long curveState(Model model, int currency, int date, int scenario) {
        return mix(mix(mix(model.seed(), currency), date), scenario);
    }

    /** One piece of work in 128 is heavy. */
    static boolean isHeavy(long state) {
        return below(state, 128) == 0;
    }

    static long rounds(Model model, int weight, boolean heavy) {
        return 500L * model.cost() * weight * (heavy ? 20 : 1);
    }
}
