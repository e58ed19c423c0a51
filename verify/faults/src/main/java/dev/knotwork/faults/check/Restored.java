package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.BACKED_UP;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.FREED;
import static dev.knotwork.faults.record.Event.Type.REREAD;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** B1: a restored cluster gives every value that anyone had received before its backup began. */
final class Restored {
    private Restored() {}

    static Verdict verdict(History history, Event restore) {
        List<String> violations = new ArrayList<>();
        history.of(FAILED).stream()
                .filter(event -> event.at() >= restore.at())
                .forEach(event -> violations.add("a re-read failed after the restore: " + event.text()));
        long results = 0;
        for (List<Event> call : history.calls()) {
            Optional<Event> saved = call.stream()
                    .filter(event -> event.isReceipt() && event.at() < restore.since())
                    .findFirst();
            if (saved.isEmpty()) {
                continue;
            }
            results++;
            List<String> restored = call.stream()
                    .filter(event -> event.type() == REREAD && event.at() >= restore.at())
                    .map(Event::text)
                    .toList();
            if (!restored.equals(List.of(saved.get().text()))) {
                violations.add("%s gave '%s' before the backup, and %s after the restore"
                        .formatted(saved.get().call(), saved.get().text(), restored));
            }
        }
        int forgets = history.of(FREED).size();
        String evidence = "%,d results were older than the backup that was restored; backups: %d; forgets: %d"
                .formatted(results, history.of(BACKED_UP).size(), forgets);
        return new Verdict("B1", results > 0 && forgets > 0, evidence, violations);
    }
}
