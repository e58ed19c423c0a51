package dev.knotwork.protocol;

/**
 * Limits the frames that some links of one loop send together. Each costs both machines and the network tens of
 * microseconds, whatever it holds, so without a limit a larger cluster would only send more and thinner ones.
 *
 * <p>Patient frames leave in rounds, and each puts off the next round. Urgent ones have an account of their own, on which
 * a burst waits for nothing. A large run that is short of work can exhaust that, so hurried ones have a third.
 */
public final class FrameBudget {
    /** A frame with less patience than this is urgent. */
    private static final long URGENT_NANOS = 1000;

    private static final int BURST_FRAMES = 128;

    /** Virtual machines have been seen to carry only 15,000 packets a second, acknowledgements included. See journal/trunks.md. */
    private static final long TRUNK_FRAME_NANOS = 250_000;

    private final long frameNanos;
    private long nextRound;
    private long urgentPaidAt;
    private long hurriedPaidAt;
    private long roundAt = -1;

    private FrameBudget(long frameNanos) {
        this.frameNanos = frameNanos;
    }

    /** For links whose frames take the loop's own time, and so grow by themselves under load. */
    public static FrameBudget unlimited() {
        return new FrameBudget(0);
    }

    /** For the trunks of a hub or a switchboard that lead to other machines. */
    public static FrameBudget ofTrunks() {
        return new FrameBudget(TRUNK_FRAME_NANOS);
    }

    /** For a server's other links to other machines. */
    public static FrameBudget ofOtherLinks() {
        return new FrameBudget(40_000);
    }

    /** When a frame may leave. The frames of one round must all be offered with the same time. */
    public long earliest(long patience, long now) {
        if (patience < URGENT_NANOS) {
            return (FrameDraft.isHurried(patience) ? hurriedPaidAt : urgentPaidAt) - BURST_FRAMES * frameNanos;
        }
        return now == roundAt ? now : nextRound;
    }

    /** A frame has left at its time. One that left because it was full does not count. */
    public void spend(long patience, long now) {
        if (FrameDraft.isHurried(patience)) {
            hurriedPaidAt = Math.max(hurriedPaidAt, now) + frameNanos;
            // The urgent ones give way to them, but keep half of their rate.
            urgentPaidAt = Math.max(urgentPaidAt, now) + frameNanos / 2;
        } else if (patience < URGENT_NANOS) {
            urgentPaidAt = Math.max(urgentPaidAt, now) + frameNanos;
        } else {
            nextRound = Math.max(nextRound, now) + frameNanos;
            roundAt = now;
        }
    }
}
