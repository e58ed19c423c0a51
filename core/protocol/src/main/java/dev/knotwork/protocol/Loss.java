package dev.knotwork.protocol;

/**
 * What the loss of a link says against the calls that were in its hands.
 *
 * @param maxCrashes a call that has now been lost with this many workers is over the limit
 */
public record Loss(int maxCrashes) {
    /** Its end may be alive and still computing: a worker that was sent away, or a hub, whose workers outlive it. */
    public static final Loss NO_DEATH = new Loss(0);

    public boolean isDeath() {
        return maxCrashes > 0;
    }
}
