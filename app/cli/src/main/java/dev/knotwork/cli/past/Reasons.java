package dev.knotwork.cli.past;

import dev.knotwork.cli.past.Changes.Change;
import dev.knotwork.cli.text.Units;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.load.Edition;
import dev.knotwork.code.load.Edition.Edits;
import dev.knotwork.driver.PastCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Says in what a call of one run differs from its like in another, and so why it could not take that one's saved result. */
final class Reasons {
    private static final int SHOWN = 5;

    private final Map<List<Routine>, Edits> edits = new HashMap<>();

    /** Why the later call has another key. It is empty if nothing is known to give it one. */
    List<String> of(Movement call) {
        return Stream.concat(inArguments(call).stream(), editsOf(call).certain().stream())
                .toList();
    }

    /** Each edit that it may have met. */
    List<String> edits(Movement call) {
        return Stream.concat(editsOf(call).certain().stream(), possible(call).stream())
                .toList();
    }

    /** The edits that count only for some calls. */
    List<String> possible(Movement call) {
        return editsOf(call).possible().stream()
                .map(edit -> edit + " (That counts only if the call uses it.)")
                .toList();
    }

    /** An edit's sentence, without the way to it, which depends on the caller. */
    static String subjectOf(String edit) {
        return edit.startsWith("The code of ") ? edit.replaceFirst("(: .*|\\.)$", "") : edit;
    }

    private Edits editsOf(Movement call) {
        PastCall before = Objects.requireNonNull(call.before());
        PastCall after = Objects.requireNonNull(call.after());
        return edits.computeIfAbsent(
                List.of(before.function(), after.function()),
                _ -> after.edition().editsSince(before.edition(), after.function()));
    }

    static List<String> inArguments(Movement call) {
        Changes changes = call.inArguments();
        return changes.isEmpty() && !call.hasSameArguments()
                ? List.of(
                        "Its arguments read alike, but have other bytes. Look at their order, their capacity and which objects they share.")
                : some(changes);
    }

    /** The first few, and the largest. */
    static List<String> some(Changes changes) {
        List<Change> shown =
                new ArrayList<>(changes.listed().stream().limit(SHOWN).toList());
        if (!shown.isEmpty() && !shown.contains(changes.largest())) {
            shown.set(SHOWN - 1, changes.largest());
        }
        List<String> lines =
                new ArrayList<>(shown.stream().map(Change::toString).toList());
        if (changes.count() > SHOWN) {
            lines.add("and " + (changes.isCutShort() ? "at least " : "") + Units.count(changes.count() - SHOWN)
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
