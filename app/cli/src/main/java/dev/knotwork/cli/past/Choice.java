package dev.knotwork.cli.past;

import dev.knotwork.KnotworkException;
import dev.knotwork.driver.PastCall;
import dev.knotwork.protocol.RecordedCall;
import dev.knotwork.values.content.Envelope;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code inspect} and {@code diff} are told which of a run's calls to look at. */
public final class Choice {
    private static final int MOST_LEAVES = 20_000;

    @Option(
            names = "--child",
            split = ",",
            paramLabel = "N",
            description = "Looks at child N instead, or at a run's top-level call N. 3,0 is the first child of that.")
    public List<Long> path = new ArrayList<>();

    @Option(
            names = "--with",
            paramLabel = "TEXT",
            description =
                    "Finds a run's calls that have this name, date or number in their arguments. Repeat it for more.")
    List<String> terms = new ArrayList<>();

    @Option(
            names = "--value",
            paramLabel = "TEXT",
            description = "Finds a run's calls that have this in their results. A number may be rounded.")
    @Nullable
    String value;

    @Option(
            names = "--part",
            split = ",",
            paramLabel = "NAME",
            description = "Takes only this field, key or index of each result that has it. pnl,42 is item 42 of pnl.")
    List<String> part = new ArrayList<>();

    /** Whether it has anything that only a run's calls can be given. */
    public boolean needsRun() {
        return isSearch() || !part.isEmpty();
    }

    boolean isSearch() {
        return !terms.isEmpty() || value != null;
    }

    /** A call's result, or the chosen part if it has that. */
    @Nullable
    Object resultOf(PastCall call) {
        return partOf(call.result());
    }

    @Nullable
    Object partOf(@Nullable Object result) {
        List<@Nullable Object> found = Parts.at(result, part);
        return found.isEmpty() ? result : found.getFirst();
    }

    /** The call that the path leads to. */
    PastCall follow(RecordedRun run, Archive archive) {
        PastCall call = archive.open(run.call(path.getFirst()));
        for (long number : path.subList(1, path.size())) {
            List<PastCall> made = call.objectionToRunning().isPresent()
                    ? List.of()
                    : call.run(Math.max(number, number + 1)).children();
            if (number >= made.size()) {
                throw new KnotworkException("Call " + CallText.pathOf(call) + " shows " + made.size()
                        + " calls, so it has no child " + number + ". They are numbered from 0.");
            }
            call = made.get((int) number);
        }
        return call;
    }

    /**
     * So many of the top-level calls that it picks. Decoding costs most, so it first passes over those whose bytes lack a word
     * that is sought. Only if that finds none does it decode all, since not every value is stored as its text.
     */
    List<PastCall> find(RecordedRun run, Archive archive, long most) {
        List<String> words = terms.stream()
                .filter(term -> term.matches("[A-Za-z_][\\x20-\\x7e]*"))
                .toList();
        List<PastCall> found = find(run, archive, most, call -> mayHave(call, words));
        return found.isEmpty() && !words.isEmpty() ? find(run, archive, most, call -> !mayHave(call, words)) : found;
    }

    private static boolean mayHave(RecordedCall call, List<String> words) {
        if (words.isEmpty() || !Envelope.names(call.arguments()).isEmpty()) {
            return true;
        }
        String bytes = new String(call.arguments(), StandardCharsets.ISO_8859_1);
        return words.stream().allMatch(bytes::contains);
    }

    private List<PastCall> find(RecordedRun run, Archive archive, long most, Predicate<RecordedCall> mayMatch) {
        Predicate<PastCall> matches = matcher();
        List<PastCall> found = new ArrayList<>();
        for (RecordedCall recorded : run) {
            PastCall call = mayMatch.test(recorded) ? archive.open(recorded) : null;
            if (call != null && matches.test(call) && found.add(call) && found.size() >= most) {
                break;
            }
        }
        return found;
    }

    Predicate<PastCall> matcher() {
        Term result = value == null ? null : Term.of(value);
        List<Term> inArguments = terms.stream().map(Term::of).toList();
        return call -> {
            if (result != null && !result.isIn(Parts.leaves(resultOf(call), Integer.MAX_VALUE >> 8))) {
                return false;
            }
            List<@Nullable Object> leaves = new ArrayList<>();
            if (!inArguments.isEmpty()) {
                call.arguments().forEach(argument -> leaves.addAll(Parts.leaves(argument, MOST_LEAVES)));
            }
            return inArguments.stream().allMatch(term -> term.isIn(leaves));
        };
    }

    /** @param slack half of the last digit that was typed, if it is a number */
    private record Term(String text, double number, double slack) {
        static Term of(String text) {
            try {
                BigDecimal number = new BigDecimal(text);
                return new Term(text, number.doubleValue(), number.ulp().doubleValue() / 2);
            } catch (NumberFormatException _) {
                return new Term(text, Double.NaN, 0);
            }
        }

        boolean isIn(List<@Nullable Object> leaves) {
            for (Object leaf : leaves) {
                if (is(leaf)) {
                    return true;
                }
            }
            return false;
        }

        private boolean is(@Nullable Object leaf) {
            if (leaf instanceof PastCall.Thrown thrown) {
                return thrown.text().contains(text);
            }
            boolean isRounded = leaf instanceof Double || leaf instanceof Float || leaf instanceof BigDecimal;
            return (isRounded && leaf instanceof Number amount && Double.isFinite(amount.doubleValue()))
                    ? Math.abs(amount.doubleValue() - number) <= slack
                    : text.equals(Parts.text(leaf));
        }
    }
}
