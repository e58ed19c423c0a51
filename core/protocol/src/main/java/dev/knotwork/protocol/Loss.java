package dev.knotwork.protocol;

/**
 * What the loss of a link says against the calls that were in its hands.
 *
 * @param lives a call that has now been lost with this many workers is a strong suspect
 */
public record Loss(int lives) {
    /** Its end may be alive and still computing: a worker that was sent away, or a hub, whose workers outlive it. */
    public static final Loss NO_DEATH = new Loss(0);

    public boolean isDeath() {
        return lives > 0;
    }
}
