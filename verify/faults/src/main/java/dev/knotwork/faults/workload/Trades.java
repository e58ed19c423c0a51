package dev.knotwork.faults.workload;

import dev.knotwork.Contained;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A book with one bad trade. Its sound ones are slow enough to be lost with their workers, which must not be contained. */
final class Trades {
    private static final int SOUND = 3;
    private static final int PRICE_MILLIS = 150;

    /** Each new bad trade is tried in a child process, so neighbouring books share one. */
    private static final int BOOKS_PER_BAD_TRADE = 16;

    private Trades() {}

    /** Whether this book is the first to have its bad trade. They are asked for in turn, from 1. */
    static boolean startsChildProcess(long id) {
        return id == 1 || id % BOOKS_PER_BAD_TRADE == 0;
    }

    /** @param onCluster whether pricing takes time, which does not change the value */
    @Knot
    static String book(long salt, boolean onCluster, long id) {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i <= SOUND; i++) {
            long trade = i < SOUND ? SOUND * id + i : -1 - id / BOOKS_PER_BAD_TRADE;
            Contained<Long> price = Knotwork.contain(() -> price(salt, onCluster, trade));
            lines.add(price.failed() ? price.reason() : price.value().toString());
        }
        return String.join(" ", lines);
    }

    @Knot
    static long price(long salt, boolean onCluster, long trade) {
        if (onCluster) {
            Functions.sleep(PRICE_MILLIS);
        }
        return solve(trade) + new SplittableRandom(salt ^ trade).nextLong();
    }

    private static long solve(long trade) {
        return trade < 0 ? solve(trade) + 1 : 0;
    }
}
