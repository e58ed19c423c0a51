package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.values.call.Received;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a result of one function that depends on the order of a hash table whose keys are enums.
 *
 * <p>That order is the same on every worker, but in plain Java it comes from identity hash codes, which nothing can
 * reproduce. Most functions that go through such a table do not depend on its order, so they cannot all be refused.
 * Instead the body is run again with the buckets visited backwards, and its callees are then already saved.
 */
final class OrderCheck {
    /** Once this many calls in a row have passed on a worker, only one in {@link #SAMPLE} is checked there. */
    private static final int TRUSTED_AFTER = 1000;

    private static final int SAMPLE = 32;

    private final Function function;

    /** A count that a race loses does no harm. */
    private long calls;

    /** A call that has returned. */
    @SuppressWarnings("ArrayRecordComponent") // They are only carried.
    record Ended(byte[] arguments, @Nullable Object result, byte[] outcome) {}

    OrderCheck(Function function) {
        this.function = function;
    }

    /** @param type the enum by which the call went through a table */
    void confirm(UserStrand strand, Class<?> type, Ended call) {
        if (calls++ >= TRUSTED_AFTER && calls % SAMPLE != 0) {
            return;
        }
        // A function that differs from itself in the same order uses random numbers, which is allowed.
        if (!repeats(strand, call, true) && repeats(strand, call, false)) {
            calls = 0;
            throw new KnotworkException("The result of " + function.label() + " depends on the order of a HashMap or"
                    + " HashSet whose keys are, or hold, " + type.getName() + ". In plain Java that order is"
                    + " arbitrary. Use an EnumMap, an EnumSet, a LinkedHashMap or a TreeMap.");
        }
    }

    private boolean repeats(UserStrand strand, Ended call, boolean backwards) {
        Received received = function.routine.signature().receive(call.arguments);
        BodyScope scope = new BodyScope(function, strand.frame);
        scope.backwards = backwards;
        strand.frame.hasStartedOver = true;
        Object again;
        Inputs.addReversing(1);
        try {
            again = Body.runToEnd(strand, function, received, scope);
        } catch (Throwable _) {
            return false;
        } finally {
            Inputs.addReversing(-1);
        }
        // Maps that were filled in another order are encoded differently, but are equal.
        return Objects.deepEquals(call.result, again) || Arrays.equals(call.outcome, received.encodeResult(again));
    }
}
