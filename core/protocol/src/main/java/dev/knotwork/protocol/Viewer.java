package dev.knotwork.protocol;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The one rule for what somebody sees of a run. Everybody sees its user, its program's name and its figures. Its command line, its
 * calls' arguments and its exceptions are for those who may act for its user, as its log and its record are.
 *
 * @param actsFor whether this viewer may act for a user
 */
public record Viewer(Predicate<String> actsFor) {
    /** The user of a run that is no longer listed. */
    private static final String UNKNOWN = "";

    /** What this viewer may have of the answer to any query. */
    public Object seeAny(Object answer) {
        return switch (answer) {
            case Status status -> see(status);
            case Status.Run run -> see(run);
            case RunSummary summary -> see(summary);
            case SubmittedRun submitted -> see(submitted);
            case List<?> list -> list.stream().map(this::seeAny).toList();
            default -> answer;
        };
    }

    public Status.Run see(Status.Run run) {
        return actsFor.test(run.user())
                ? run
                : new Status.Run(
                        run.id(),
                        run.name().replaceFirst("(?s) .*", " ..."),
                        run.user(),
                        run.state(),
                        run.accepted(),
                        run.finished(),
                        run.expected(),
                        run.executions(),
                        run.startedMillis(),
                        run.seconds(),
                        run.callsPerSecond(),
                        run.contained());
    }

    public RunSummary see(RunSummary summary) {
        return actsFor.test(summary.run().user())
                ? summary
                : new RunSummary(
                        see(summary.run()),
                        summary.functions(),
                        summary.workers(),
                        "",
                        summary.profile().withoutArguments());
    }

    private SubmittedRun see(SubmittedRun submitted) {
        return actsFor.test(submitted.run().user())
                ? submitted
                : new SubmittedRun(
                        see(submitted.run()),
                        submitted.attempts(),
                        submitted.worker(),
                        submitted.exitStatus(),
                        submitted.bytes(),
                        "");
    }

    public Status see(Status status) {
        if (actsFor.test(UNKNOWN)) {
            Set<String> hidden = idsOf(status, actsFor.negate());
            return see(status, run -> !hidden.contains(run));
        }
        return see(status, idsOf(status, actsFor)::contains);
    }

    private static Set<String> idsOf(Status status, Predicate<String> users) {
        return status.runs().stream()
                .filter(run -> users.test(run.user()))
                .map(Status.Run::id)
                .collect(Collectors.toSet());
    }

    private Status see(Status status, Predicate<String> isOwnRun) {
        return new Status(
                status.controlLeader(),
                status.stripes(),
                status.coordinators(),
                status.shards(),
                status.hubs(),
                status.workers().stream().map(worker -> see(worker, isOwnRun)).toList(),
                status.lostWorkers(),
                status.lostHubs(),
                status.sick(),
                status.runs().stream().map(this::see).toList(),
                status.slotsWanted(),
                status.hotKeys(),
                status.stalled(),
                status.retentionSeconds(),
                status.diskForecast(),
                status.held(),
                status.level(),
                status.nodes(),
                status.calls(),
                status.standstills());
    }

    private static Status.Worker see(Status.Worker worker, Predicate<String> isOwnRun) {
        Status.LongestCall call = worker.longestCall();
        return call == null || isOwnRun.test(call.run())
                ? worker
                : new Status.Worker(
                        worker.name(),
                        worker.hub(),
                        worker.slots(),
                        worker.load(),
                        worker.busyNanos(),
                        worker.executions(),
                        worker.liveCalls(),
                        worker.heapBytes(),
                        worker.gcShare(),
                        new Status.LongestCall(call.function(), "", call.run(), call.seconds()),
                        worker.mains());
    }
}
