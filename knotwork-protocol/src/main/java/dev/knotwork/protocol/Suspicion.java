package dev.knotwork.protocol;

/** How much reason there is to think that a call kills the worker that runs it. */
public enum Suspicion {
    NONE,
    /** A worker was lost with it, in a way that is usually nobody's fault. It runs like any other call. */
    SLIGHT,
    /** It runs only in a worker's child process. */
    STRONG;

    private static final Suspicion[] ALL = values();

    /** After one more loss. */
    public Suspicion plus(Suspicion loss) {
        return ALL[Math.min(ordinal() + loss.ordinal(), STRONG.ordinal())];
    }

    /** Joins two accounts of the same losses. */
    public Suspicion max(Suspicion other) {
        return compareTo(other) >= 0 ? this : other;
    }

    static Suspicion read(WireReader in) {
        return ALL[in.below(ALL.length)];
    }
}
