package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import java.util.Arrays;

/**
 * Ends a call that is ahead of its turn, just before something that it may do only in its turn. Like any failure it is
 * not saved, and it passes up to the first caller that is in its turn. That one makes the call again when it reaches it.
 */
public final class OutOfTurn extends KnotworkException {
    private static final long serialVersionUID = 1;

    private static final String MESSAGE = "A call was begun before its turn, and is to be made again.";
    private static final byte[] OUTCOME = Outcomes.failure(MESSAGE);

    public OutOfTurn() {
        super(MESSAGE);
    }

    public static byte[] outcome() {
        return OUTCOME.clone();
    }

    public static boolean is(byte[] outcome) {
        return Arrays.equals(outcome, OUTCOME);
    }
}
