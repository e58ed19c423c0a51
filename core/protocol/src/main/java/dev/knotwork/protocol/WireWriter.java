package dev.knotwork.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array that {@link Wire} writes messages into. */
public final class WireWriter {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] array = new byte[256];
    private int size;
    private int level;

    /** @param header how many bytes to leave at the start, for the caller to fill */
    public WireWriter(int header) {
        reserve(header);
        size = header;
    }

    /** Writes at this {@link Level} at least, from now on. */
    void speak(int least) {
        level = Math.max(level, least);
    }

    int level() {
        return Math.max(level, Level.inForce());
    }

    /** The first {@link #size} bytes are what was written. A later write may replace the array. */
    public byte[] array() {
        return array;
    }

    /** A copy of what was written. */
    public byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    public int size() {
        return size;
    }

    /** Forgets all but the first bytes. */
    public void truncate(int newSize) {
        size = newSize;
    }

    /** Appends bytes that are encoded already. */
    public void append(byte[] bytes, int start, int end) {
        reserve(end - start);
        System.arraycopy(bytes, start, array, size, end - start);
        size += end - start;
    }

    void tag(int tag) {
        reserve(1);
        array[size++] = (byte) tag;
    }

    void tagAndKey(int tag, Key key) {
        tagAndKey(tag, key.high(), key.low());
    }

    void tagAndKey(int tag, long high, long low) {
        reserve(1 + Key.BYTES);
        byte[] bytes = array;
        int at = size;
        bytes[at] = (byte) tag;
        LONG.set(bytes, at + 1, high);
        LONG.set(bytes, at + 1 + Long.BYTES, low);
        size = at + 1 + Key.BYTES;
    }

    void key(Key key) {
        fixed(key.high());
        fixed(key.low());
    }

    void flag(boolean flag) {
        tag(flag ? 1 : 0);
    }

    void fixed(long value) {
        reserve(Long.BYTES);
        LONG.set(array, size, value);
        size += Long.BYTES;
    }

    void fixedInteger(int value) {
        reserve(Integer.BYTES);
        INT.set(array, size, value);
        size += Integer.BYTES;
    }

    /** Seven bits to a byte, lowest first. Negative numbers are rare, and take ten bytes. */
    void number(long value) {
        reserve(MAX_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            array[size++] = (byte) (rest | 0x80);
        }
        array[size++] = (byte) rest;
    }

    void bytes(byte[] bytes) {
        number(bytes.length);
        append(bytes, 0, bytes.length);
    }

    void text(String text) {
        bytes(text.getBytes(UTF_8));
    }

    private void reserve(int more) {
        if (more > array.length - size) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(size, more), array.length + array.length / 2));
        }
    }
}
