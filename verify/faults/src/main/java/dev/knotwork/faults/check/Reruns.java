package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.CANCELLED;
import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.PAUSED;
import static dev.knotwork.faults.record.Event.Type.SLOWED;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** R1: in a cluster that has lost nothing, a brief pause of a worker or a hub runs no function twice. */
final class Reruns {
    private Reruns() {}

    /** There is no verdict on a record without pauses, or with any other fault. */
    static Optional<Verdict> verdict(History history) {
        if (history.of(PAUSED).isEmpty()
                || Stream.of(FAULT, OUTAGE, SLOWED)
                        .anyMatch(type -> !history.of(type).isEmpty())) {
            return Optional.empty();
        }
        Timeline timeline = new Timeline(history);
        Set<Call> cancelled = history.of(CANCELLED).stream()
                .map(event -> Call.parse(event.call()))
                .flatMap(call -> Stream.concat(Stream.of(call), call.children().stream()))
                .collect(toSet());
        List<String> violations = new ArrayList<>();
        long counted = 0;
        for (List<Event> events : history.calls()) {
            Call call = Call.parse(events.getFirst().call());
            List<Event> starts =
                    events.stream().filter(event -> event.type() == STARTED).toList();
            if (starts.isEmpty() || call.isMeantToFail() || cancelled.contains(call)) {
                continue;
            }
            counted++;
            if (starts.size() > 1) {
                violations.add(call.name() + " began "
                        + starts.stream().map(it -> timeline.when(it.at())).collect(joining(" and ")));
            }
        }
        String evidence = "%,d calls ran through %d pauses, %,d of them more than once"
                .formatted(counted, history.of(PAUSED).size(), violations.size());
        return Optional.of(new Verdict("R1", counted > 0, evidence, violations));
    }
}
