package dev.knotwork.protocol;

import dev.knotwork.values.Rules;
import java.util.List;

/** Between a client and the control leader. The client's hub relays these, and routes replies by run. */
public sealed interface RunMessage extends Message {
    long run();

    /**
     * Up, first on every link and after each {@link Resync}: this run's client is here. The id is random. A run stays
     * open while its client is connected or it has unfinished jobs, and for some seconds after losing its client.
     *
     * @param jdk the client's {@link Rules#platform}
     */
    record Open(long run, String name, String user, String jdk) implements RunMessage {
        public Open(long run, String name, String user) {
            this(run, name, user, Rules.platform());
        }
    }

    /** Down, in answer to Open: no census will succeed without this client, so it may store content. */
    record Opened(long run) implements RunMessage {}

    /**
     * Up: accept these top-level calls, all or none. Call {@code i} has the ticket {@code (job, i)}. Answered with
     * Accepted or Refused, and then with a {@link WorkMessage.Answer} for each, perhaps more than once.
     *
     * @param accepted this repeats a job that was accepted, so it is never refused as busy. Whenever a job is
     *     repeated, its finished calls are answered again, but for those that are {@link Settled}.
     * @param places in the order of the tasks, for those that have one
     * @param opensNoDoor none of the calls can reach a function that reads the outside, so they may begin before they are accepted
     */
    record Submit(
            long run, long job, List<Task> tasks, boolean accepted, List<Place.Stretch> places, boolean opensNoDoor)
            implements RunMessage {
        public static final int MAX_TASKS = 4096;

        /** The most calls in one job, counting each of a span's. */
        public static final int MAX_CALLS = 65_536;

        /** The most bytes of arguments in one job. */
        public static final int MAX_BYTES = 512 * 1024;

        public Submit(long run, long job, List<Task> tasks, boolean accepted) {
            this(run, job, tasks, accepted, List.of(), false);
        }
    }

    /**
     * Up, just before a job is repeated: the calls that need no answer again, as the bytes of a {@code BitSet}.
     *
     * @param returned those of them that gave a value, in the same form
     */
    record Settled(long run, long job, byte[] calls, byte[] returned) implements RunMessage {}

    /** Down among the answers, and straight back up: so many bytes of answers came before it. It paces the answers. */
    record Checkpoint(long run, long bytes) implements RunMessage {}

    /** Down: the job is on a majority's disks, and will finish. */
    record Accepted(long run, long job) implements RunMessage {}

    /** Down, as a job is taken in: how much the run may have unfinished just now before its next job is refused. */
    record Allowance(long run, long calls, long bytes) implements RunMessage {}

    /** Down: the job was not accepted, because the cluster is overloaded or short of disk. */
    record Refused(long run, long job, String reason) implements RunMessage {}

    /** Down, from the hub: it has a new link to a control leader. Repeat Open, and every job that lacks an answer. */
    record Resync(long run) implements RunMessage {}

    /** Down, from the hub: it has had no control leader for some seconds. A Resync follows when it has one. */
    record Unavailable(long run, String reason) implements RunMessage {}

    /** Up: how many top-level calls the run expects to make in all, for showing its progress. */
    record Expect(long run, long calls) implements RunMessage {}

    /** Up, after Open is repeated: how long ago the run opened. */
    record Age(long run, long nanos) implements RunMessage {}

    /** Up: these calls were sent ahead of their turn, which never came. Each is answered with a failure, and stopped. */
    record Withdraw(long run, List<Ticket> tickets) implements RunMessage {}

    /** Up: the same for all the unanswered calls of these jobs, but with no answers. */
    record WithdrawJobs(long run, List<Long> jobs) implements RunMessage {}

    /** Up, and repeated while it lasts: the program cannot go on without this call. */
    record Urge(long run, Ticket ticket) implements RunMessage {}

    /**
     * Up, and repeated while it lasts: the call at this {@link Place} has its turn. The leader is to keep the map's calls
     * that must wait for theirs, where it would otherwise answer that they have stopped.
     */
    record Reached(long run, long map, long index) implements RunMessage {}

    /**
     * Up, and down again once it is durable: the client is leaving for good. Nothing else says how a run has ended.
     *
     * @param dropsCalls its unfinished jobs are dropped. Otherwise they still finish.
     * @param contained its answers rest on at least so many contained failures
     */
    record Goodbye(
            long run,
            Ending ending,
            boolean dropsCalls,
            @Since(2) long contained) implements RunMessage {
        public Goodbye(long run, Ending ending, boolean dropsCalls) {
            this(run, ending, dropsCalls, 0);
        }
    }

    /** How a run has ended. The control log keeps these names. */
    enum Ending {
        FINISHED,
        FAILED,
        CANCELLED,
        ABANDONED
    }

    /**
     * Up, from a hub: the client's link to it has closed.
     *
     * @param silent the client had fallen silent, so it may only be paused or cut off
     */
    record Unlinked(long run, boolean silent) implements RunMessage {}

    /** Up from any client, and then down to the run's own: drop the run's jobs, and refuse any more. */
    record Cancel(long run) implements RunMessage {}

    /** Up from a hub or a worker: the run has stored so much more content. */
    record Stored(long run, long bytes) implements RunMessage {}

    /** Up from a worker: what the run's functions printed. The control leader keeps the latest. */
    record Printed(long run, String text) implements RunMessage {}

    /**
     * Up from a worker, with its report: what is new for the run's {@link Profile}.
     *
     * @param busyNanos its time on this worker's slots in the last {@code overNanos}
     * @param whole calls that are among the longest from beginning to end
     * @param slowest those that are by their own time
     */
    record Timed(long run, long busyNanos, long overNanos, List<TimedCall> whole, List<TimedCall> slowest)
            implements RunMessage {}
}
