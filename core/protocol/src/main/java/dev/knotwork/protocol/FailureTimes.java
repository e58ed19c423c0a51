package dev.knotwork.protocol;

/**
 * Every time by which one node decides that another has failed, in nanoseconds, and the order that they must keep.
 *
 * <p>A link that closes is acted on at once. A silent one may lead to a node that has only paused, so the steps grow
 * with the silence: first those that cost nothing if it comes back, and last those that run a call twice. No answer
 * depends on any of them. Elections have times of their own, in the replication module.
 *
 * <p>TCP can tell the two apart. The kernel acknowledges packets for a process that is paused, collecting garbage or
 * starved of CPU. So a peer whose machine acknowledges nothing is <em>unreachable</em>, and needs no such patience.
 */
public final class FailureTimes {
    private static final long MILLI = 1_000_000;

    /** The promise: a lost worker's calls are reassigned within this time. */
    public static final long REASSIGN_NANOS = 10_000 * MILLI;

    /** A link that has sent nothing for this long sends a heartbeat. */
    public static final long HEARTBEAT_NANOS = 450 * MILLI;

    /** How often a node looks at its links for silences. */
    public static final long CHECK_NANOS = 100 * MILLI;

    /** A heartbeat is overdue, so the peer is <em>late</em>, and is given nothing new. */
    public static final long LATE_NANOS = 800 * MILLI;

    /** Two more are overdue, so the peer is <em>quiet</em>, and its top-level calls are dealt to others as well. */
    public static final long QUIET_NANOS = 1500 * MILLI;

    /** The link to an unreachable peer closes. By then the kernel has sent a heartbeat four times. */
    public static final long UNREACHABLE_NANOS = 2000 * MILLI;

    /** A hub that has heard neither some leader nor a majority for this long sends its workers and clients away. */
    public static final long STRANDED_NANOS = 3000 * MILLI;

    /** The link closes, and the peer's claims go to others. */
    public static final long SILENCE_NANOS = 4000 * MILLI;

    /** A hub that still hears a majority waits this long for a leader, since a frozen one needs an election. */
    public static final long ELECTION_NANOS = 5000 * MILLI;

    /** How long a holder has to repeat its claims, after it changes hub or its shard changes leader. */
    public static final long RECLAIM_NANOS = 1000 * MILLI;

    /** How long a new control leader waits for the hubs' runs and workers, before it announces or deals anything. */
    public static final long REPEAT_RUNS_NANOS = 500 * MILLI;

    /** After a loss to silence, many addresses may be dead. Each machine first has only this long to answer a dial. */
    public static final long QUICK_CONNECT_NANOS = 200 * MILLI;

    /** A dial is given up. This allows for one lost packet, which the kernel sends again after a second. */
    public static final long CONNECT_NANOS = 1300 * MILLI;

    /** For this long after a loss to silence, another quiet peer is taken for the same fault, and loses its claims. */
    public static final long RECENT_LOSS_NANOS = 10_000 * MILLI;

    /** A worker claims a call that it has lent, in case the thief is lost. Claiming it too is harmless, only wasteful. */
    public static final long LOAN_NANOS = 1500 * MILLI;

    /** A child process that is silent and uses no CPU for twice this is killed. */
    public static final long CHILD_SILENCE_NANOS = 2000 * MILLI;

    /** Until a child process has connected, it has this long. */
    public static final long CHILD_START_NANOS = 60_000 * MILLI;

    static {
        require(HEARTBEAT_NANOS + 2 * CHECK_NANOS < LATE_NANOS, "a sound peer is never late");
        require(LATE_NANOS + CHECK_NANOS < QUIET_NANOS, "calls are not dealt again to a peer that fell silent too");
        require(QUIET_NANOS < STRANDED_NANOS, "a hub hands its calls back before its workers leave");
        require(
                STRANDED_NANOS + CONNECT_NANOS < SILENCE_NANOS + RECLAIM_NANOS,
                "a stranded hub's workers keep their claims");
        require(QUIET_NANOS < UNREACHABLE_NANOS, "the loss of an unreachable peer raises the alarm");
        require(UNREACHABLE_NANOS < STRANDED_NANOS, "a hub that knows that it is cut off acts sooner");
        require(4 * QUICK_CONNECT_NANOS < RECLAIM_NANOS, "a worker that meets four dead addresses keeps its claims");
        require(STRANDED_NANOS < ELECTION_NANOS, "a hub is more patient while it hears a majority");
        require(
                2 * CHILD_SILENCE_NANOS <= SILENCE_NANOS,
                "a frozen child keeps a claim no longer than a frozen worker");
        require(
                SILENCE_NANOS + RECLAIM_NANOS + LOAN_NANOS < REASSIGN_NANOS,
                "a lost hub and thief leave time to spare");
        require(ELECTION_NANOS + 2 * CONNECT_NANOS + RECLAIM_NANOS < REASSIGN_NANOS, "a worker may try two dead hubs");
        require(
                RECENT_LOSS_NANOS >= REASSIGN_NANOS,
                "a call's second loss is noticed early, while its first still counts");
    }

    private FailureTimes() {}

    /** Whether a link is quiet, or was when it closed. */
    public static boolean isQuiet(Link link) {
        return link.quietNanos() >= QUIET_NANOS;
    }

    /** Whether a link's silence is the network's or the machine's doing, or was when it closed. */
    public static boolean isUnreachable(Link link) {
        return link.unreachableNanos() >= LATE_NANOS;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalStateException("The times of failure detection break the rule that " + rule);
        }
    }
}
