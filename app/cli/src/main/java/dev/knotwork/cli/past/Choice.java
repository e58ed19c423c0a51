package dev.knotwork.cli.past;

import dev.knotwork.KnotworkException;
import dev.knotwork.driver.PastCall;
import dev.knotwork.protocol.RecordedCall;
import dev.knotwork.values.content.Envelope;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code inspect} and {@code diff} are told which of a run's calls to look at. */
public final class Choice {
    private static final int MOST_DECODED = 20_000;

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
    PastCall follow(RecordedRun run) {
        PastCall call = run.open(run.call(path.getFirst()));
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
     * So many of the top-level calls that it picks. Decoding costs most, so in a long run it first passes over those whose
     * bytes lack a word that is sought. Not every value is stored as its text, so it then adds a note, or decodes the rest
     * if it has found none.
     */
    List<PastCall> find(RecordedRun run, long most, List<String> notes) {
        List<String> words = terms.stream()
                .filter(term -> run.record.calls() > MOST_DECODED && term.matches("[A-Za-z_][\\x20-\\x7e]*"))
                .toList();
        List<PastCall> found = findAmong(run, most, call -> mayHave(call, words));
        if (words.isEmpty()) {
            return found;
        } else if (found.isEmpty()) {
            return findAmong(run, most, call -> !mayHave(call, words));
        }
        notes.add("Run " + run.id + " is long, so only calls that store " + String.join(" and ", words)
                + " as plain text were searched.");
        return found;
    }

    private static boolean mayHave(RecordedCall call, List<String> words) {
        if (words.isEmpty() || !Envelope.names(call.arguments()).isEmpty()) {
            return true;
        }
        String bytes = new String(call.arguments(), StandardCharsets.ISO_8859_1);
        return words.stream().allMatch(bytes::contains);
    }

    private List<PastCall> findAmong(RecordedRun run, long most, Predicate<RecordedCall> mayMatch) {
        Predicate<PastCall> matches = matcher();
        List<PastCall> found = new ArrayList<>();
        for (RecordedCall recorded : run) {
            PastCall call = mayMatch.test(recorded) ? run.open(recorded) : null;
            if (call != null && matches.test(call) && found.add(call) && found.size() >= most) {
                break;
            }
        }
        return found;
    }

    Predicate<PastCall> matcher() {
        Term result = value == null ? null : Term.of(value, true);
        List<Term> inArguments =
                terms.stream().map(term -> Term.of(term, false)).toList();
        return call -> {
            if (result != null && !Parts.hasLeaf(resultOf(call), true, result::is)) {
                return false;
            }
            List<@Nullable Object> arguments = inArguments.isEmpty() ? List.of() : call.arguments();
            return inArguments.stream().allMatch(term -> Parts.hasLeaf(arguments, false, term::is));
        };
    }

    /** @param slack half of the last digit that was typed, if it is a number that may be rounded */
    private record Term(String text, @Nullable BigDecimal number, double slack) {
        static Term of(String text, boolean mayBeRounded) {
            try {
                BigDecimal number = new BigDecimal(text);
                return new Term(text, number, mayBeRounded ? number.ulp().doubleValue() / 2 : 0);
            } catch (NumberFormatException _) {
                return new Term(text, null, 0);
            }
        }

        boolean is(@Nullable Object leaf) {
            if (leaf instanceof PastCall.Thrown thrown) {
                return thrown.text().contains(text);
            } else if (number == null) {
                return text.equals(Parts.text(leaf));
            }
            return switch (leaf) {
                case Double amount -> Math.abs(amount - number.doubleValue()) <= slack;
                case Float amount -> amount == number.floatValue() || Math.abs(amount - number.doubleValue()) <= slack;
                case BigDecimal amount ->
                    amount.subtract(number, MathContext.DECIMAL64).abs().doubleValue() <= slack;
                case null, default -> text.equals(Parts.text(leaf));
            };
        }
    }
}
