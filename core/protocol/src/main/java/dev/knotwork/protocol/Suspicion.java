package dev.knotwork.protocol;

/** How much reason there is to think that a call kills its worker: how many workers were lost with it, up to a point. */
public enum Suspicion {
    NONE,
    ONCE,
    TWICE,
    THRICE,
    /** It runs only in a worker's child process. Short of this, it runs like any other call. */
    STRONG;

    /** The most workers that a call can be lost with before it is a strong suspect. */
    public static final int MOST_LIVES = STRONG.ordinal();

    private static final Suspicion[] ALL = values();

    /** After one more loss. */
    public Suspicion plus(Loss loss) {
        if (!loss.isDeath()) {
            return this;
        }
        return ordinal() + 1 < Math.min(loss.lives(), MOST_LIVES) ? ALL[ordinal() + 1] : STRONG;
    }

    /** Joins two accounts of the same losses. */
    public Suspicion max(Suspicion other) {
        return compareTo(other) >= 0 ? this : other;
    }

    static Suspicion read(WireReader in) {
        return ALL[in.below(ALL.length)];
    }
}
