package dev.knotwork.replication.link;

/** How soon silence on a link counts as a loss. */
public final class Timing {
    public static final int HEARTBEAT_MILLIS = 300;
    public static final int ELECTION_MIN_MILLIS = 1500;

    /** No election round lasts longer, and no leader stays much longer without word from a majority. */
    public static final int ELECTION_MAX_MILLIS = 2000;

    private Timing() {}
}
