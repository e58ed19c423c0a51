package dev.knotwork.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How much the losses of a call's workers say against it, since it may have crashed them. It belongs to the call's key, and
 * travels with its claim. A client's lambda has no key, so its task carries it. There is one object for each count.
 */
public final class CrashCount {
    /** The most workers that can die with a call before it is over the limit. */
    public static final int HIGHEST_LIMIT = 4;

    /** So many pauses or kills say as much as one death. */
    private static final int PAUSES_PER_DEATH = 4;

    private static final List<CrashCount> ALL = IntStream.rangeClosed(0, HIGHEST_LIMIT * PAUSES_PER_DEATH + 1)
            .mapToObj(CrashCount::new)
            .toList();

    public static final CrashCount NONE = ALL.getFirst();

    /** It has been lost, and nothing speaks against it. */
    public static final CrashCount LOST = ALL.get(1);

    public static final CrashCount ONCE = afterPauses(PAUSES_PER_DEATH);
    public static final CrashCount TWICE = afterPauses(2 * PAUSES_PER_DEATH);
    public static final CrashCount THRICE = afterPauses(3 * PAUSES_PER_DEATH);

    /** It runs only in a worker's child process. Short of this, it runs like any other call. */
    public static final CrashCount OVER_LIMIT = ALL.getLast();

    private final int ordinal;

    private CrashCount(int ordinal) {
        this.ordinal = ordinal;
    }

    /** From the least to the greatest. */
    public static List<CrashCount> values() {
        return ALL;
    }

    public static CrashCount afterPauses(int pauses) {
        return ALL.get(pauses + 1);
    }

    /**
     * How many of so many workers a call may be lost with. One that crashes all it may then leaves half of them, or one of
     * three. Nearly every lost call is sound, so a first loss makes a suspect only if a second would leave no worker.
     */
    public static int limitFor(int workers) {
        return workers == 3 ? 2 : Math.min(workers / 2, HIGHEST_LIMIT);
    }

    /** After one more loss. */
    public CrashCount plus(Loss loss) {
        return switch (loss.kind()) {
            case NONE -> this;
            case CUT_OFF -> max(LOST);
            case PAUSE, KILL -> plus(1, loss.maxCrashes());
            case DEATH -> plus(PAUSES_PER_DEATH, loss.maxCrashes());
        };
    }

    private CrashCount plus(int pauses, int maxCrashes) {
        int total = Math.max(0, ordinal - 1) + pauses;
        return total < Math.clamp(maxCrashes, 1, HIGHEST_LIMIT) * PAUSES_PER_DEATH ? afterPauses(total) : OVER_LIMIT;
    }

    /** Joins two accounts of the same losses. */
    public CrashCount max(CrashCount other) {
        return ordinal >= other.ordinal ? this : other;
    }

    /** Its place among the {@link #values}. */
    int ordinal() {
        return ordinal;
    }

    static CrashCount read(WireReader in) {
        return ALL.get(in.below(ALL.size()));
    }

    @Override
    public String toString() {
        return this == NONE ? "not lost" : (ordinal - 1.0) / PAUSES_PER_DEATH + " deaths";
    }
}
