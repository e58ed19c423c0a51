package dev.knotwork.cli.past;

import dev.knotwork.cli.past.Changes.Change;
import dev.knotwork.driver.PastCall;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one call's result has moved between two runs.
 *
 * @param before null if only the later run made it, and so for {@code after}
 */
record Movement(@Nullable PastCall before, @Nullable PastCall after, PastCall either, List<Change> changes) {
    static Movement of(Pairing.Pair pair, Choice choice) {
        PastCall before = pair.before();
        PastCall after = pair.after();
        List<Change> changes = before == null || after == null || Arrays.equals(before.outcome(), after.outcome())
                ? List.of()
                : Changes.between("result", choice.resultOf(before), choice.resultOf(after));
        return new Movement(before, after, pair.either(), changes);
    }

    boolean isInBoth() {
        return before != null && after != null;
    }

    boolean differs() {
        return !isInBoth() || !changes.isEmpty();
    }

    double size() {
        return isInBoth() ? Changes.size(changes) : Double.POSITIVE_INFINITY;
    }

    List<Change> inArguments() {
        return before == null || after == null ? List.of() : Changes.inArguments(before, after);
    }

    boolean hasSameArguments() {
        return before != null && after != null && Arrays.equals(before.encodedArguments(), after.encodedArguments());
    }
}
