package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.List;
import java.util.stream.Gatherers;

/** Finding the way around a cluster, and watching it. */
public sealed interface NodeMessage extends Message {
    /**
     * Down, from a hub to each new worker or client and again on every change, and from the control leader to hubs.
     *
     * @param hubs the hubs that workers should use: the separate ones if there are any, or else the coordinators
     * @param maxCrashes how many workers the cluster can afford to lose to one call, which is none if it has only one
     * @param killings whether workers have lately been ended from outside, and none has crashed
     * @param level the {@link Level} in force
     */
    record Directory(Stripes stripes, List<Address> hubs, int maxCrashes, boolean killings, int level)
            implements NodeMessage {
        public Directory(Stripes stripes, List<Address> hubs, int maxCrashes, boolean killings) {
            this(stripes, hubs, maxCrashes, killings, Level.inForce());
        }

        /** That of a cluster with no separate hubs and no workers. */
        public static Directory of(Stripes stripes) {
            return new Directory(stripes, stripes.machines(), 0, false);
        }

        /** The members of the control group. */
        public List<Address> coordinators() {
            return stripes.controlMembers();
        }
    }

    /**
     * Down, from a hub to a worker or a client: go to this hub. From the control leader to a hub: send one worker
     * there.
     */
    record Move(Address hub) implements NodeMessage {}

    /**
     * Where workers serve chunks to each other. Up, from a worker and on from its hub: all such workers at the sender, in
     * place of the last list. Down, to those on it: all in the cluster.
     */
    record Peers(List<Address> workers) implements NodeMessage {}

    /** Down, from a hub to a worker: make no large answer once all those on this link add up to so many bytes. */
    @Since(2)
    record AnswerRoom(long bytes) implements NodeMessage {
        /** The number of tasks in flight bounds smaller answers well enough. */
        public static final int LARGE_BYTES = 1024;

        /** What a worker has before it is told, and the least that it is given beyond what has come. */
        public static final long LEAST_BYTES = 1 << 20;

        /** What an answer counts for. */
        public static int takenBy(byte[] outcome) {
            return outcome.length < LARGE_BYTES ? 0 : outcome.length;
        }
    }

    /** Down, from a hub to a worker: leave at least this long between frames. */
    record Pace(long nanos) implements NodeMessage {}

    /**
     * Down, from a shard or the control group: I lead, and have applied all that is committed. Repeat your state.
     *
     * @param epoch the last census that succeeded, or that the shard has been fenced for
     * @param latestEpoch the last census that began, or that the shard has retired for
     * @param retiredBefore a shard's results from before this time count as absent
     */
    record Leading(
            long term,
            long epoch,
            long latestEpoch,
            @Since(2) long retiredBefore) implements NodeMessage {
        public Leading(long term, long epoch, long latestEpoch) {
            this(term, epoch, latestEpoch, 0);
        }

        /** Whether this is a later term with nothing retired since. The high half of a term rises when its group has lost data. */
        public boolean follows(Leading earlier) {
            return term > earlier.term
                    && term >>> Integer.SIZE == earlier.term >>> Integer.SIZE
                    && equals(new Leading(term, earlier.epoch, earlier.latestEpoch, earlier.retiredBefore));
        }
    }

    /**
     * The number of a {@link Census}. Down, first on a hub's link to a worker or a client: the last that the hub joined.
     * Up, first on a link from one that may hold names of content: the last that it answered. From the control leader, and
     * on from a hub: the census under way is over. From the control leader to a shard: the last that began.
     */
    record Epoch(long number) implements NodeMessage {}

    /**
     * From the control leader to hubs, and on to shards, workers and clients: say which content you hold, because the rest
     * of what is old will be freed. It is answered with any number of Holding, and then with Counted.
     */
    record Census(long epoch, int round) implements NodeMessage {
        public static final int FIRST = 1;
        public static final int LAST = 2;
    }

    /** Up to the control leader: names of content that must stay. */
    record Holding(long epoch, List<Key> names) implements NodeMessage {
        private static final int MAX_NAMES = 8192;

        public static List<Holding> of(long epoch, List<Key> names) {
            return names.stream()
                    .gather(Gatherers.windowFixed(MAX_NAMES))
                    .map(some -> new Holding(epoch, some))
                    .toList();
        }
    }

    /** @param whole false if something may have been missed, which fails the census */
    record Counted(long epoch, int round, boolean whole) implements NodeMessage {
        public boolean answers(Census census) {
            return epoch == census.epoch() && round == census.round();
        }
    }

    /**
     * Down, from a shard's leader and on from a hub: results that were sent before this may have been retired, so cache
     * them no longer. A new link or a new leader means the same.
     */
    record Retired() implements NodeMessage {}

    /** Down, from a hub, which then closes the link: you have missed a census, so the content that you know may be gone. */
    record Outdated() implements NodeMessage {}

    /** Up, from a hub to a leader that said Leading: that was all of my state. */
    record Repeated() implements NodeMessage {}

    /** Up, from a hub to each control leader but its first: the cluster has not been restarted as a whole. */
    record Survived() implements NodeMessage {}

    /** Up, first on each link from a separate hub to a group's member. */
    record Separate() implements NodeMessage {}

    /** The same from the hub inside a coordinator's machine. */
    record Inside(Address machine) implements NodeMessage {}

    /**
     * A separate hub reaches most of a group's members, but not all. Each second it tells those that it reaches, they tell
     * the coordinators' hubs, and those decide whom to tell {@link StandBack}.
     *
     * @param inUse whether a worker has lately been at that hub
     */
    record MemberMissed(List<Address> members, boolean inUse) implements NodeMessage {}

    /** Up, from a coordinator's hub to a member that some separate hub misses: let another lead. */
    record StandBack() implements NodeMessage {}

    /** Down, from a shard or the control group: I no longer lead, and have forgotten what you told me. */
    record Following() implements NodeMessage {}

    /** Down, from a hub to clients, each second while it hears the control leader but has long had no leader of some shard. */
    record NoShardLeader() implements NodeMessage {}

    /**
     * From the control leader to hubs, when it changes: why no shard serves, if that is on purpose. A hub passes it on in
     * place of {@link NoShardLeader}, unless callers are being refused.
     */
    record AfterLoss(boolean refusing, boolean mending) implements NodeMessage {}

    /** Down, from the control leader and on to clients, each second while the cluster has long had no worker. */
    record NoWorker() implements NodeMessage {}

    /** Down, from a member of the control group, each second while it holds: why I cannot help to elect a leader. */
    record CannotVote(String why) implements NodeMessage {}

    /**
     * From the control leader to hubs, each second while a disk is nearly at its reserve: take so much more of clients' content.
     * Each second to shards: save so much more.
     *
     * @param shortage why the cluster is busy, or no text if there is still some room
     */
    record DiskRoom(long bytes, String shortage) implements NodeMessage {}

    /** From a hub to a client: this chunk was not taken, by the last {@link DiskRoom}. */
    record NoRoom(Key chunk, String shortage) implements NodeMessage {}

    /**
     * Up, twice a second and in answer to a Poll: a worker's totals since it started.
     *
     * @param incarnation random for each start of the process
     * @param busyNanos the time that its slots have spent running calls
     * @param usage for the runs that changed since the last report on this link, or all open runs after a Poll
     */
    record Report(
            String worker,
            long incarnation,
            int slots,
            long busyNanos,
            long executions,
            int liveCalls,
            Vitals vitals,
            List<Usage> usage,
            List<Want> wants)
            implements NodeMessage {
        public Report(
                String worker,
                long incarnation,
                int slots,
                long busyNanos,
                long executions,
                int liveCalls,
                Vitals vitals,
                List<Usage> usage) {
            this(worker, incarnation, slots, busyNanos, executions, liveCalls, vitals, usage, List.of());
        }

        public Report wanting(List<Want> some) {
            return new Report(worker, incarnation, slots, busyNanos, executions, liveCalls, vitals, usage, some);
        }

        /** The same from a worker that takes no more work. */
        public Report withoutSlots() {
            return new Report(worker, incarnation, 0, busyNanos, executions, liveCalls, vitals, usage, wants);
        }
    }

    /**
     * How many slots a worker's part of one run could keep busy.
     *
     * @param perCall the same for one top-level call that has not begun
     */
    record Want(long run, long slots, long perCall) {}

    /**
     * @param gcPercent how much of the last few seconds the worker spent collecting garbage
     * @param restarted whether its JVM has taken the place of one that ended by itself
     */
    record Vitals(
            long heapBytes,
            int gcPercent,
            LongestCall longest,
            Pulse pulse,
            List<Hung> hung,
            boolean restarted,
            @Since(2) long heapLimit) {
        public static final Vitals NONE = of(Pulse.SOUND, List.of());

        public Vitals(long heapBytes, int gcPercent, LongestCall longest, Pulse pulse, List<Hung> hung) {
            this(heapBytes, gcPercent, longest, pulse, hung, false, 0);
        }

        public static Vitals of(Pulse pulse, List<Hung> hung) {
            return new Vitals(0, 0, LongestCall.NONE, pulse, hung);
        }
    }

    /**
     * A call that has been inside one native method for so long, using no CPU. A sleep or a wait is no such thing.
     *
     * @param opening that method opens a file, looks one up, or works on the cache of code
     */
    record Hung(long run, String function, long nanos, boolean opening) {}

    /** Of the calls on a worker's slots, the one that has computed for longest without waiting for another. */
    record LongestCall(String function, String arguments, long run, long nanos) {
        public static final LongestCall NONE = new LongestCall("", "", 0, 0);
    }

    /**
     * One worker's totals for one function in one run.
     *
     * @param series changes when the totals start again from nothing, as they do if a run closes and reopens
     */
    record Usage(
            long run, String function, long requests, long executions, long cpuNanos, long resultBytes, long series) {
        public Usage(long run, String function, long requests, long executions, long cpuNanos, long resultBytes) {
            this(run, function, requests, executions, cpuNanos, resultBytes, 0);
        }
    }

    /**
     * Up from a hub to the control leader, once a second, when workers come or go, and in answer to a Poll.
     *
     * @param incarnations those of its workers that have reported
     * @param pulse that of its process, which for a coordinator's own hub stands for the coordinator
     * @param drained an operator has had it emptied
     */
    record HubReport(
            Status.Hub hub,
            List<Long> incarnations,
            List<Capacity> capacities,
            List<Heat> hot,
            Pulse pulse,
            boolean drained,
            Trips trips)
            implements NodeMessage {}

    /** Up from a hub to the control leader, in answer to a Poll: its own process, and then its workers and clients. */
    record Builds(List<Status.Node> nodes) implements NodeMessage {}

    /** Up from a worker to its hub, in answer to a Poll. Its link may have been opened with an earlier one. */
    record Certificate(Certified held) implements NodeMessage {}

    /** From a hub to a worker or to a member of the control group: answer at once. */
    record Echo() implements NodeMessage {}

    /** See {@link Loop#lagNanos}, {@link Loop#cpuNanos} and {@link Pulse#cores}. A worker leaves the last two at zero. */
    record Echoed(long lagNanos, long cpuNanos, long cores) implements NodeMessage {}

    /**
     * The latest round trips on one of a hub's links, less all that its two ends can account for themselves.
     *
     * @param peer a worker's name, or a coordinator's address
     * @param oftenMillis several took at least this long
     */
    record Trip(String peer, int oftenMillis, int worstMillis) {}

    /**
     * Those of a hub's links to its workers, and to the members of the control group.
     *
     * @param leaders how long each coordinator's shards take over a claim or a commit, with nothing taken off
     * @param starved the members that answer late, and get almost no CPU
     */
    record Trips(List<Trip> workers, List<Trip> members, List<Trip> leaders, List<Address> starved) {}

    /**
     * Down, from the control leader to hubs, on every change: the nodes that are to have no work. Up, to a new leader, unless
     * it is empty: what the last one said.
     */
    record SetAside(List<Status.Sick> nodes) implements NodeMessage {}

    /**
     * Down, from a hub to its workers, each second while some worker is set aside: a call may be running twice.
     *
     * @param first you are such a worker
     */
    record Copies(boolean first) implements NodeMessage {}

    /** Down, from a hub that is set aside to its clients, each second: go to one of these, unless all have failed you lately. */
    record Elsewhere(List<Address> hubs) implements NodeMessage {}

    /** Down, from the control leader to hubs and on to a worker: an operator wants the node of this name emptied, or no longer. */
    record Vacate(String node, boolean undo) implements NodeMessage {}

    /**
     * Down, from the control leader by way of a hub to one worker, and only once: start the {@code main} of a {@link SubmittedRun}.
     *
     * @param attempt the run in which it is to make its calls
     * @param pass lets a worker's certificate act on that run
     */
    record StartMain(String worker, long run, long attempt, String pass, Key inputs) implements NodeMessage {}

    /**
     * A hub's workers that have one JDK.
     *
     * @param workers those that take work
     * @param slots the sum over those that have reported
     */
    record Capacity(String jdk, List<String> workers, int slots, List<String> setAside) {}

    /**
     * From each member of each shard to the control leader, in answer to a Poll.
     *
     * @param shard its leader is named only if this member leads and serves
     * @param withheld this member leads, but may not serve
     * @param epoch the last census that it has been fenced for, if it serves
     * @param unsavedNanos how long it has had results to save, and saved none
     */
    record ShardReport(
            Host host,
            Status.Shard shard,
            boolean withheld,
            long epoch,
            List<Heat> hot,
            @Since(2) long unsavedNanos) implements NodeMessage {}

    /** @param laggards the coordinators that some group which it leads cannot count on */
    record Host(Status.Coordinator coordinator, List<Address> laggards) {}

    /** How often a key was asked for lately at one hub or shard. */
    record Heat(Key key, long requests) {}

    /** Down to shards, to hubs and on to workers: report now, and then say Polled. */
    record Poll(long id) implements NodeMessage {
        /** The id of one whose answer nobody waits for. */
        public static final long ROUTINE = 0;
    }

    record Polled(long id) implements NodeMessage {}

    /** From a client to the control leader: a question or an order, such as {@code status}. */
    record Query(long id, String verb, List<String> arguments) implements NodeMessage {}

    /** The answer to a Query: JSON, or the reason that it failed. */
    record Reply(long id, boolean ok, String text) implements NodeMessage {}

    /** A hub's answer to a Query when it has had no control leader for some seconds. Another hub may have one. */
    record NoLeader(long query, String why) implements NodeMessage {}

    /** From a hub to every leader, and on from the control leader to every hub and worker: some node has been lost to silence. */
    record Alarm() implements NodeMessage {}

    /**
     * Up, to the control leader: whether this hub misses some shard's leader. Down: whether every hub with workers does.
     *
     * @param everyHub down: so do those without workers
     */
    record Blocked(boolean now, @Since(2) boolean everyHub) implements NodeMessage {
        public Blocked(boolean now) {
            this(now, false);
        }
    }

    /** Up, a worker's or a hub's last word: it was told to stop, so it is not lost, and no call that it holds is to blame. */
    record Leaving() implements NodeMessage {}
}
