package dev.knotwork.protocol;

/**
 * What the loss of a link says against the calls that were in its hands.
 *
 * @param maxCrashes a call that so many workers have now died with is over the limit
 */
public record Loss(Kind kind, int maxCrashes) {
    public static final Loss NO_DEATH = new Loss(Kind.NONE, 0);

    /** A call that ends each worker within this time may take many before the first has returned to say that it crashed. */
    public static final long QUICK_NANOS = 1_000_000_000;

    /** What is known of the worker. See journal/blame-on-evidence.md. */
    public enum Kind {
        /** It may be alive and still computing: a worker that was sent away, or a hub, whose workers outlive it. */
        NONE,

        /** Its machine is out of reach, which no call can bring about. */
        CUT_OFF,

        /** It has missed some heartbeats. That is nearly always a collection of garbage, but so is a heap's last gasp. */
        PAUSE,

        /** Its process has ended while others are being killed, and none crashes. The kernel kills for a call's memory too. */
        KILL,

        /** Its process has ended, or has been frozen for so long that its link has closed. */
        DEATH
    }

    /** The same for a call that was lost before, and had been with this worker for less than {@link #QUICK_NANOS}. */
    public Loss ofNewcomer() {
        return kind == Kind.KILL ? new Loss(Kind.DEATH, maxCrashes) : this;
    }

    /** Whether the calls are to start again at once. */
    public boolean isDeath() {
        return kind != Kind.NONE;
    }
}
