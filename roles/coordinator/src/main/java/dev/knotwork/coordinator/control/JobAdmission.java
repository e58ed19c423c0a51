package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.RunMessage.Allowance;
import dev.knotwork.protocol.RunMessage.Submit;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * Decides whether a job is accepted. A run may have some seconds of work waiting, at the rate its calls have been
 * finishing, plus enough to fill every slot before any rate is known. Calls that workers have taken are not waiting. The cluster may have twice that. Beyond it,
 * only runs with less than their part of their user's share get in. Far beyond it, only small ones do, and users who have
 * less than their share.
 *
 * <p>A client keeps to under half of its limit, so a dealt call raises it by three. Without that, calls that take longer than
 * half of those seconds would use up the limit while under way, their rate would fall, and the limit would fall with it.
 *
 * <p>While the slots are busy, dealt calls wait like the rest, since each run has a queue on each worker. The cluster's limit
 * then counts those of one run only, so that it is still no lower than any run's, and no limit counts more than some seconds' worth.
 *
 * <p>Limits are checked before a job is counted, so a job of any size gets into an idle cluster.
 */
final class JobAdmission {
    static final int PER_DEALT_CALL = 3;

    private static final int SECONDS_OF_WORK = 5;

    /** Of the calls that wait at busy workers, only so many seconds' worth raise a limit. */
    private static final int SECONDS_DEALT = 10;

    private static final int BASE_CALLS = 512;
    private static final int CALLS_PER_SLOT = 32;
    private static final int SMALL_CALLS = 64;
    private static final int SMALL_BYTES = 64 * 1024;

    private final Backlog cluster;
    private final long memoryBytes;

    /**
     * @param slots over all workers
     * @param isBusy nearly all of those are in calls
     * @param dealtInRun how many calls of the run in question are with hubs and workers
     * @param dealtInAll the same, for each open run
     */
    record Load(
            int slots,
            boolean isBusy,
            Standing user,
            long dealtInRun,
            LongSummaryStatistics dealtInAll,
            Optional<String> lowDisk) {}

    /**
     * The unfinished work of one user.
     *
     * @param share their part of the weight of all who have some
     */
    record Standing(double share, int runs, long calls, long bytes) {}

    JobAdmission(Backlog cluster, long memoryBytes) {
        this.cluster = cluster;
        this.memoryBytes = memoryBytes;
    }

    /** Why a new job cannot be accepted now, if it cannot. */
    Optional<String> refusal(Backlog run, Job job, Load load, long now) {
        if (load.lowDisk().isPresent()) {
            return load.lowDisk();
        }
        if (run.calls() >= limit(run, load.dealtInRun(), load, now) || run.bytes() >= memoryBytes / 4) {
            return Optional.of("this run has " + run.calls() + " unfinished calls");
        }
        long limit = clusterLimit(load, now);
        boolean small = run.calls() + job.size() <= SMALL_CALLS && run.bytes() + job.bytes() <= SMALL_BYTES;
        Standing user = load.user();
        double usersLimit = user.share() * (double) limit;
        boolean within =
                (double) user.calls() < usersLimit && (double) user.bytes() < user.share() * (double) memoryBytes / 4;
        boolean crowded = cluster.calls() >= limit && (double) run.calls() >= usersLimit / (user.runs() + 1);
        boolean full = cluster.calls() >= 4 * (limit + Submit.MAX_TASKS) || cluster.bytes() >= memoryBytes / 2;
        return !hasRoom() || (!small && !within && (crowded || full))
                ? Optional.of("the cluster has " + cluster.calls() + " unfinished calls")
                : Optional.empty();
    }

    /** The limits on one run, which a client that paces itself stays under. */
    Allowance allowance(long id, Backlog run, Load load, long now) {
        return new Allowance(id, limit(run, load.dealtInRun(), load, now), memoryBytes / 4);
    }

    /** Whether there is memory for any job at all. New jobs stop well short of this, which leaves room for repeats. */
    boolean hasRoom() {
        return cluster.bytes() < memoryBytes;
    }

    private long clusterLimit(Load load, long now) {
        if (!load.isBusy()) {
            return 2 * limit(cluster, load.dealtInAll().getSum(), load, now);
        }
        return 2 * Math.max(toFillSlots(load), secondsOfWork(cluster, now))
                + forDealt(cluster, Math.max(0, load.dealtInAll().getMax()), load, now);
    }

    private static long limit(Backlog backlog, long dealt, Load load, long now) {
        return toFillSlots(load) + forDealt(backlog, dealt, load, now) + secondsOfWork(backlog, now);
    }

    private static long forDealt(Backlog backlog, long dealt, Load load, long now) {
        long most = toFillSlots(load) + (long) (SECONDS_DEALT * backlog.callsPerSecond(now));
        return PER_DEALT_CALL * (load.isBusy() ? Math.min(dealt, most) : dealt);
    }

    private static long toFillSlots(Load load) {
        return BASE_CALLS + (long) CALLS_PER_SLOT * load.slots();
    }

    private static long secondsOfWork(Backlog backlog, long now) {
        return (long) (SECONDS_OF_WORK * backlog.callsPerSecond(now));
    }
}
