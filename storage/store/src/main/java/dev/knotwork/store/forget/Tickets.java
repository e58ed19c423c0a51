package dev.knotwork.store.forget;

import java.util.random.RandomGenerator;

/**
 * The numbers of forgettings. The high half counts them, and the next bit says whether first answers stay. The rest
 * tells apart two that start together, and leaves room for counting up.
 *
 * <p>Releases before 0.2.0 left that bit clear and kept no first answers, so their entries still apply as they did.
 */
final class Tickets {
    private static final long KEEPS_FIRST_ANSWERS = 1L << 31;
    private static final long LOW_HALF = (1L << Integer.SIZE) - 1;

    /** The first second of 2025. */
    private static final long FIRST_DATED = 1_735_689_600;

    /** Leaves room for counting on after a clock that was far ahead. */
    private static final long LAST_DATED_COUNT = Integer.MAX_VALUE - (1 << 26);

    private Tickets() {}

    static long after(long highest, Forgetting.FirstAnswers firstAnswers, RandomGenerator random) {
        long keeps = firstAnswers == Forgetting.FirstAnswers.KEEP ? KEEPS_FIRST_ANSWERS : 0;
        return ((highest >> Integer.SIZE) + 1) << Integer.SIZE | keeps | random.nextInt(1 << 30);
    }

    /** Whether a shard's ticket is another forgetting's with the same count, so that neither knows of the other. Counts begin at 1. */
    static boolean isRival(long held, long ticket) {
        return held > LOW_HALF
                && held >> Integer.SIZE == ticket >> Integer.SIZE
                && held != ticket
                && held != ticket - 1;
    }

    /** That of a {@link Mending}. Its low half is full, which counting up never reaches. */
    static long inDoubt(long highest) {
        return ((highest | LOW_HALF) + 1) | LOW_HALF;
    }

    /** A backup knows nothing of the tickets that were given after it, so only the calendar can rank a mending above those. */
    static long ofMending(long highest, long nowMillis) {
        long byCalendar = Math.clamp(nowMillis / 1000 - FIRST_DATED, 0, LAST_DATED_COUNT);
        return inDoubt(Math.max(highest, byCalendar << Integer.SIZE));
    }

    /** About when the mending began that has this ticket, or this past. It is long ago for those of earlier releases. */
    static long millisOf(long mending) {
        return (FIRST_DATED + (mending >> Integer.SIZE)) * 1000;
    }

    /** Names the past that a mending begins, whatever the clocks say. It lies between its ticket and the one that ends it. */
    static long pastAfter(long mending, RandomGenerator random) {
        return mending + 1 + random.nextLong(KEEPS_FIRST_ANSWERS);
    }

    static boolean isInDoubt(long ticket) {
        return (ticket & LOW_HALF) == LOW_HALF;
    }

    /** The ticket that ends a mending. */
    static long afterDoubt(long ticket) {
        return (ticket + 1) | KEEPS_FIRST_ANSWERS;
    }

    static boolean keepsFirstAnswers(long ticket) {
        return (ticket & KEEPS_FIRST_ANSWERS) != 0;
    }
}
