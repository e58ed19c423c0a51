package dev.knotwork.values.content;

import java.util.List;

/**
 * The mark of a saved outcome that may be forgotten, because its call can run again. It is the top bit of the header.
 *
 * <p>A first answer has no mark. Nor has anything that a release before 0.2.0 saved, where first answers cannot be told
 * from the rest. So whatever is in doubt is kept.
 */
public final class Recomputable {
    /** Dropping this name drops every result that may be forgotten and that may have come of a first answer. */
    public static final String FROM_FIRST_ANSWERS = "Knot.acceptFirstAnswer";

    /** Before a name, this turns a drop into the decision that the function's first answers outlast the drops so far. */
    public static final String KEEP = "keep=";

    /** Before a name, this lets the function's calls run although they may have first answers that cannot be found. */
    public static final String ALLOW_NEW = "new=";

    /** How that is stored. A decision from an earlier release was about other doubts, and settles only those. */
    public static final String ALLOWED_NEW = ALLOW_NEW + "=";

    /** The same for the doubts of {@link #REKEYED}. */
    public static final String ALLOWED_REKEYED = ALLOWED_NEW + "=";

    /** Among a cluster's drops, this name says that it may hold an earlier release's results. Dropping it says that they are gone. */
    public static final String UPGRADED = "upgraded=";

    /** The same for first answers that have no note by which another build would learn of them. It goes with that one. */
    public static final String UNNOTED = "unnoted=";

    /** The same for first answers of the commits up to 6d27e7b0, which gave some arguments other keys. */
    public static final String REKEYED = "rekeyed=";

    /** Each salt of {@link #UPGRADED} says of one more of these that they are gone. Commit 02897ca5 wrote 0. */
    public static final List<String> LEFT_BY_RELEASES = List.of(UPGRADED, UNNOTED, REKEYED);

    public static final long NONE_LEFT = LEFT_BY_RELEASES.size() - 1L;

    /** Among a cluster's drops, this name has the time before which results have been forgotten. It only grows. */
    public static final String FORGOTTEN = "forgotten=";

    /** The same for first answers. */
    public static final String FREED = "freed=";

    /** This one has the number of the last mending, which only grows too. */
    public static final String MENDED = "mended=";

    /** A client that asks for this with the drops gets one more line, with the size of the smallest heap among the workers. */
    public static final String HEAP = "heap=";

    static final int MARK = 0x80;

    /** It can never be raised. See {@link Passage#MIN_BYTES} and {@link Manifest#MAX_TAIL}. */
    private static final int LEAST_RAW_CHUNK_BYTES = 4096;

    private Recomputable() {}

    /** Whether a name, or a line that begins with one, is one of those three. */
    public static boolean isCut(String name) {
        return name.startsWith(FORGOTTEN) || name.startsWith(FREED) || name.startsWith(MENDED);
    }

    /** A copy with the mark, for saving. */
    public static byte[] marked(byte[] outcome) {
        return withHeader(outcome, outcome[0] | MARK);
    }

    /** The same without the copy, for an array that nobody else has. */
    public static byte[] markedInPlace(byte[] outcome) {
        outcome[0] |= (byte) MARK;
        return outcome;
    }

    public static boolean is(byte[] saved) {
        return saved.length > 0 && (saved[0] & MARK) != 0;
    }

    /**
     * Whether saved bytes are surely an outcome with the mark, by their first byte and their length. A chunk can begin with
     * anything, but one that is this short is a {@link Manifest} or a {@link Passage}, which do not. That holds for what any release has stored.
     */
    public static boolean isSurely(byte first, int length) {
        return length > 0 && length < LEAST_RAW_CHUNK_BYTES && (first & 0xe0) == (MARK | Envelope.FORMAT << 5);
    }

    /** The outcome as it was before any mark. */
    public static byte[] unmarked(byte[] saved) {
        return is(saved) ? withHeader(saved, saved[0] & ~MARK) : saved;
    }

    private static byte[] withHeader(byte[] encoded, int header) {
        byte[] copy = encoded.clone();
        copy[0] = (byte) header;
        return HeldNames.holdNamesIn(copy);
    }
}
