package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.FORGOT;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static java.util.stream.Collectors.toSet;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Functions;
import dev.knotwork.faults.workload.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** P1 to P3, which no fault excuses. Clocks decide only whether a second value counts against P2 or P3. */
final class Safety {
    private final History history;
    private final Timeline timeline;

    private final List<Forgetting> forgettings;

    private record Forgetting(long cut, long began) {}

    Safety(History history) {
        this.history = history;
        this.timeline = new Timeline(history);
        this.forgettings = history.of(FORGOT).stream()
                .map(event -> event.text().split(" "))
                .map(times -> new Forgetting(
                        Instant.parse(times[0]).toEpochMilli(),
                        Instant.parse(times[1]).toEpochMilli()))
                .toList();
    }

    /** P1: a pure call gives what plain Java gives, and any other gives all of what one execution of it made. */
    Verdict rightValues() {
        World world = World.parse(history.beginning().text());
        List<String> violations = new ArrayList<>();
        long values = 0;
        long byParents = 0;
        for (List<Event> call : history.calls()) {
            List<Event> receipts = receipts(call);
            Set<String> right = Functions.expected(
                            world, Call.parse(call.getFirst().call()))
                    .map(Set::of)
                    .orElseGet(() -> made(call));
            if (!Call.parse(call.getFirst().call()).neverHasValue()
                    && call.stream().anyMatch(event -> event.type() == ERRED)
                    && call.stream().noneMatch(event -> event.type() == REREAD)) {
                violations.add(call.getFirst().call() + " failed of circumstance, and gave no value when read again");
            }
            for (Event receipt : receipts) {
                values++;
                byParents += receipt.type() == RECEIVED && receipt.request().isEmpty() ? 1 : 0;
                if (!right.contains(receipt.text())) {
                    violations.add(receipt.call() + " gave " + describe(receipt) + ", which is not among " + right);
                }
            }
        }
        String evidence = "%,d values received, %,d of them by parents; %,d explicit errors, and %,d planned"
                .formatted(
                        values,
                        byParents,
                        history.of(FAILED).size(),
                        history.of(ERRED).size());
        return new Verdict("P1", values > 0, evidence, violations);
    }

    /** P2: whoever asks after a value has been received gets that value, to the very end. */
    Verdict savedForGood() {
        List<String> violations = new ArrayList<>();
        history.of(FAILED).stream()
                .filter(event -> event.request().isEmpty())
                .forEach(
                        event -> violations.add("a re-read failed " + timeline.when(event.at()) + ": " + event.text()));
        long results = 0;
        long later = 0;
        for (List<Event> call : history.calls()) {
            List<Event> receipts = untilForgotten(call);
            if (receipts.isEmpty()) {
                continue;
            }
            results++;
            Event first = receipts.getFirst();
            List<Event> after =
                    receipts.stream().filter(it -> it.since() > first.at()).toList();
            later += after.size();
            addFirstChange(first, after, violations);
            if (call.stream().noneMatch(event -> event.type() == REREAD)) {
                violations.add(first.call() + " gave " + describe(first) + ", and was not read again at the end");
            }
        }
        String evidence = "%,d results, asked for again %,d times, %,d of them in final re-reads"
                .formatted(results, later, history.of(REREAD).size());
        return new Verdict("P2", later > 0, evidence, violations);
    }

    /** P3: whoever asked before the first value arrived gets that value too, however often the body ran. */
    Verdict oneResult() {
        List<String> violations = new ArrayList<>();
        long shared = 0;
        long rerun = 0;
        for (List<Event> call : history.calls()) {
            rerun += call.stream().filter(event -> event.type() == STARTED).count() > 1 ? 1 : 0;
            List<Event> receipts = untilForgotten(call);
            if (!receipts.isEmpty()) {
                Event first = receipts.getFirst();
                List<Event> together =
                        receipts.stream().filter(it -> it.since() <= first.at()).toList();
                shared += together.size() > 1 ? 1 : 0;
                addFirstChange(first, together, violations);
            }
        }
        String evidence = "%,d calls had concurrent callers; %,d calls ran more than once".formatted(shared, rerun);
        return new Verdict("P3", shared > 0, evidence, violations);
    }

    /** The receipts that must agree. A result is saved after it is made, so one made since a cut must stay. */
    private List<Event> untilForgotten(List<Event> call) {
        long end = forgettings.stream()
                .filter(it -> call.stream().anyMatch(event -> event.type() == MADE && event.at() <= it.cut()))
                .mapToLong(Forgetting::began)
                .min()
                .orElse(Long.MAX_VALUE);
        return receipts(call).stream().filter(receipt -> receipt.at() < end).toList();
    }

    private void addFirstChange(Event first, List<Event> others, List<String> violations) {
        others.stream()
                .filter(other -> !other.text().equals(first.text()))
                .findFirst()
                .ifPresent(other ->
                        violations.add(first.call() + " gave " + describe(first) + ", and " + describe(other)));
    }

    private String describe(Event receipt) {
        String who =
                receipt.type() == REREAD ? "the re-read" : receipt.request().isEmpty() ? "a parent" : "a client";
        return "'" + receipt.text() + "' to " + who + " " + timeline.when(receipt.at());
    }

    private static List<Event> receipts(List<Event> call) {
        return call.stream().filter(Event::isReceipt).toList();
    }

    private static Set<String> made(List<Event> call) {
        return call.stream().filter(it -> it.type() == MADE).map(Event::text).collect(toSet());
    }
}
