package dev.knotwork.cli.past;

import dev.knotwork.driver.PastCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How one call's result has moved between two runs.
 *
 * @param before null if only the later run made it, and so for {@code after}
 */
record Movement(@Nullable PastCall before, @Nullable PastCall after, PastCall either, Changes changes) {
    static Movement of(Pairing.Pair pair, Choice choice) {
        PastCall before = pair.before();
        PastCall after = pair.after();
        Changes changes = before == null || after == null ? Changes.none() : inResults(before, after, choice);
        return new Movement(before, after, pair.either(), changes);
    }

    /** It is empty only if the bytes agree, since a walk by names does not see all that a value holds. */
    private static Changes inResults(PastCall before, PastCall after, Choice choice) {
        if (Arrays.equals(before.outcome(), after.outcome())
                && (!Outcomes.needsArguments(after.outcome())
                        || Arrays.equals(before.encodedArguments(), after.encodedArguments()))) {
            return Changes.none();
        }
        Object old = choice.resultOf(before);
        Object now = choice.resultOf(after);
        Changes changes = Changes.between("result", old, now);
        if (!changes.isEmpty()) {
            return changes;
        }
        // Other outcomes hold more than the value, or name parts of the arguments.
        boolean areValues = choice.part.isEmpty()
                && Outcomes.standsAlone(before.outcome())
                && Outcomes.standsAlone(after.outcome());
        Key digest = areValues ? null : before.digestOf(old);
        return digest != null && digest.equals(after.digestOf(now))
                ? changes
                : Changes.unplaced("result", before.preview(old), after.preview(now));
    }

    boolean isInBoth() {
        return before != null && after != null;
    }

    boolean differs() {
        return !isInBoth() || !changes.isEmpty();
    }

    double size() {
        return isInBoth() ? changes.size() : Double.POSITIVE_INFINITY;
    }

    Changes inArguments() {
        return before == null || after == null ? Changes.none() : Changes.inArguments(before, after);
    }

    boolean hasSameArguments() {
        return before != null && after != null && Arrays.equals(before.encodedArguments(), after.encodedArguments());
    }
}
