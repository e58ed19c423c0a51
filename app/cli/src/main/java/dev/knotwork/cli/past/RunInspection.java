package dev.knotwork.cli.past;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Units;
import dev.knotwork.code.load.Edition;
import dev.knotwork.driver.PastCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.UserText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What {@code inspect --run} shows: a run's top-level calls, or one call at any depth with its children. */
public final class RunInspection {
    public enum Form {
        SHORT,
        FULL,
        JSON
    }

    private final Archive archive;
    private final RecordedRun run;
    private final Choice choice;
    private final int limit;
    private final Form form;
    private final List<String> notes = new ArrayList<>();
    private @Nullable PastCall parent;

    /** It has one more than the limit if there are more. */
    private List<PastCall> calls = List.of();

    private RunInspection(Archive archive, RecordedRun run, Choice choice, int limit, Form form) {
        this.archive = archive;
        this.run = run;
        this.choice = choice;
        this.limit = limit;
        this.form = form;
    }

    /** Returns the exit status. */
    public static int show(ClusterOptions cluster, String id, Choice choice, int limit, Form form) {
        try (Archive archive = new Archive(cluster, "inspect --run " + id)) {
            RunInspection inspection = new RunInspection(archive, archive.run(id), choice, limit, form);
            inspection.look();
            if (form == Form.JSON) {
                archive.out.println(Replies.json(inspection.asJson()));
            } else {
                inspection.print();
            }
            return archive.succeed();
        }
    }

    private void look() {
        long most = Math.max(2, limit + 1L);
        if (choice.path.isEmpty()) {
            calls = choice.find(run, most, notes);
            notes.addAll(run.gaps());
        } else {
            open(choice.follow(run), choice.isSearch() ? Long.MAX_VALUE : most);
            calls = calls.stream().filter(choice.matcher()).limit(most).toList();
        }
        if (choice.isSearch() && calls.isEmpty()) {
            throw new KnotworkException("No "
                    + (parent == null ? "top-level call of run " + run.id : "child of that call")
                    + " has all of that. Give whole names, and numbers with no separators. " + String.join(" ", notes));
        } else if (choice.isSearch() && calls.size() == 1) {
            open(calls.getFirst(), most);
        }
    }

    private void open(PastCall call, long most) {
        parent = call;
        calls = childrenOf(call, most, notes);
    }

    /** Runs a call's body here, and adds a note if what it shows may not be what the run did. */
    static List<PastCall> childrenOf(PastCall call, long most, List<String> notes) {
        String label = call.function().label();
        Optional<String> objection = call.objectionToRunning();
        if (objection.isPresent()) {
            notes.add(label + " " + objection.get() + ", so its body is not run again.");
            return List.of();
        }
        PastCall.Body body = call.run(most);
        Object then = call.result();
        boolean bothThrew = then instanceof PastCall.Thrown && body.result() instanceof PastCall.Thrown;
        if (body.children().size() < most && !bothThrew) {
            Changes changes = Changes.between("its result", then, body.result());
            // The object that the body has just made may have filled caches, which do not count.
            Key digest = changes.isEmpty() ? null : call.digestOf(then);
            if (!changes.isEmpty() && (digest == null || !digest.equals(call.digestOf(body.result())))) {
                notes.add(label + " ends otherwise here, so these may not be the calls that it made in the run. "
                        + changes.largest());
            }
        }
        return body.children();
    }

    private Optional<Edition> edition() {
        return Optional.ofNullable(parent).or(() -> calls.stream().findFirst()).map(PastCall::edition);
    }

    private void print() {
        say("Run " + run.id + " of " + run.record.user() + ", " + run.record.name() + ", has "
                + Units.count(run.record.calls()) + " top-level calls.");
        edition().filter(_ -> form == Form.FULL).ifPresent(edition -> {
            say("Its program is " + String.join(", ", edition.libraries()) + ".");
            say("Its settings are " + edition.settings() + ".");
        });
        if (parent != null) {
            say(describe(parent));
        }
        calls.stream().limit(limit).forEach(call -> say("  " + describe(call)));
        if (calls.size() > limit) {
            say("  There are more. Raise --limit, or find one by --with or --value.");
        }
        notes.forEach(this::say);
        say(archive.sayWhatWasComputed());
    }

    private void say(String line) {
        archive.out.println(UserText.printable(line));
    }

    private String describe(PastCall call) {
        Object whole = call.result();
        Object result = choice.partOf(whole);
        String head = form == Form.FULL
                ? call.function().label() + " with " + String.join(", ", call.argumentsAsJson())
                : CallText.inShort(call, !call.equals(parent));
        String tail = result instanceof PastCall.Thrown thrown
                ? (thrown.isGone() ? "  " : " threw ") + thrown.text()
                : " = " + (form == Form.FULL ? asJson(call, result, whole) : call.preview(result));
        return CallText.pathOf(call) + "  " + head + tail;
    }

    @SuppressWarnings("ReferenceEquality")
    private static String asJson(PastCall call, @Nullable Object result, @Nullable Object whole) {
        return call.asJson(result, result == whole);
    }

    private Map<String, @Nullable Object> asJson() {
        Map<String, @Nullable Object> all = new LinkedHashMap<>();
        all.put("run", run.id);
        all.put("name", run.record.name());
        all.put("user", run.record.user());
        all.put("topLevelCalls", run.record.calls());
        all.put("program", edition().map(Edition::libraries).orElse(List.of()));
        all.put(
                "settings",
                edition().<Map<String, String>>map(Edition::settings).orElse(Map.of()));
        all.put("call", parent == null ? null : asJson(parent));
        all.put("calls", calls.stream().limit(limit).map(this::asJson).toList());
        all.put("more", calls.size() > limit);
        all.put("notes", notes);
        all.put("computedAgain", archive.computedAgain());
        return all;
    }

    /** Where standard JSON leaves a number's kind or a shape open, a member beside it has the text that says. */
    @SuppressWarnings("ReferenceEquality")
    private Map<String, Object> asJson(PastCall call) {
        Map<String, Object> all = new LinkedHashMap<>();
        all.put("path", call.path());
        all.put("function", call.function().label());
        all.put("names", call.argumentNames());
        List<String> arguments = call.argumentsAsJson();
        all.put("arguments", arguments.stream().map(RunInspection::embedded).toList());
        List<String> exactArguments = call.argumentsAsExactJson();
        if (!exactArguments.equals(arguments)) {
            all.put("exactArguments", exactArguments);
        }
        Object whole = call.result();
        if (whole instanceof PastCall.Thrown thrown) {
            all.put("error", thrown.text());
        } else {
            Object part = choice.partOf(whole);
            String result = asJson(call, part, whole);
            all.put("result", embedded(result));
            String exactResult = call.asExactJson(part, part == whole);
            if (!exactResult.equals(result)) {
                all.put("exactResult", exactResult);
            }
        }
        return all;
    }

    /** The reason why a value has no JSON becomes a string. */
    private static Object embedded(String json) {
        return json.startsWith("<") ? json : new RawValue(json);
    }
}
