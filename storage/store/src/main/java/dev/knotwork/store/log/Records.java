package dev.knotwork.store.log;

import dev.knotwork.store.base.Format;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.nio.ByteBuffer;

/**
 * The layout of one result: checksum (4), key (16), length (1, or 0xFF and 4), value. Each has a checksum of its own so
 * that it can be served without reading its batch. The leader computes it, once for all replicas.
 */
public final class Records {
    private static final int KEY = Integer.BYTES;
    private static final int LENGTH = KEY + Key.BYTES;
    private static final int LONG_FORM = 0xFF;

    static final int MAX_HEAD_BYTES = LENGTH + 1 + Integer.BYTES;

    private Records() {}

    /** Appends to {@code out}. */
    static void write(ByteBuffer out, Key key, byte[] value) {
        int at = out.position();
        out.putInt(0).putLong(key.high()).putLong(key.low());
        if (value.length < LONG_FORM) {
            out.put((byte) value.length);
        } else {
            out.put((byte) LONG_FORM).putInt(value.length);
        }
        out.put(value);
        out.putInt(at, Format.checksum(out, at + KEY, out.position() - at - KEY));
    }

    /** The size of the whole record, or -1 if its head is cut short or impossible. */
    public static int size(ByteBuffer bytes, int at) {
        int available = bytes.limit() - at;
        if (available <= LENGTH) {
            return -1;
        }
        int length = Byte.toUnsignedInt(bytes.get(at + LENGTH));
        if (length < LONG_FORM) {
            return LENGTH + 1 + length;
        }
        length = available < MAX_HEAD_BYTES ? -1 : bytes.getInt(at + LENGTH + 1);
        return length < LONG_FORM || length > ResultBatch.MAX_VALUE_BYTES ? -1 : MAX_HEAD_BYTES + length;
    }

    /** How far into the record its value starts. */
    static int headBytes(byte[] bytes, int at) {
        return Byte.toUnsignedInt(bytes[at + LENGTH]) < LONG_FORM ? LENGTH + 1 : MAX_HEAD_BYTES;
    }

    /** Whether a whole and undamaged record starts the buffer. */
    static boolean isSound(ByteBuffer bytes) {
        int size = size(bytes, 0);
        return size > 0 && size <= bytes.limit() && bytes.getInt(0) == Format.checksum(bytes, KEY, size - KEY);
    }

    public static Key key(ByteBuffer bytes, int at) {
        return new Key(bytes.getLong(at + KEY), bytes.getLong(at + KEY + Long.BYTES));
    }

    public static long hash(ByteBuffer bytes, int at) {
        return Hashes.of(bytes.getLong(at + KEY), bytes.getLong(at + KEY + Long.BYTES));
    }

    /** Whether it is surely an ordinary result: no first answer, content, signpost or tombstone. */
    public static boolean isPlain(ByteBuffer bytes, int at) {
        int length = valueLength(bytes, at);
        return length > 0 && Recomputable.isSurely(bytes.get(at + headBytes(bytes, at)), length);
    }

    public static int valueLength(ByteBuffer bytes, int at) {
        return size(bytes, at) - headBytes(bytes, at);
    }

    static boolean areAllPlain(ByteBuffer bytes) {
        int at = 0;
        while (at < bytes.limit() && isPlain(bytes, at)) {
            at += size(bytes, at);
        }
        return at == bytes.limit();
    }

    private static int headBytes(ByteBuffer bytes, int at) {
        return Byte.toUnsignedInt(bytes.get(at + LENGTH)) < LONG_FORM ? LENGTH + 1 : MAX_HEAD_BYTES;
    }

    public static byte[] value(ByteBuffer bytes, int at) {
        byte[] value = new byte[valueLength(bytes, at)];
        bytes.get(at + headBytes(bytes, at), value);
        return value;
    }
}
