package dev.knotwork.cli.past;

import static java.util.Objects.requireNonNull;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.past.Changes.Change;
import dev.knotwork.cli.past.Pairing.Pair;
import dev.knotwork.cli.text.Units;
import dev.knotwork.driver.PastCall;
import dev.knotwork.values.UserText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code diff --runs} shows: the way down from a number that has moved, to the arguments or the code that changed. */
public final class RunComparison {
    private static final int SHOWN = 5;
    private static final int MOST_TRIED = 20;
    private static final int MOST_LEVELS = 200;
    private static final String STEP = "    ";

    private final Archive archive;
    private final RecordedRun before;
    private final RecordedRun after;
    private final Choice choice;
    private final TopLevelPairs top;
    private final Reasons reasons = new Reasons();
    private final List<String> notes = new ArrayList<>();

    private RunComparison(Archive archive, RecordedRun before, RecordedRun after, Choice choice) {
        this.archive = archive;
        this.before = before;
        this.after = after;
        this.choice = choice;
        top = new TopLevelPairs(before, after);
    }

    /** Returns the exit status. */
    public static int show(ClusterOptions cluster, String before, String after, Choice choice) {
        try (Archive archive = new Archive(cluster, "diff --runs " + before + " " + after)) {
            new RunComparison(archive, archive.run(before), archive.run(after), choice).print();
            return archive.succeed();
        }
    }

    private void print() {
        for (RecordedRun run : List.of(before, after)) {
            say((run.equals(before) ? "From" : "To  ") + " run " + run.id + ", " + run.record.name() + ", with "
                    + Units.count(run.record.calls()) + " top-level calls");
        }
        Movement start = choice.path.isEmpty() ? chooseAtTop() : chooseByPath();
        if (start != null) {
            descend(start);
        }
        notes.addAll(before.gaps());
        notes.addAll(after.gaps());
        notes.stream().distinct().forEach(this::say);
        say(archive.sayWhatWasComputed());
    }

    private @Nullable Movement chooseAtTop() {
        List<Pair> pairs;
        if (choice.isSearch()) {
            pairs = search();
        } else if (top.areFew()) {
            pairs = top.all();
        } else {
            pairs = tally();
        }
        List<Movement> all = movements(pairs);
        if (all.size() == 1) {
            return all.getFirst();
        }
        report(all, "");
        // Later calls may only have been given what the first of them returned.
        Optional<String> first = all.stream()
                .filter(each -> each.differs() && each.isInBoth())
                .map(each -> Pairing.nameOf(each.either()))
                .findFirst();
        return largestFirst(all).stream()
                .filter(each -> each.isInBoth() && Pairing.nameOf(each.either()).equals(first.orElse("")))
                .findFirst()
                .orElse(null);
    }

    private List<Pair> tally() {
        TopLevelPairs.Tally tally = top.tally(SHOWN);
        say(Units.count(tally.differing()) + " of " + Units.count(tally.compared()) + " calls differ"
                + (choice.part.isEmpty() ? "" : " in their whole results")
                + ". To choose one, use --with, --value or --child.");
        if (tally.guessed() > 0) {
            say(Units.count(tally.guessed()) + " have no call with equal arguments in run " + before.id
                    + ". They were set against its other calls in order, which is a guess.");
        }
        if (tally.added() + tally.removed() > 0) {
            say(Units.count(tally.added() + tally.removed()) + " calls of run "
                    + (tally.added() > 0 ? after : before).id + " were left with no call to compare.");
        }
        if (tally.differing() > SHOWN) {
            say("Only the first " + SHOWN + " that differ are ranked below. Others may have moved more.");
        }
        return tally.first().stream().map(this::withPartner).toList();
    }

    private Pair withPartner(PastCall later) {
        return new Pair(top.partnerOf(later), later);
    }

    /** A value is looked for in the later run, and else in the earlier. */
    private List<Pair> search() {
        if (choice.value == null) {
            List<Pair> pairs = Pairing.of(found(before), found(after));
            if (!pairs.isEmpty()) {
                return pairs;
            }
        } else {
            List<PastCall> later = firstFound(after);
            if (!later.isEmpty()) {
                return later.stream().map(this::withPartner).toList();
            }
            TopLevelPairs reversed = new TopLevelPairs(/* before= */ after, /* after= */ before);
            List<PastCall> earlier = firstFound(before);
            if (!earlier.isEmpty()) {
                return earlier.stream()
                        .map(call -> new Pair(call, reversed.partnerOf(call)))
                        .toList();
            }
        }
        throw new KnotworkException("No top-level call of either run has all of that.");
    }

    private List<PastCall> firstFound(RecordedRun run) {
        List<PastCall> calls = choice.find(run, SHOWN + 1, notes);
        if (calls.size() > SHOWN) {
            say("Only the first " + SHOWN + " calls of run " + run.id
                    + " that have that are compared. Others may have moved more.");
        }
        return calls.stream().limit(SHOWN).toList();
    }

    private List<PastCall> found(RecordedRun run) {
        List<PastCall> calls = choice.find(run, 5L * TopLevelPairs.MOST_PAIRED + 1, notes);
        if (calls.size() > 5 * TopLevelPairs.MOST_PAIRED) {
            throw new KnotworkException("Over " + Units.count(calls.size() - 1) + " calls of run " + run.id
                    + " have that. Add another --with.");
        }
        return calls;
    }

    /** The numbers are the later run's. */
    private Movement chooseByPath() {
        Movement call = Movement.of(withPartner(after.open(after.call(choice.path.getFirst()))), choice);
        for (long number : choice.path.subList(1, choice.path.size())) {
            List<Movement> children = call.isInBoth() ? childrenOf(call) : List.of();
            if (number >= children.size() || children.get((int) number).after() == null) {
                throw new KnotworkException("Call " + CallText.pathOf(call.either()) + " has no child " + number
                        + " to compare. They are numbered from 0, as in run " + after.id + ".");
            }
            call = children.get((int) number);
        }
        if (!choice.isSearch() || !call.isInBoth()) {
            return call;
        }
        return childrenOf(call).stream()
                .filter(child -> choice.matcher().test(child.either()))
                .max(Comparator.comparingDouble(Movement::size))
                .orElseThrow(() -> new KnotworkException("No child of that call has all of that."));
    }

    private List<Movement> childrenOf(Movement call) {
        return movements(Pairing.of(
                RunInspection.childrenOf(requireNonNull(call.before()), Long.MAX_VALUE, notes),
                RunInspection.childrenOf(requireNonNull(call.after()), Long.MAX_VALUE, notes)));
    }

    private List<Movement> movements(List<Pair> pairs) {
        return pairs.stream().map(pair -> Movement.of(pair, choice)).toList();
    }

    private void descend(Movement start) {
        Movement call = start;
        List<String> editsAbove = new ArrayList<>();
        for (int level = 0; level < MOST_LEVELS; level++) {
            say("");
            say(nameOf(call, level > 0));
            if (!call.isInBoth()) {
                say(STEP + inOneLine(call));
                return;
            }
            if (!call.differs()) {
                say(STEP + "The result is the same: " + call.either().preview(choice.resultOf(call.either())));
                List<String> why = reasons.of(call);
                say(STEP
                        + (why.isEmpty() ? "It is the same call." : "It could not take the saved result, because of:"));
                why.forEach(reason -> say(STEP + STEP + reason));
                reasons.possible(call).forEach(edit -> say(STEP + STEP + edit));
                return;
            }
            Reasons.some(call.changes()).forEach(line -> say(STEP + line));
            Reasons.inArguments(call).forEach(line -> say(STEP + line));
            List<Movement> children = childrenOf(call);
            report(children, STEP);
            Movement next = toFollow(call, children);
            if (next == null) {
                conclude(call, editsAbove);
                return;
            }
            editsAbove.addAll(reasons.edits(call));
            call = next;
        }
        say("It goes deeper. Go on with --child " + CallText.pathOf(call.either()));
    }

    /**
     * The child that moved most, among those that were given nothing new or only what changed for their parent. Any other may
     * have moved only because of a sibling, or of its parent's own code.
     */
    private static @Nullable Movement toFollow(Movement parent, List<Movement> children) {
        List<Movement> moved =
                largestFirst(children).stream().filter(Movement::isInBoth).toList();
        Set<String> given =
                parent.inArguments().listed().stream().map(Change::values).collect(Collectors.toSet());
        for (int i = 0; i < moved.size(); i++) {
            Movement child = moved.get(i);
            if (child.hasSameArguments()
                    || (i < MOST_TRIED
                            && child.inArguments().listed().stream()
                                    .map(Change::values)
                                    .allMatch(given::contains))) {
                return child;
            }
        }
        boolean hasOwnCause = given.isEmpty() || children.stream().anyMatch(child -> !child.isInBoth());
        return moved.isEmpty() || hasOwnCause ? null : moved.getFirst();
    }

    private static List<Movement> largestFirst(List<Movement> calls) {
        return calls.stream()
                .filter(Movement::differs)
                .sorted(Comparator.comparingDouble(Movement::size).reversed())
                .toList();
    }

    private void report(List<Movement> calls, String indent) {
        if (calls.isEmpty()) {
            return;
        }
        List<Movement> moved = largestFirst(calls);
        // Calls that only one run made have no move to rank, and must not crowd out those that have.
        Map<Boolean, List<Movement>> byIsInBoth = moved.stream().collect(Collectors.partitioningBy(Movement::isInBoth));
        List<Movement> single = requireNonNull(byIsInBoth.get(false));
        List<Movement> paired = requireNonNull(byIsInBoth.get(true));
        say(indent + Units.count(moved.size()) + " of " + Units.count(calls.size()) + " calls differ"
                + (moved.isEmpty()
                        ? "."
                        : paired.size() > SHOWN && paired.getFirst().size() > 0 ? ", and these most:" : ":"));
        list(single, "that only one run made", indent);
        list(paired, "whose numbers moved no more", indent);
        reportMisses(calls, indent);
    }

    private void list(List<Movement> calls, String others, String indent) {
        calls.stream().limit(SHOWN).forEach(call -> {
            say(indent + "  " + nameOf(call, true));
            say(indent + "  " + STEP + inOneLine(call));
        });
        if (calls.size() > SHOWN) {
            say(indent + "  and " + Units.count(calls.size() - SHOWN) + " more " + others);
        }
    }

    /** For each function, how many calls ran again to no effect, and why the first did. */
    private void reportMisses(List<Movement> calls, String indent) {
        Map<String, List<Movement>> byFunction = calls.stream()
                .filter(call -> !call.differs() && call.either().function().isKnot())
                .filter(call -> !call.hasSameArguments() || !reasons.of(call).isEmpty())
                .collect(Collectors.groupingBy(
                        call -> call.either().function().label(), LinkedHashMap::new, Collectors.toList()));
        byFunction.forEach((function, missed) -> {
            say(indent + Units.count(missed.size()) + (missed.size() == 1 ? " call of " : " calls of ") + function
                    + " gave the same result, but could not take the saved one. For "
                    + CallText.pathOf(missed.getFirst().either()) + " that is because of:");
            reasons.of(missed.getFirst()).forEach(reason -> say(indent + STEP + reason));
        });
    }

    private void conclude(Movement call, List<String> editsAbove) {
        PastCall old = requireNonNull(call.before());
        PastCall now = requireNonNull(call.after());
        List<String> causes = new ArrayList<>(reasons.of(call));
        boolean isExplained = !causes.isEmpty();
        causes.addAll(reasons.possible(call));
        Reasons.inSettings(old.edition(), now.edition())
                .forEach(line -> causes.add(line + ", which counts if it reads that."));
        if (!isExplained) {
            String lead = causes.isEmpty() ? "Its arguments and code are the same. It" : "Failing that, it";
            causes.add(
                    now.function().acceptsFirstAnswer()
                            ? "It has another first answer, so the earlier one was freed, or was another caller's."
                            : old.result() instanceof PastCall.Thrown || now.result() instanceof PastCall.Thrown
                                    ? lead + " failed in one run by circumstance, which is never saved."
                                    : lead
                                            + " may depend on its machine, or not be pure: try `knotwork run --verify`.");
        }
        say("");
        say("The cause is in " + now.function().label() + ", at " + CallText.pathOf(now) + ":");
        causes.forEach(cause -> say(STEP + cause));
        Set<String> named = causes.stream().map(Reasons::subjectOf).collect(Collectors.toCollection(HashSet::new));
        List<String> others = new ArrayList<>();
        for (String edit : editsAbove) {
            if (named.add(Reasons.subjectOf(edit))) {
                others.add(edit);
            }
        }
        if (!others.isEmpty()) {
            say("That explains only this call. These edits may have moved the calls above it more:");
            others.forEach(edit -> say(STEP + edit));
        }
    }

    private static String nameOf(Movement call, boolean followsParent) {
        return CallText.pathOf(call.either()) + "  " + CallText.inShort(call.either(), followsParent)
                + (call.before() == null || call.after() == null || call.hasSameArguments()
                        ? ""
                        : "  (guessed to be the earlier " + CallText.pathOf(call.before()) + ")");
    }

    private String inOneLine(Movement call) {
        if (call.isInBoth()) {
            return call.changes().largest() + (call.changes().count() == 1 ? "" : ", and more");
        }
        return "Only run " + (call.before() == null ? after : before).id + " made it: "
                + call.either().preview(choice.resultOf(call.either()));
    }

    private void say(String line) {
        archive.out.println(UserText.printable(line));
    }
}
