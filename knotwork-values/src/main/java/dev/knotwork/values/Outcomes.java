package dev.knotwork.values;

import java.nio.charset.StandardCharsets;

/** What can be told about an encoded outcome, or made into one, without the user's classes. */
public final class Outcomes {
    private static final byte FAILURE = -1;

    private Outcomes() {}

    /** Whether this is a failure of circumstance, which must never be saved. */
    public static boolean isFailure(byte[] outcome) {
        return outcome[0] == FAILURE;
    }

    /** A failure of circumstance that decodes, under any signature, to a {@code KnotworkException}. */
    public static byte[] failure(String message) {
        byte[] text = message.getBytes(StandardCharsets.UTF_8);
        byte[] outcome = new byte[text.length + 1];
        outcome[0] = FAILURE;
        System.arraycopy(text, 0, outcome, 1, text.length);
        return outcome;
    }

    /** Not written yet. */
    public static boolean isCircumstance(Throwable thrown) {
        throw new UnsupportedOperationException("not written yet");
    }

    /** Not written yet. */
    public static String describe(byte[] outcome) {
        throw new UnsupportedOperationException("not written yet");
    }

    /** Not written yet. */
    public static java.util.List<Key> namedContent(byte[] encoded) {
        throw new UnsupportedOperationException("not written yet");
    }
}
