package dev.knotwork.coordinator.control;

import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Stamped;
import dev.knotwork.values.show.Preview;
import java.util.Optional;

/** The text of an exception that no client is there to take. */
final class LeftException {
    private static final int MOST_CHARS = 3000;

    private LeftException() {}

    /** It is empty unless the call threw. A worker's bytes must not stop the leader, whatever they are. */
    static Optional<String> in(byte[] outcome) {
        boolean threw = false;
        try {
            byte[] bare = Stamped.hasAssumptions(outcome) ? Stamped.withoutAssumptions(outcome) : outcome;
            threw = Outcomes.isThrown(bare) && !OutOfTurn.is(outcome);
            return threw ? Optional.of(Preview.clip(Outcomes.describe(bare), MOST_CHARS)) : Optional.empty();
        } catch (RuntimeException _) {
            return threw ? Optional.of("an exception that cannot be read") : Optional.empty();
        }
    }
}
