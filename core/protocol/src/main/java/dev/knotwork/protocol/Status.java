package dev.knotwork.protocol;

import dev.knotwork.values.DiskReserve;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as its control leader sees it: the reply to the query {@code status}, as JSON. The leader polls every
 * node first, so the totals are exact for nodes that answer within two seconds.
 *
 * @param controlLeader the name of the coordinator that answered
 * @param coordinators their machines: those of the first stripe, then those of the second, and so on
 * @param lostWorkers those that went without draining in the last hour, and are not back
 * @param lostHubs the names of separate hubs that have gone without a goodbye, and are still missed
 * @param sick the nodes that do far worse than their peers, or that an operator has drained
 * @param runs the open runs. The query {@code runs} gives an array of these, with the latest ended runs too.
 * @param slotsWanted how many slots the open runs could keep busy now, those that they have included
 * @param hotKeys the keys most asked for in the last minute or two, hottest first
 * @param stalled some of the waits that have lasted over a second, longest first
 * @param retentionSeconds the standing rule for how long results are kept, or 0 if they are kept forever
 * @param diskForecast null if no coordinator's disk is filling
 * @param held whether it waits for an operator, as {@link #HELD} says
 * @param level the {@link Level} in force
 * @param nodes the servers and workers that are up, and the clients whose level is behind another process's
 * @param standstills a sentence for each place at which accepted calls stand still
 */
public record Status(
        String controlLeader,
        int stripes,
        List<Coordinator> coordinators,
        List<Shard> shards,
        List<Hub> hubs,
        List<Worker> workers,
        List<LostWorker> lostWorkers,
        List<String> lostHubs,
        List<Sick> sick,
        List<Run> runs,
        long slotsWanted,
        List<HotKey> hotKeys,
        List<Stall> stalled,
        long retentionSeconds,
        @Nullable DiskForecast diskForecast,
        boolean held,
        int level,
        List<Node> nodes,
        Calls calls,
        @Since(2) List<String> standstills) {

    public Status {
        standstills = Objects.requireNonNullElse(standstills, List.of());
    }

    public static final String HELD =
            "The cluster was restored, or may have lost data that it had confirmed, so it serves nothing yet."
                    + " An operator must repeat each drop, cancel, revoke, delete, share, retain and forget that may be lost,"
                    + " and then run `knotwork accept-loss`. It serves once it has carried out any such forget.";

    /**
     * The name is empty, and the sizes are 0, if it has not been heard from.
     *
     * @param catchingUp some group cannot count on it yet, as after the loss of its disk, or while a leader does not hear it
     * @param troubles whatever else it wants an operator to know, each as a sentence that lacks its subject
     */
    public record Coordinator(
            String name,
            String address,
            boolean up,
            boolean catchingUp,
            long freeDiskBytes,
            long totalDiskBytes,
            List<String> troubles) {

        /** Its name and address, for a message. */
        public String label() {
            return name.isEmpty() ? address : name + " at " + address;
        }

        public boolean lacksDisk() {
            return freeDiskBytes < reserveBytes();
        }

        /** No new calls are accepted with less than this free: a twentieth of the disk, or 4 GB on a large one. */
        public long reserveBytes() {
            return DiskReserve.of(totalDiskBytes);
        }
    }

    /**
     * What one process runs on.
     *
     * @param level the newest that its build has
     * @param zone empty unless it is a server that was given one
     */
    public record Node(
            Hello.Role role, String name, String build, int level, String jdk, String zone, Certified certificate) {
        private static final int NAMED = 5;

        public Node(Hello.Role role, String name, String build, int level, String jdk, String zone) {
            this(role, name, build, level, jdk, zone, Certified.UNKNOWN);
        }

        /** Names those that keep an upgrade from being finalized, if any do. */
        public static Optional<String> laggards(List<Node> nodes) {
            int newest = nodes.stream().mapToInt(Node::level).max().orElse(0);
            List<String> behind = nodes.stream()
                    .filter(node -> node.level < newest)
                    .map(node -> (node.role == Hello.Role.CLIENT ? "a client of " : "") + node.name + " (" + node.build
                            + ")")
                    .toList();
            return behind.isEmpty()
                    ? Optional.empty()
                    : Optional.of("Still on an earlier release: "
                            + String.join(", ", behind.subList(0, Math.min(NAMED, behind.size())))
                            + (behind.size() > NAMED ? " and " + (behind.size() - NAMED) + " more." : "."));
        }
    }

    /**
     * How top-level calls have fared since the control leader began to lead.
     *
     * @param thrown those of the answered calls that threw an exception of the program's
     * @param failed those of them that ended in an error of Knotwork's
     * @param refused a call counts each time that it is turned away as busy
     * @param waits how many took up to each of {@link #WAIT_SECONDS} and more than the one before, and then how many took longer
     * @param waitSeconds the sum of the answered calls' waits, from acceptance or from the start of this leader's term
     */
    public record Calls(long answered, long thrown, long failed, long refused, List<Long> waits, double waitSeconds) {
        public static final List<Double> WAIT_SECONDS =
                List.of(0.005, 0.025, 0.1, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 300.0, 1800.0);
    }

    /**
     * The disk that will run short first.
     *
     * @param bytesPerSecond how fast its free space has fallen over the last ten minutes, whatever took it
     * @param secondsLeft until new calls are refused for lack of disk, at that rate
     */
    public record DiskForecast(String coordinator, long bytesPerSecond, long secondsLeft) {}

    /**
     * @param leader the name of the coordinator that leads it, or empty if none is known to
     * @param results how many values it keeps
     * @param requests the claims and watches that its leader's process has received
     * @param claims how many keys are being computed, awaited or saved just now
     */
    public record Shard(int number, String leader, long results, long requests, int claims) {}

    /**
     * @param separate it runs on its own, not inside a coordinator
     * @param stranded it cannot reach some group's leader, so it is no place for workers
     * @param requests the claims and watches that it has received
     * @param forwarded how many claims and watches it has sent to shards
     */
    public record Hub(
            String name,
            String address,
            boolean separate,
            boolean stranded,
            int workers,
            int clients,
            long requests,
            long forwarded) {
        /** Hubs that share a process have its name, with a number after a plus sign for all but the first. */
        public static String processOf(String name) {
            return name.replaceFirst("\\+\\d+$", "");
        }
    }

    /**
     * Totals are since the worker started.
     *
     * @param load the share of its slots' time that went to calls in the last second or so, from 0 to 1
     * @param gcShare the share of the last few seconds that it spent collecting garbage
     * @param longestCall the longest of the calls on its slots, or null if they are idle
     * @param mains how many submitted runs it hosts
     */
    public record Worker(
            String name,
            String hub,
            int slots,
            double load,
            long busyNanos,
            long executions,
            int liveCalls,
            long heapBytes,
            double gcShare,
            @Nullable LongestCall longestCall,
            @Since(2) int mains) {}

    /**
     * A call that has computed for so long without waiting for another.
     *
     * @param arguments a short text, which is empty during its first second
     */
    public record LongestCall(String function, String arguments, String run, double seconds) {}

    public record LostWorker(String name, String hub, double secondsAgo) {}

    /**
     * @param reason a sentence that lacks its subject and its full stop
     * @param setAside it gets no work. Only so many nodes of a role can be done without, so others go on as they can.
     */
    public record Sick(Role role, String name, Symptom symptom, String reason, boolean setAside) {
        /** The same for the page, the log and {@code health}. */
        public String sentence() {
            return name + " " + reason + "."
                    + (setAside
                            ? " It is set aside."
                            : symptom == Symptom.BARRED ? "" : " It stays at work, since the cluster cannot spare it.");
        }
    }

    public enum Role {
        WORKER,
        HUB,
        COORDINATOR
    }

    public enum Symptom {
        /** Its process is stopped for most of the time. */
        STOPPED,
        /** It gets little of the CPU that it wants. */
        STARVED,
        /** Its cores take far longer than others for the same work. */
        SLOW,
        /** Its network delays or loses packets. */
        NETWORK,
        /** It loses much of its time, and its shards answer far later than the others. */
        BEHIND,
        /** Its calls hang in the system. */
        HUNG,
        /** It gets no calls of some run, because they failed there and succeeded elsewhere. */
        BARRED,
        /** An operator has had it emptied. */
        DRAINED
    }

    /**
     * Counts are of top-level calls.
     *
     * @param id in hex, as queries take it
     * @param expected how many calls its client means to make in all, or 0 if it has not said
     * @param executions the function bodies started, at every depth
     * @param startedMillis when it opened, in milliseconds since 1970, or 0 if that is not known
     * @param seconds how long it has been, or was, open
     * @param callsPerSecond how fast calls have finished over the last half minute, or 0 during a stall and just after it
     * @param contained its answers rest on at least so many contained failures, as its client has said on leaving
     */
    public record Run(
            String id,
            String name,
            String user,
            State state,
            long accepted,
            long finished,
            long expected,
            long executions,
            long startedMillis,
            double seconds,
            double callsPerSecond,
            @Since(2) long contained) {
        public Run(
                String id,
                String name,
                String user,
                State state,
                long accepted,
                long finished,
                long expected,
                long executions,
                long startedMillis,
                double seconds,
                double callsPerSecond) {
            this(
                    id,
                    name,
                    user,
                    state,
                    accepted,
                    finished,
                    expected,
                    executions,
                    startedMillis,
                    seconds,
                    callsPerSecond,
                    0);
        }
    }

    public enum State {
        /** Its client is connected. */
        RUNNING,
        /** Its client has gone, but what was accepted is still being finished, or the client may soon be back. */
        DETACHED,
        /** Its client said goodbye with no error. */
        FINISHED,
        CANCELLED,
        /** Its program ended with an error. */
        FAILED,
        /** Its client left early, or without a goodbye. In that case it goes on if the client comes back. */
        ABANDONED,
        /** It has been submitted, and no worker runs its {@code main} just now. */
        WAITING;

        public boolean isOpen() {
            return this == RUNNING || this == DETACHED || this == WAITING;
        }
    }

    /**
     * @param requests how many requests for the key reached hubs, counted at each hub where two claims met
     * @param shardRequests how many reached its shard, or 0 if no two claims met there
     */
    public record HotKey(String key, long requests, long shardRequests) {}

    /** A call of the function {@code parent} that waits for a call of {@code child}. */
    public record Stall(String run, String parent, String child, String childKey, double seconds) {}
}
