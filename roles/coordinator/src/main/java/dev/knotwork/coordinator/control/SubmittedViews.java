package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows a submitted run as one run, with its own id and state, and the figures of its latest attempt. */
final class SubmittedViews {
    private final Submissions submissions;
    private final RunBook runs;
    private final InstantSource clock;

    SubmittedViews(Submissions submissions, RunBook runs, InstantSource clock) {
        this.submissions = submissions;
        this.runs = runs;
        this.clock = clock;
    }

    /** The runs as users see them: those that have ended, and then the open ones. */
    List<Status.Run> all(long now) {
        Stream<Status.Run> known = runs.all()
                .filter(run -> submissions
                        .durable(run.id)
                        .map(own -> own.latestRun() == run.id)
                        .orElse(true))
                .sorted(RunRecorder.order(now))
                .map(run -> status(run, now));
        Stream<Status.Run> unopened = submissions.durable().stream()
                .filter(each -> runs.find(each.latestRun()) == null)
                .filter(each -> each.end() == null || each.runs().anyMatch(run -> runs.find(run) != null))
                .map(each -> status(each, now));
        return Stream.concat(known, unopened)
                .sorted(Comparator.comparing(run -> run.state().isOpen()))
                .toList();
    }

    /** How many submitted runs have their {@code main} on each worker that has any. */
    Map<String, Integer> mainsByWorker() {
        return submissions.open().stream()
                .filter(each -> each.state() == Status.State.RUNNING)
                .collect(Collectors.toMap(each -> each.attempt().worker(), _ -> 1, Integer::sum));
    }

    String shownId(long run) {
        return HexFormat.of()
                .toHexDigits(submissions.durable(run).map(Submission::id).orElse(run));
    }

    Status.Run status(Run run, long now) {
        return submissions.durable(run.id).map(own -> status(own, now)).orElseGet(() -> run.status(now));
    }

    SubmittedRun describe(Submission submission, long now) {
        Submission.Attempt attempt = submission.attempt();
        return new SubmittedRun(
                status(submission, now),
                attempt.number(),
                attempt.worker(),
                submission.exit().map(SubmittedRun.Exit::status).orElse(null),
                submission.content().map(SubmittedRun.Stored::bytes).orElse(0L),
                attempt.note());
    }

    /** The run whose table and log this id stands for. */
    @Nullable
    Run find(long id, long now) {
        return submissions.durable(id).map(own -> latestRun(own, now)).orElse(runs.find(id));
    }

    /** The run of its latest attempt, or an empty one if that has not opened or is no longer remembered. */
    private Run latestRun(Submission submission, long now) {
        Run run = runs.find(submission.latestRun());
        return run != null ? run : runs.blank(submission.latestRun(), now);
    }

    private Status.Run status(Submission submission, long now) {
        Status.Run latest = latestRun(submission, now).status(now);
        Submission.Order order = submission.order();
        Submission.End end = submission.end();
        return new Status.Run(
                HexFormat.of().toHexDigits(order.id()),
                order.name(),
                order.user(),
                submission.state(),
                latest.accepted(),
                latest.finished(),
                latest.expected(),
                latest.executions(),
                order.millis(),
                Math.max(latest.seconds(), ((end == null ? clock.millis() : end.millis()) - order.millis()) / 1e3),
                callsPerSecond(submission, latest, now),
                latest.contained());
    }

    /** What earlier attempts finished comes back at once, and says nothing of how long the rest will take. */
    private double callsPerSecond(Submission submission, Status.Run latest, long now) {
        long saved = submission
                .runs()
                .filter(id -> id != submission.latestRun())
                .mapToObj(runs::find)
                .filter(Objects::nonNull)
                .mapToLong(earlier -> earlier.status(now).finished())
                .max()
                .orElse(0);
        double ofNewCalls = Math.max(0, latest.finished() - saved) / Math.max(1, latest.seconds());
        return saved == 0 ? latest.callsPerSecond() : Math.min(latest.callsPerSecond(), ofNewCalls);
    }
}
