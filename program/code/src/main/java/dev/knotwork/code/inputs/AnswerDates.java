package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Stamped;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** When the first answers were made that a top-level call's answer came of. It goes to the client after the {@link Footnote}. */
public record AnswerDates(long oldest, long newest) {
    public static final AnswerDates NONE = new AnswerDates(Long.MAX_VALUE, 0);

    private static final String ENTRY = "answers ";
    private static final Pattern LAST_ENTRY = Pattern.compile("(?:\\A|\0)" + ENTRY + "(\\d+) (\\d+)\0\\z");

    /** @param answer an outcome, with or without its footnote */
    public static byte[] addTo(byte[] answer, Origins origins) {
        if (origins.isEmpty() || Outcomes.isFailure(answer)) {
            return answer;
        }
        boolean isNoted = Stamped.hasAssumptions(answer);
        String text = (isNoted ? new String(Stamped.assumptionsOf(answer), UTF_8) : "") + ENTRY + origins.oldestAnswer()
                + " " + origins.newestAnswer() + "\0";
        return Stamped.withAssumptions(isNoted ? Stamped.withoutAssumptions(answer) : answer, text.getBytes(UTF_8));
    }

    public static AnswerDates in(byte[] answer) {
        if (!Stamped.hasAssumptions(answer)) {
            return NONE;
        }
        Matcher entry = LAST_ENTRY.matcher(new String(Stamped.assumptionsOf(answer), UTF_8));
        return entry.find() ? new AnswerDates(Long.parseLong(entry.group(1)), Long.parseLong(entry.group(2))) : NONE;
    }

    public AnswerDates and(AnswerDates other) {
        return new AnswerDates(Math.min(oldest, other.oldest), Math.max(newest, other.newest));
    }

    /** Whether any cut could lie between them. */
    public boolean differ() {
        return oldest < newest;
    }

    /** Whether one of them may have taken the place of another, given the time before which first answers have been freed. */
    public boolean span(long freedBefore) {
        return oldest < freedBefore && freedBefore <= newest;
    }
}
