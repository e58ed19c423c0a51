package dev.knotwork.replication.raft;

/** The times of elections and admission. They decide how soon a group recovers, and Raft's safety rests on none. */
public final class Timing {
    /** How often a host calls {@link Raft#tick}. */
    public static final int TICK_MILLIS = 25;

    public static final int HEARTBEAT_MILLIS = 300;

    /** A follower that has been silent for this long counts as not answering. */
    static final int ANSWER_MILLIS = 3 * HEARTBEAT_MILLIS;

    public static final int ELECTION_MIN_MILLIS = 1500;

    /** Also how long a leader stays without word from a majority. */
    public static final int ELECTION_MAX_MILLIS = 2000;

    /** Members that know that there is no leader stand this far apart, so that they do not split the vote. */
    static final int TURN_MILLIS = 2 * TICK_MILLIS;

    /** The pause before the next batch to a follower whose last answer came too late to count. */
    static final int LINGER_MILLIS = 100;

    /** Once an entry has waited this long for a holder, a witness is sent it. */
    static final int HOLDER_LAG_MILLIS = 200;

    /** It gets every entry until the holders have kept up for this long. */
    static final int STAND_IN_MILLIS = 2000;

    /** For so long after one witness was not enough, all stand in whenever one would. */
    static final int ALL_STAND_IN_MILLIS = 30_000;

    /** A follower that has not synced within this time what was committed cannot be counted on. */
    static final int KEEP_UP_MILLIS = 5000;

    /** How long a witness that leads waits for a sound holder to catch up, before it makes do with one that rests. */
    static final int FIT_HOLDER_MILLIS = 2000;

    /** How often a member that waits for its peers asks them again. */
    static final int SURVEY_MILLIS = 100;

    /** How long a member that starts waits for all its peers, before it makes do with enough of them. */
    public static final int ALL_PEERS_MILLIS = 2000;

    /** A peer whose last report is older than this counts as absent. */
    static final int REPORT_MILLIS = 2000;

    /** A member that comes to lead while it is shunned may be the only one that can, so it is left alone for this long. */
    static final int TOLERATE_MILLIS = 10_000;

    /** A witness goes on with a copy for so long after a holder last asked for it. */
    public static final int ASKED_MILLIS = 30_000;

    private Timing() {}
}
