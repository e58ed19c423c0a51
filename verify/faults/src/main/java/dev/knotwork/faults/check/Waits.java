package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the times that P4 limits. None depends on knowing what the faults were, or when they came. */
final class Waits {
    /** @param millis the longest stretch of it outside outages and slow spells */
    record Wait(String call, long until, long millis) {}

    private final History history;
    private final Timeline timeline;

    Waits(History history, Timeline timeline) {
        this.history = history;
        this.timeline = timeline;
    }

    /**
     * The times in which a probe or a quarry made no progress. Each includes the time that the call ran unseen before
     * its worker was lost, so the longest is an upper bound on reassignment.
     */
    List<Wait> reassignments() {
        return Stream.concat(probes(), quarries()).flatMap(this::gaps).toList();
    }

    /** From acceptance to answer, for each short top-level call. A second loss does not restart this clock. */
    List<Wait> answers() {
        return history.requests().stream()
                .filter(request -> callOf(request).isShort())
                .map(request -> only(request, ACCEPTED, RECEIVED, ERRED))
                .flatMap(this::gaps)
                .toList();
    }

    /** From each answer of a re-read to the next. They come in order, so one call that stalls holds up all. */
    List<Wait> rereads() {
        return history.of(REREAD).stream()
                .sorted(Comparator.comparingLong(Event::at))
                .collect(Collectors.groupingBy(Event::since))
                .values()
                .stream()
                .flatMap(this::gaps)
                .toList();
    }

    /** Each probe's steps, from acceptance through each start to its answer. A relay's include those of its child. */
    private Stream<List<Event>> probes() {
        Map<Long, List<Event>> probes = new HashMap<>();
        for (List<Event> events : history.calls()) {
            Call call = callOf(events);
            if (call.isProbe()) {
                probes.computeIfAbsent(call.id(), _ -> new ArrayList<>())
                        .addAll(only(events, ACCEPTED, STARTED, RECEIVED));
            }
        }
        return probes.values().stream().map(Waits::untilLastAnswer);
    }

    private static List<Event> untilLastAnswer(List<Event> steps) {
        steps.sort(Comparator.comparingLong(Event::at));
        return steps.reversed().stream()
                .dropWhile(step -> step.type() != RECEIVED || step.request().isEmpty())
                .toList()
                .reversed();
    }

    /** Each quarry's signs of life, until it first ends. */
    private Stream<List<Event>> quarries() {
        return history.calls().stream()
                .filter(events -> callOf(events).kind() == Call.Kind.QUARRY)
                .map(events -> only(events, STARTED, ALIVE, MADE))
                .map(signs -> signs.stream()
                        .limit(signs.stream().takeWhile(it -> it.type() != MADE).count() + 1)
                        .toList());
    }

    private Stream<Wait> gaps(List<Event> steps) {
        return IntStream.range(1, steps.size()).mapToObj(i -> {
            Event step = steps.get(i);
            return new Wait(
                    step.call(),
                    step.at(),
                    timeline.longestUnexcused(steps.get(i - 1).at(), step.at()));
        });
    }

    private static List<Event> only(List<Event> events, Event.Type... types) {
        List<Event.Type> wanted = List.of(types);
        return events.stream().filter(event -> wanted.contains(event.type())).toList();
    }

    private static Call callOf(List<Event> events) {
        return Call.parse(events.getFirst().call());
    }
}
