package dev.knotwork.protocol;

/**
 * How many workers were lost while they held a call, which may have crashed them. It belongs to the call's key, and
 * travels with its claim. A client's lambda has no key, so its task carries it.
 */
public enum CrashCount {
    NONE,
    ONCE,
    TWICE,
    THRICE,
    /** It runs only in a worker's child process. Short of this, it runs like any other call. */
    OVER_LIMIT;

    /** The most workers that a call can be lost with before it is over the limit. */
    public static final int HIGHEST_LIMIT = OVER_LIMIT.ordinal();

    private static final CrashCount[] ALL = values();

    /**
     * How many of so many workers a call may be lost with. One that kills all it may then leaves half of them, or one of
     * three. Nearly every lost call is sound, so a first loss makes a suspect only if a second would leave no worker.
     */
    public static int limitFor(int workers) {
        return workers == 3 ? 2 : Math.min(workers / 2, HIGHEST_LIMIT);
    }

    /** After one more loss. */
    public CrashCount plus(Loss loss) {
        if (!loss.isDeath()) {
            return this;
        }
        return ordinal() + 1 < Math.min(loss.maxCrashes(), HIGHEST_LIMIT) ? ALL[ordinal() + 1] : OVER_LIMIT;
    }

    /** Joins two accounts of the same losses. */
    public CrashCount max(CrashCount other) {
        return compareTo(other) >= 0 ? this : other;
    }

    static CrashCount read(WireReader in) {
        return ALL[in.below(ALL.length)];
    }
}
