package dev.knotwork.faults.check;

import static dev.knotwork.faults.check.Timeline.seconds;
import static dev.knotwork.faults.record.Event.Type.ABANDONED;
import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.CANCELLED;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.LED;
import static dev.knotwork.faults.record.Event.Type.LOW_DISK;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static dev.knotwork.faults.record.Event.Type.TOLD;

import dev.knotwork.faults.check.Waits.Wait;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Call.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** P4 and P5. */
final class Liveness {
    static final long REASSIGN_MILLIS = 10_000;

    /** A re-read meets no fault, but every worker may be loading the program. A longer pause in it is a stall. */
    private static final long REREAD_MILLIS = 30_000;

    /** In an outage of this length, callers must have been told. */
    private static final long TELL_MILLIS = 15_000;

    /** A client gives other notices too, some of them at every connection. */
    private static final Pattern NEWS_OF_OUTAGE = Pattern.compile("no leader|majority|when it is back");

    /** Enough for an election on slow disks, and for the pause between two looks. */
    private static final long LEADERLESS_MILLIS = 15_000;

    /** How long a disk stays low. */
    private static final long LOW_DISK_MILLIS = 16_000;

    private final History history;
    private final Timeline timeline;

    /** The calls that some body finished before any re-read could have asked for them. */
    private final Set<String> made = new HashSet<>();

    Liveness(History history) {
        this.history = history;
        this.timeline = new Timeline(history);
        long reread = history.of(REREAD).stream().mapToLong(Event::since).min().orElse(Long.MAX_VALUE);
        history.of(MADE).stream().filter(event -> event.at() <= reread).forEach(event -> made.add(event.call()));
    }

    /** P4: every accepted call finishes, and no work stays long with a worker that is lost. */
    Verdict finish() {
        List<String> violations = new ArrayList<>();
        history.requests().stream().filter(this::isUnfinished).forEach(it -> violations.add(ending(it)));
        Waits waits = new Waits(history, timeline);
        List<Wait> reassignments = waits.reassignments();
        List<Wait> answers = waits.answers();
        addOverdue(reassignments, REASSIGN_MILLIS, "stood still for", violations);
        addOverdue(answers, REASSIGN_MILLIS, "was answered after", violations);
        addOverdue(waits.rereads(), REREAD_MILLIS, "held up a re-read for", violations);
        List<Event> told = Stream.concat(history.of(TOLD).stream(), history.of(FAILED).stream())
                .filter(event -> NEWS_OF_OUTAGE.matcher(event.text()).find())
                .toList();
        for (Timeline.Spell outage : timeline.outages()) {
            if (outage.to() - outage.from() >= TELL_MILLIS
                    && told.stream().noneMatch(event -> event.at() >= outage.from() && event.at() <= outage.to())) {
                violations.add("no caller was told of the outage " + timeline.when(outage.from()));
            }
        }
        timeline.slowSpells().forEach(slow -> checkProgress(slow, violations));
        String evidence =
                "%,d calls accepted, %,d of them left by their client and %,d cancelled; %d outages; longest reassignment %s; slowest of %,d short calls %s"
                        .formatted(
                                history.of(ACCEPTED).size(),
                                history.of(ABANDONED).size(),
                                history.of(CANCELLED).size(),
                                timeline.outages().size(),
                                longest(reassignments),
                                answers.size(),
                                longest(answers));
        return new Verdict("P4", !reassignments.isEmpty(), evidence, violations);
    }

    /** The longest come first, since a report shows only a few. */
    private void addOverdue(List<Wait> waits, long limitMillis, String what, List<String> violations) {
        waits.stream()
                .filter(wait -> wait.millis() > limitMillis)
                .sorted(Comparator.comparingLong(Wait::millis).reversed())
                .forEach(wait -> violations.add(wait.call() + " " + what + " " + describe(wait)));
    }

    private String longest(List<Wait> waits) {
        return waits.stream()
                .max(Comparator.comparingLong(Wait::millis))
                .map(this::describe)
                .orElse("unknown");
    }

    private String describe(Wait wait) {
        return seconds(wait.millis()) + ", ending " + timeline.when(wait.until());
    }

    /** P5: overload refuses new calls, which then never run, and costs no accepted call. */
    Verdict overload() {
        List<String> violations = new ArrayList<>();
        Set<String> started = new HashSet<>();
        history.of(STARTED).forEach(event -> started.add(event.call()));
        long accepted = 0;
        for (List<Event> request : history.requests()) {
            String call = request.getFirst().call();
            boolean flood = Call.parse(call).kind() == Kind.FLOOD;
            accepted += flood && has(request, ACCEPTED) ? 1 : 0;
            if (has(request, ACCEPTED) && has(request, REFUSED)) {
                violations.add(call + " was accepted, and then it or a nested call was refused");
            } else if (flood && has(request, REFUSED) && started.contains(call)) {
                violations.add(call + " was refused, but ran");
            } else if (flood && isUnfinished(request)) {
                violations.add(ending(request));
            }
        }
        for (Event low : history.of(LOW_DISK)) {
            if (history.of(REFUSED).stream()
                    .filter(it -> it.at() >= low.at() && it.at() <= low.at() + LOW_DISK_MILLIS)
                    .noneMatch(it -> it.text().contains("disk"))) {
                violations.add("no call was refused for the low disk " + timeline.when(low.at()));
            }
        }
        long[] delays = history.of(REFUSED).stream()
                .mapToLong(it -> it.at() - it.since())
                .sorted()
                .toArray();
        String evidence = delays.length == 0
                ? "no call was refused"
                : "%,d calls refused, in %d ms (median) and %d ms (p99); %,d accepted beside them"
                        .formatted(
                                delays.length,
                                delays[delays.length / 2],
                                delays[(int) (delays.length * 0.99)],
                                accepted);
        return new Verdict("P5", delays.length > 0, evidence, violations);
    }

    /** No time limit can hold while every commit needs a slow disk. But leaders must stay, and new results must come. */
    private void checkProgress(Timeline.Spell slow, List<String> violations) {
        long middle = (slow.from() + slow.to()) / 2;
        if (history.of(RECEIVED).stream()
                .filter(it -> it.at() >= middle && it.at() < slow.to() && it.since() > slow.from())
                .noneMatch(it -> Call.parse(it.call()).isProbe())) {
            violations.add("no new result came in the second half of the slow spell " + timeline.when(slow.from()));
        }
        long[] led = LongStream.concat(
                        LongStream.of(slow.from(), slow.to()),
                        history.of(LED).stream().mapToLong(Event::at))
                .filter(at -> at >= slow.from() && at <= slow.to())
                .sorted()
                .toArray();
        for (int i = 1; i < led.length; i++) {
            if (led[i] - led[i - 1] > LEADERLESS_MILLIS) {
                violations.add("some group had no leader for " + seconds(led[i] - led[i - 1]) + ", ending "
                        + timeline.when(led[i]));
            }
        }
    }

    /** A sound call that ends in an error has not finished, and neither has one that is never accepted or turned down. */
    private boolean isUnfinished(List<Event> request) {
        if (has(request, ABANDONED)) {
            return !made.contains(request.getFirst().call());
        }
        return !has(request, CANCELLED) && isUnanswered(request);
    }

    static boolean isUnanswered(List<Event> request) {
        return !has(request, RECEIVED)
                && !has(request, ERRED)
                && (has(request, ACCEPTED) || !(has(request, REFUSED) || has(request, FAILED)));
    }

    private String ending(List<Event> request) {
        Event last = request.getLast();
        return "%s did not finish: it was last %s %s %s"
                .formatted(last.call(), last.type(), timeline.when(last.at()), last.text())
                .strip();
    }

    private static boolean has(List<Event> events, Event.Type type) {
        return events.stream().anyMatch(event -> event.type() == type);
    }
}
