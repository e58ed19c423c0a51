package dev.knotwork.values.content;

import java.util.Arrays;

/**
 * What one step of a first answer tells another, and no caller sees: {@code header 0 [outcome]}. It is an exception's
 * outcome with no exception in it.
 *
 * <p>A key by the rules of release 0.1.0 is the same for a constant and for its copy. What that release saved there stands
 * for both. What is saved there now says that it is the copy's.
 */
public final class StepNote {
    private static final int BYTES = 2;

    private StepNote() {}

    /** Says that this key had no answer when a call looked, so that any answer is under the lasting key. */
    public static byte[] none() {
        return new byte[] {Envelope.header(Envelope.THROWN), 0};
    }

    public static boolean isNone(byte[] outcome) {
        return outcome.length == BYTES && is(outcome);
    }

    /** Says that this answer holds only for arguments that are just what its key shows. */
    public static byte[] forCopies(byte[] outcome) {
        byte[] noted = Arrays.copyOf(none(), BYTES + outcome.length);
        noted[0] |= (byte) (outcome[0] & Envelope.NAMES);
        System.arraycopy(outcome, 0, noted, BYTES, outcome.length);
        return HeldNames.holdNamesIn(noted);
    }

    public static boolean is(byte[] outcome) {
        return outcome.length >= BYTES
                && (outcome[0] & ~Envelope.NAMES) == Envelope.header(Envelope.THROWN)
                && outcome[1] == 0;
    }

    /** The answer itself, whether or not it is {@link #forCopies}. */
    public static byte[] answerIn(byte[] outcome) {
        return is(outcome) ? HeldNames.holdNamesIn(Arrays.copyOfRange(outcome, BYTES, outcome.length)) : outcome;
    }
}
