package dev.knotwork.values.content;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A saved outcome with a stamp, which says what it assumed about its caller's machine: {@code header length stamp
 * outcome}. The keys that the outcome names stay at the end, where {@link Envelope#names} finds them.
 */
public final class Stamped {
    public static final int MAX_STAMP_BYTES = 255;

    private static final int PREFIX_BYTES = 2;

    private Stamped() {}

    public static byte[] wrap(byte[] outcome, byte[] stamp) {
        if (stamp.length > MAX_STAMP_BYTES) {
            throw new IllegalArgumentException("A stamp of " + stamp.length + " bytes is too long");
        }
        return HeldNames.holdNamesIn(ByteBuffer.allocate(PREFIX_BYTES + stamp.length + outcome.length)
                .put((byte) (Envelope.header(Envelope.STAMPED) | (outcome[0] & Envelope.NAMES)))
                .put((byte) stamp.length)
                .put(stamp)
                .put(outcome)
                .array());
    }

    public static boolean is(byte[] saved) {
        return saved.length > PREFIX_BYTES && (saved[0] & ~Envelope.NAMES) == Envelope.header(Envelope.STAMPED);
    }

    public static byte[] stampOf(byte[] saved) {
        return Arrays.copyOfRange(saved, PREFIX_BYTES, endOfStamp(saved));
    }

    public static byte[] outcomeOf(byte[] saved) {
        return HeldNames.holdNamesIn(Arrays.copyOfRange(saved, endOfStamp(saved), saved.length));
    }

    private static int endOfStamp(byte[] saved) {
        return PREFIX_BYTES + Byte.toUnsignedInt(saved[1]);
    }
}
