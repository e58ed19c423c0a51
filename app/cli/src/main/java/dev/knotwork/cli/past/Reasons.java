package dev.knotwork.cli.past;

import dev.knotwork.cli.past.Changes.Change;
import dev.knotwork.cli.text.Units;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.load.Edition;
import dev.knotwork.driver.PastCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Says in what a call of one run differs from its like in another, and so why it could not take that one's saved result. */
final class Reasons {
    private static final int SHOWN = 5;

    private final Map<List<Routine>, List<String>> edits = new HashMap<>();

    /** It is empty if they are the same call. */
    List<String> of(Movement call) {
        List<String> reasons = new ArrayList<>(inArguments(call));
        PastCall before = call.before();
        PastCall after = call.after();
        if (before != null && after != null) {
            reasons.addAll(edits.computeIfAbsent(
                    List.of(before.function(), after.function()),
                    _ -> after.edition().editsSince(before.edition(), after.function())));
        }
        return reasons;
    }

    static List<String> inArguments(Movement call) {
        List<Change> changes = call.inArguments();
        return changes.isEmpty() && !call.hasSameArguments()
                ? List.of(
                        "Its arguments are equal, but differ in their order, their capacity or which objects they share.")
                : some(changes);
    }

    /** The first few. */
    static List<String> some(List<Change> changes) {
        List<String> lines = new ArrayList<>(
                changes.stream().limit(SHOWN).map(Change::toString).toList());
        if (changes.size() > SHOWN) {
            lines.add("and " + (changes.size() == Changes.MOST ? "at least " : "") + Units.count(changes.size() - SHOWN)
                    + " more");
        }
        return lines;
    }

    /** These count only for the calls that read them. */
    static List<String> inSettings(Edition before, Edition after) {
        return after.settingsChangedSince(before).stream()
                .map(name -> "The " + name + " changed: " + before.settings().getOrDefault(name, "unset") + " -> "
                        + after.settings().getOrDefault(name, "unset"))
                .toList();
    }
}
