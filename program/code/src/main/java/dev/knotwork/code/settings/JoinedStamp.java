package dev.knotwork.code.settings;

import dev.knotwork.values.content.Stamped;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A stamp that has a {@link LookedUp} part after that of the environment, which may be empty: {@code length environment
 * lookups mark}. The mark comes once or twice, to make the length odd. Any other stamp of odd length ends with a count.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record JoinedStamp(byte[] environment, byte[] lookups) {
    /** For both parts. */
    static final int ROOM = Stamped.MAX_STAMP_BYTES - 3;

    private static final byte MARK = -1;

    static boolean is(byte[] stamp) {
        return stamp.length % 2 == 1 && stamp[stamp.length - 1] == MARK;
    }

    static JoinedStamp split(byte[] stamp) {
        int middle = 1 + Byte.toUnsignedInt(stamp[0]);
        int evenRest = (stamp.length - middle - 1) / 2 * 2;
        return new JoinedStamp(
                Arrays.copyOfRange(stamp, 1, middle), Arrays.copyOfRange(stamp, middle, middle + evenRest));
    }

    byte[] bytes() {
        byte[] stamp = new byte[(2 + environment.length + lookups.length) | 1];
        Arrays.fill(stamp, MARK);
        return ByteBuffer.wrap(stamp)
                .put((byte) environment.length)
                .put(environment)
                .put(lookups)
                .array();
    }
}
