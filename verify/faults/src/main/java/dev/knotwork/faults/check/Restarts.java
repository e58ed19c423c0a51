package dev.knotwork.faults.check;

import static dev.knotwork.faults.check.Timeline.seconds;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.faults.record.Event;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** P4, call by call: the time from the loss of the worker that was running a call to that call's next start. */
public final class Restarts {
    /** A worker was killed or frozen at a time, and stayed so until the cluster was healed. */
    public record Loss(String fault, long pid, long at, long healedAt) {}

    private Restarts() {}

    /** @param calls each call's events in order. The text of each lists the ids of its process and that one's parent. */
    public static Verdict verdict(Collection<List<Event>> calls, List<Loss> losses) {
        List<String> violations = new ArrayList<>();
        List<String> evidence = new ArrayList<>();
        for (Loss loss : losses) {
            long[] waits = calls.stream()
                    .flatMap(call -> waitAfter(loss, call).stream())
                    .mapToLong(it -> it)
                    .sorted()
                    .toArray();
            long longest = waits.length == 0 ? 0 : waits[waits.length - 1];
            String line = "%s: %d calls, the last after %s".formatted(loss.fault(), waits.length, seconds(longest));
            evidence.add(line);
            if (longest > Liveness.REASSIGN_MILLIS) {
                violations.add(line);
            }
        }
        boolean tested = losses.stream()
                .anyMatch(loss ->
                        calls.stream().anyMatch(call -> waitAfter(loss, call).isPresent()));
        return new Verdict("P4", tested, String.join("; ", evidence), violations);
    }

    /** Empty unless the call was running there then. A call that did not start again waited until the heal at least. */
    private static Optional<Long> waitAfter(Loss loss, List<Event> call) {
        List<Event> before =
                call.stream().filter(event -> event.at() <= loss.at()).toList();
        boolean running = !before.isEmpty() && before.getLast().type() == STARTED && isIn(loss, before.getLast());
        // The signal takes a moment to arrive, in which the call may end.
        if (!running
                || call.stream().anyMatch(it -> it.type() == MADE && isIn(loss, it) && it.at() < loss.healedAt())) {
            return Optional.empty();
        }
        long next = call.stream()
                .filter(event -> event.type() == STARTED && event.at() > loss.at())
                .mapToLong(Event::at)
                .min()
                .orElse(loss.healedAt());
        return Optional.of(next - loss.at());
    }

    private static boolean isIn(Loss loss, Event event) {
        return List.of(event.text().split(" ", -1)).contains(Long.toString(loss.pid()));
    }
}
