package dev.knotwork.values.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A saved outcome with a stamp, which says what it assumed about its caller's machine: {@code header length stamp
 * outcome}. The keys that the outcome names stay at the end, where {@link Envelope#names} finds them.
 *
 * <p>Within the stamp, or without one, an outcome can have assumptions that only its caller's process can confirm:
 * {@code header 0 length assumptions outcome}, with a length of four bytes. No stamp is empty.
 */
public final class Stamped {
    public static final int MAX_STAMP_BYTES = 255;

    /** Among assumptions that are text, this comes before the key of a contained failure's record. */
    public static final String CITATION = "contained ";

    private static final Pattern CITED = Pattern.compile(CITATION + "(\\p{XDigit}{32})");

    private static final int PREFIX_BYTES = 2;

    private static final int ASSUMPTIONS_START = PREFIX_BYTES + Integer.BYTES;

    private Stamped() {}

    public static byte[] wrap(byte[] outcome, byte[] stamp) {
        if (stamp.length > MAX_STAMP_BYTES) {
            throw new IllegalArgumentException("A stamp of " + stamp.length + " bytes is too long");
        }
        return around(outcome, new byte[] {(byte) stamp.length}, stamp);
    }

    public static byte[] withAssumptions(byte[] outcome, byte @Nullable [] assumptions) {
        return assumptions == null
                ? outcome
                : around(
                        outcome,
                        ByteBuffer.allocate(1 + Integer.BYTES)
                                .putInt(1, assumptions.length)
                                .array(),
                        assumptions);
    }

    private static byte[] around(byte[] outcome, byte[] length, byte[] note) {
        byte[] whole = new byte[1 + length.length + note.length + outcome.length];
        whole[0] = (byte) (Envelope.header(Envelope.STAMPED) | (outcome[0] & Envelope.NAMES));
        System.arraycopy(length, 0, whole, 1, length.length);
        System.arraycopy(note, 0, whole, 1 + length.length, note.length);
        System.arraycopy(outcome, 0, whole, whole.length - outcome.length, outcome.length);
        return HeldNames.holdNamesIn(whole);
    }

    public static boolean is(byte[] saved) {
        return isWrapped(saved) && saved[1] != 0;
    }

    /** The same, with or without the mark of {@link Recomputable}, which its stamp and its outcome do not have. */
    public static boolean isAsSaved(byte[] saved) {
        return saved.length > PREFIX_BYTES && isWrapping((byte) (saved[0] & ~Recomputable.MARK)) && saved[1] != 0;
    }

    public static boolean hasAssumptions(byte[] saved) {
        return isWrapped(saved) && saved[1] == 0;
    }

    /** Where a value's assumptions begin if it has some of just this length, or else -1. It may be marked, or any bytes at all. */
    static int startOfAssumptions(byte[] value, int length) {
        int from = isAsSaved(value) ? endOfStamp(value) : 0;
        boolean has = value.length > from + ASSUMPTIONS_START + length
                && isWrapping((byte) (value[from] & ~Recomputable.MARK))
                && value[from + 1] == 0
                && ByteBuffer.wrap(value).getInt(from + PREFIX_BYTES) == length;
        return has ? from + ASSUMPTIONS_START : -1;
    }

    /**
     * The content that an outcome's assumptions cite, each as {@link #CITATION} and its key. It only explains the outcome, which
     * stands without it. The value may be marked, or any bytes at all.
     */
    static List<Key> citedBy(byte[] value) {
        List<Key> cited = List.of();
        for (int at = 0;
                at + ASSUMPTIONS_START < value.length && isWrapping((byte) (value[at] & ~Recomputable.MARK)); ) {
            boolean isStamp = value[at + 1] != 0;
            int start = at + (isStamp ? PREFIX_BYTES : ASSUMPTIONS_START);
            int length = isStamp
                    ? Byte.toUnsignedInt(value[at + 1])
                    : ByteBuffer.wrap(value).getInt(at + PREFIX_BYTES);
            if (length < 0 || length > value.length - start) {
                break;
            } else if (!isStamp && length > CITATION.length() + 2 * Key.BYTES) {
                Stream<Key> found = CITED.matcher(new String(value, start, length, ISO_8859_1))
                        .results()
                        .map(each -> Key.parse(each.group(1)));
                cited = Stream.concat(cited.stream(), found).toList();
            }
            at = start + length;
        }
        return cited;
    }

    public static boolean isFailedWithAssumptions(byte[] saved) {
        if (!hasAssumptions(saved)) {
            return false;
        }
        int header = endOfAssumptions(saved);
        return Envelope.isFailed(new byte[] {saved[header]});
    }

    private static boolean isWrapped(byte[] saved) {
        return saved.length > PREFIX_BYTES && isWrapping(saved[0]);
    }

    private static boolean isWrapping(byte header) {
        return (header & ~Envelope.NAMES) == Envelope.header(Envelope.STAMPED);
    }

    public static byte[] assumptionsOf(byte[] saved) {
        return Arrays.copyOfRange(saved, ASSUMPTIONS_START, endOfAssumptions(saved));
    }

    public static byte[] withoutAssumptions(byte[] saved) {
        return HeldNames.holdNamesIn(Arrays.copyOfRange(saved, endOfAssumptions(saved), saved.length));
    }

    private static int endOfAssumptions(byte[] saved) {
        return ASSUMPTIONS_START + ByteBuffer.wrap(saved).getInt(PREFIX_BYTES);
    }

    public static byte[] stampOf(byte[] saved) {
        return Arrays.copyOfRange(saved, PREFIX_BYTES, endOfStamp(saved));
    }

    public static boolean hasStamp(byte[] saved, byte[] stamp) {
        return Arrays.equals(saved, PREFIX_BYTES, endOfStamp(saved), stamp, 0, stamp.length);
    }

    public static byte[] outcomeOf(byte[] saved) {
        return HeldNames.holdNamesIn(Arrays.copyOfRange(saved, endOfStamp(saved), saved.length));
    }

    /** How long {@link #outcomeOf} would be. */
    public static int outcomeLength(byte[] saved) {
        return saved.length - endOfStamp(saved);
    }

    private static int endOfStamp(byte[] saved) {
        return PREFIX_BYTES + Byte.toUnsignedInt(saved[1]);
    }
}
