package dev.knotwork.protocol.relay;

/** What a waiter has said about a key, from the weakest to the strongest. Only a Release weakens it. */
public enum Stance {
    NONE,
    /** It wants the value from someone else. */
    WATCH,
    /** It would compute the value. */
    CLAIM,
    /** It is computing the value, granted or not. */
    HOLD,
    /** It has sent a value, and waits to hear which one is saved. */
    COMMIT;

    public boolean isAbove(Stance other) {
        return compareTo(other) > 0;
    }
}
