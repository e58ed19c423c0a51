package dev.knotwork.protocol;

import dev.knotwork.values.Jdk;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.function.Predicate;

/**
 * How work spreads. The same messages pass between a worker and its hub, and between a hub and the control leader.
 * Each run has a market of its own, so a busy worker still takes a share of a new run.
 */
public sealed interface WorkMessage extends Message {
    /**
     * Down, on a new link and on every change: the open runs. A worker is told only of those that it may take calls of, and
     * drops all its work for any other.
     */
    record Runs(List<OpenRun> runs) implements WorkMessage {}

    /**
     * @param backlog the control leader has calls of it to deal, so there is no need to steal
     * @param jdk the {@link Jdk} that a worker needs for it
     * @param barred the workers that get none of its calls, because many have failed there and succeeded elsewhere
     * @param ended its client has ended it, and it stays open only for the last reports
     */
    record OpenRun(long run, boolean backlog, String jdk, List<String> barred, Share share, boolean ended) {
        public OpenRun(long run, boolean backlog) {
            this(run, backlog, Jdk.UNKNOWN, List.of(), Share.PLAIN, false);
        }
    }

    /** Whose part of a worker's time a run draws on, and how much that user counts there. */
    record Share(String user, double weight) {
        public static final Share PLAIN = new Share("", 1);
    }

    /** Up to the control leader, and down to all workers: a few of the calls that this run has long waited for. */
    record Awaited(long run, List<Key> keys) implements WorkMessage {}

    /** Up, in answer to that: another run has one of them. */
    record HeldUp(long run, long by) implements WorkMessage {}

    /**
     * Up, and then down to every worker: a caller has long waited for a call, and wonders whether it will accept the result.
     *
     * @param bundle the caller's
     * @param call whoever runs this one answers. It is the awaited one, or so many hops below that.
     */
    record WhatWasRead(Key bundle, Key awaited, Key call, int hops) implements WorkMessage {}

    /** The answer, which goes the same way: the stamp that a result would have if it were made now. */
    record WasRead(Key bundle, Key awaited, byte[] stamp) implements WorkMessage {}

    /**
     * Up: my position in a run's market. It stands until the next one, less the tasks sent to me since.
     *
     * @param want how many more tasks I can use
     * @param spare how many unstarted calls I could give away
     * @param idle I have a free slot, so serve me before those who only want to keep ahead
     * @param received how many tasks of the run I have had on this link, which tells what is still on its way
     */
    record Demand(long run, int want, int spare, boolean idle, long received) implements WorkMessage {}

    /**
     * Up, from a hub to a new control leader: my workers have these calls of a job, so deal them to nobody else.
     *
     * @param term that of the greeting. A member may lead again before this comes, and some calls be answered in between.
     * @param calls a bit for each, by its index
     */
    @Since(2)
    record Dealt(long run, long term, long job, byte[] calls) implements WorkMessage {}

    /** Down: send up at most this many. It is answered with Tasks, perhaps empty, and then a new Demand. */
    record Give(long run, int count) implements WorkMessage {}

    /** Down, to be run, even beyond what was wanted; or up, given away with their tickets. */
    record Tasks(long run, List<Task> tasks) implements WorkMessage {}

    /**
     * Up to the control leader, and then down to the worker that owns each call's hash: lent calls that are to be
     * spread evenly, whoever wants them. It is outside the market, and not counted in a Demand.
     */
    record Scatter(long run, List<Task> tasks) implements WorkMessage {}

    /**
     * Up to every member of the control group, and repeated while it lasts: the calls to start first if I am lost. Down, to
     * all workers: that worker is lost, so these go first wherever they are.
     *
     * @param worker a number that is the process's own
     * @param lost its hub has lost it
     */
    record Running(long run, long worker, boolean lost, List<Task> tasks) implements WorkMessage {
        /** Each rank of a call that is next stands for so long a wait. Named calls go before the search for others, whose ranks are shorter. */
        public static final long RANK_NANOS = 1_000_000_000;

        public static final long REPEAT_NANOS = 500_000_000;

        /** Arguments of up to this size cost little beside the rest of a task. */
        private static final int LIGHT_BYTES = 1024;

        public static boolean isLight(Task task) {
            return task.bytes() <= LIGHT_BYTES;
        }

        /** The size of the arguments that are not light. */
        public long heavyBytes() {
            return tasks.stream()
                    .filter(task -> !isLight(task))
                    .mapToLong(Task::bytes)
                    .sum();
        }

        public Running only(Predicate<Task> kept) {
            return new Running(run, worker, lost, tasks.stream().filter(kept).toList());
        }
    }

    /** Up from a worker, and down from the control leader to the run's client: a top-level call's outcome. */
    record Answer(long run, Ticket ticket, byte[] outcome) implements WorkMessage {}

    /** From a hub to the control leader, and on to the client: several answers of one run. See {@link AnswerBlock}. */
    record Answers(long run, List<Answer> answers) implements WorkMessage {}

    /**
     * Up to the control leader: a call has failed in a way that may be my own. For a top-level task it takes the place of
     * the Answer. Otherwise I hold the key, and repeat this, until a {@link Ruling} comes.
     *
     * @param key the call's, or that of the task's ticket
     * @param task a list of one. With none, this only asks whether the failure would stand, and its Ruling commits nobody.
     */
    record FailedHere(long run, String worker, Key key, List<Task> task, byte[] failure) implements WorkMessage {}

    /**
     * Down to a worker, in answer to {@link FailedHere}.
     *
     * @param stands the callers are to have the failure. Otherwise the key is to be released, for another worker.
     * @param tried the workers on which the call has failed
     */
    record Ruling(String worker, Key key, boolean stands, List<String> tried) implements WorkMessage {}

    /**
     * Up to the control leader, twice a second, from a worker that is set aside or has lately been: the calls and tickets
     * that I may still finish, and that others may have a second copy of.
     */
    record StillRunning(String worker, List<Key> keys) implements WorkMessage {}

    /** Down to a hub: deal these to that worker. */
    record RetryOn(long run, String worker, List<Task> tasks) implements WorkMessage {}

    /** Up to the control leader: another worker has saved a call that failed here. */
    record SucceededElsewhere(long run, String worker, Key key) implements WorkMessage {}

    /** Up: a sample of the waits that have lasted a second. A worker may repeat one every few seconds. */
    record Stalled(List<Edge> edges) implements WorkMessage {}

    /**
     * Down, to all workers: whoever runs one of these calls is to say what it has long waited for.
     *
     * @param share how many waits a worker's sample may have from now on
     */
    record Follow(List<Key> calls, int share) implements WorkMessage {}

    /** Up: the answer to that, as rows of waits that each lead to the next. */
    record Followed(List<Edge> edges) implements WorkMessage {}

    /**
     * A call that waits for another. The labels name their functions.
     *
     * @param bundle stands for the code and the environment in which the parent runs
     */
    record Edge(long run, long bundle, Key parent, String parentLabel, Key child, String childLabel) {}

    /**
     * Down, to the workers of the hub that reported the edge: it closes a cycle, so fail it with this message. With no
     * message the cycle passes through several bundles and may be none in any of them, so run the child in the parent's.
     */
    record Break(long bundle, Key parent, Key child, String message) implements WorkMessage {}

    /**
     * Up, and repeated while it lasts: these calls are blocked by locks whose holders wait for other calls.
     *
     * @param awaited the end of any of them may free the blocked ones
     */
    record LockWait(List<Key> calls, List<Key> awaited) implements WorkMessage {}

    /** Down, to the workers of the hub that reported a {@link LockWait}: each of these calls needs a blocked one. */
    record Deadlocked(List<Key> awaited) implements WorkMessage {}

    /** Down, to all workers: a cycle of this run was just broken, so steal none of its calls for a while. */
    record Abstain(long run) implements WorkMessage {}

    /**
     * Up to the control leader, and down to all workers: whoever gave these calls away no longer wants them.
     *
     * @param tickets top-level calls
     * @param keys lent calls
     */
    record Unwanted(long run, List<Ticket> tickets, List<Key> keys) implements WorkMessage {}

    /**
     * The same way, and repeated while it lasts: plain Java would be running these calls now, so work that was started
     * early must not keep them from a slot.
     */
    record Due(long run, List<Ticket> tickets, List<Key> keys) implements WorkMessage {}
}
