package dev.knotwork.store.forget;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A record that ends its key's value, so that another may be saved. Only a value that names content can be ended.
 *
 * <p>No outcome begins with its first byte, which has the mark of what may be forgotten. No chunk holds its own key.
 */
final class Tombstone {
    private static final int BYTES = 1 + Key.BYTES;

    private Tombstone() {}

    static byte[] of(Key key) {
        return ByteBuffer.allocate(BYTES)
                .put((byte) 0xff)
                .putLong(key.high())
                .putLong(key.low())
                .array();
    }

    static boolean is(Key key, byte[] value) {
        return value.length == BYTES && value[0] == (byte) 0xff && Arrays.equals(value, of(key));
    }
}
