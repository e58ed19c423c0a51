package dev.knotwork.faults.check;

import static dev.knotwork.faults.check.Timeline.seconds;
import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.PARKED;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call.Kind;
import dev.knotwork.faults.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The three failures that appear only at scale. Their values are checked with all others, under P1 to P3. */
final class Scale {
    private static final int HOT_CALLERS = 20_000;
    private static final int ATTACHED_CALLERS = 50_000;

    private final History history;

    Scale(History history) {
        this.history = history;
    }

    List<Verdict> verdicts() {
        return of(Kind.HOT, SENT).isEmpty() ? List.of() : List.of(hotKey(), deepTrees(), lostHolder());
    }

    /** S4, for each quarry that ended: it began once and then once for each fault, and its crowd was attached. */
    List<Verdict> quarries() {
        Map<String, Long> ends = new TreeMap<>();
        of(Kind.QUARRY, MADE).forEach(made -> ends.merge(made.call(), made.at(), Math::min));
        return ends.entrySet().stream()
                .map(each -> quarry(each.getKey(), each.getValue()))
                .toList();
    }

    private Verdict quarry(String call, long made) {
        List<Long> starts = of(Kind.QUARRY, STARTED).stream()
                .filter(start -> start.call().equals(call) && start.at() <= made)
                .map(Event::at)
                .toList();
        long began = starts.stream().min(Long::compare).orElse(made);
        long faults = Stream.of(FAULT, OUTAGE)
                .flatMap(type -> history.of(type).stream())
                .filter(fault -> fault.at() >= began && fault.at() <= made)
                .count();
        long callers = askedBy(call::equals, made);
        List<String> violations = new ArrayList<>();
        if (callers < ATTACHED_CALLERS) {
            violations.add("fewer than %,d callers were attached".formatted(ATTACHED_CALLERS));
        }
        if (starts.size() > faults + 1) {
            violations.add("it began more often than its faults explain");
        }
        String evidence = "%s had %,d callers attached, and began %d times under %d faults"
                .formatted(call, callers, starts.size(), faults);
        return new Verdict("S4", true, evidence, violations);
    }

    /** S1: simultaneous requests for one key cause one execution. After a fault there may be more. */
    private Verdict hotKey() {
        int executions = of(Kind.HOT, STARTED).size();
        long made = of(Kind.HOT, MADE).stream().mapToLong(Event::at).min().orElse(0);
        long callers = askedBy(Kind.HOT, made);
        boolean calm = Stream.of(FAULT, OUTAGE)
                .flatMap(type -> history.of(type).stream())
                .noneMatch(fault -> fault.at() <= made);
        String evidence = "%,d simultaneous requests for one key; %d executions".formatted(callers, executions);
        return new Verdict(
                "S1",
                callers >= HOT_CALLERS && executions == 1,
                evidence,
                calm && executions > 1 ? List.of("it ran again, and no fault was noted") : List.of());
    }

    /** S2: trees finish although more of their parents wait than there are slots. */
    private Verdict deepTrees() {
        Map<String, Integer> peaks = new HashMap<>();
        for (Event event : history.of(PARKED)) {
            String[] words = event.text().split(" ", 2);
            peaks.merge(words[1], Integer.parseInt(words[0]), Math::max);
        }
        long parents = peaks.values().stream().mapToLong(it -> it).sum();
        int slots = World.parse(history.beginning().text()).slots();
        int finished = of(Kind.DEEP, RECEIVED).size();
        String evidence =
                "%,d trees 12 deep finished; the peaks of %,d workers add up to %,d waiting parents on %,d slots"
                        .formatted(finished, peaks.size(), parents, slots);
        return new Verdict("S2", finished > 0 && parents > slots, evidence, unfinished(Kind.DEEP));
    }

    /** S3: a call with a crowd attached runs again in time whenever its worker is lost, and the crowd is answered. */
    private Verdict lostHolder() {
        List<Event> starts = of(Kind.CROWD, STARTED);
        if (starts.size() < 2) {
            return new Verdict("S3", false, "the crowd's worker was not lost", unfinished(Kind.CROWD));
        }
        Timeline timeline = new Timeline(history);
        long callers = askedBy(Kind.CROWD, lastSeenBefore(starts, 1));
        long gap = IntStream.range(1, starts.size())
                .mapToLong(i -> timeline.longestUnexcused(
                        lastSeenBefore(starts, i), starts.get(i).at()))
                .max()
                .orElseThrow();
        String evidence = "a worker was lost with %,d callers attached; its call ran again within %s; %d executions"
                .formatted(callers, seconds(gap), starts.size());
        return new Verdict(
                "S3",
                callers >= ATTACHED_CALLERS,
                evidence,
                gap > Liveness.REASSIGN_MILLIS ? List.of("that is too late") : unfinished(Kind.CROWD));
    }

    /** When the crowd's call last showed life before one of its later starts. */
    private long lastSeenBefore(List<Event> starts, int index) {
        return of(Kind.CROWD, ALIVE).stream()
                .mapToLong(Event::at)
                .filter(at -> at < starts.get(index).at())
                .reduce(starts.get(index - 1).at(), Math::max);
    }

    private List<String> unfinished(Kind kind) {
        return history.requests().stream()
                .filter(request -> request.getFirst().call().startsWith(kind + ":") && Liveness.isUnanswered(request))
                .map(request -> request.getFirst().call() + " did not finish")
                .toList();
    }

    /** A caller that had to run again is counted by its last request, so this is a lower bound. */
    private long askedBy(Kind kind, long time) {
        return askedBy(call -> call.startsWith(kind + ":"), time);
    }

    private long askedBy(Predicate<String> calls, long time) {
        return history.of(RECEIVED).stream()
                .filter(event -> calls.test(event.call()) && event.request().isEmpty() && event.since() <= time)
                .count();
    }

    private List<Event> of(Kind kind, Event.Type type) {
        String prefix = kind + ":";
        return history.of(type).stream()
                .filter(event -> event.call().startsWith(prefix))
                .toList();
    }
}
