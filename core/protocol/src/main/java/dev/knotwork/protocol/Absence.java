package dev.knotwork.protocol;

import java.util.function.Consumer;

/**
 * Tells a node's log of something that the node needs and lacks: once that has lasted, then now and again, and when it
 * is over. Retries and short gaps say nothing.
 */
public final class Absence {
    private static final long SECOND = 1_000_000_000;

    /** Longer than an election, or a move to another hub. */
    private static final long GRACE_NANOS = 3 * SECOND;

    /** The nodes of a cluster do not all start at once. */
    private static final long FIRST_GRACE_NANOS = 20 * SECOND;

    private static final long REPEAT_NANOS = 60 * SECOND;
    private static final long PRESENT = Long.MAX_VALUE;

    private final String what;
    private final Consumer<String> warn;
    private final Consumer<String> inform;
    private long grace = FIRST_GRACE_NANOS;
    private long nextWarning = PRESENT;
    private long since;
    private String why = "";
    private boolean warned;

    /** @param what the thing that may be lacking, to follow the word "No" */
    public Absence(String what, Consumer<String> warn, Consumer<String> inform) {
        this.what = what;
        this.warn = warn;
        this.inform = inform;
    }

    /** The first reason is the one to tell, since retries fail in their own ways. A refusal is told at once. */
    public void missing(long now, String reason) {
        if (nextWarning == PRESENT) {
            since = now;
            nextWarning = now + grace;
            why = reason;
        } else if (warned) {
            why = reason;
        }
        if (!warned && reason.startsWith(Link.REFUSED)) {
            nextWarning = now;
            why = reason;
        }
    }

    public void present(long now) {
        if (warned) {
            inform.accept("There is a " + what + " again, after " + (now - since) / SECOND + " s");
        }
        warned = false;
        nextWarning = PRESENT;
        grace = GRACE_NANOS;
    }

    public void tick(long now) {
        if (now >= nextWarning) {
            warn.accept("No " + what + " for " + (now - since) / SECOND + " s: " + why);
            warned = true;
            nextWarning = now + REPEAT_NANOS;
        }
    }
}
