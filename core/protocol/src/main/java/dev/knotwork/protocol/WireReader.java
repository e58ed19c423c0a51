package dev.knotwork.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.util.Arrays;

/** A stretch of untrusted bytes that {@link Wire} reads messages from. No length is believed beyond what remains. */
public final class WireReader {
    private final byte[] array;
    private final int end;
    private int position;

    public WireReader(byte[] array, int start, int end) {
        this.array = array;
        this.position = start;
        this.end = end;
    }

    public boolean hasMore() {
        return position < end;
    }

    public int remaining() {
        return end - position;
    }

    /** A reader of a copy of what remains. */
    public WireReader copyOfRest() {
        return new WireReader(Arrays.copyOfRange(array, position, end), 0, remaining());
    }

    /** Passes over so many bytes, and returns a reader of them that shares the array. */
    WireReader slice(int length) {
        int at = take(length);
        return new WireReader(array, at, position);
    }

    byte[] array() {
        return array;
    }

    int position() {
        return position;
    }

    int tag() {
        return array[take(1)] & 0xff;
    }

    boolean flag() {
        int value = tag();
        if (value > 1) {
            throw new WireException("a flag is neither 0 nor 1");
        }
        return value == 1;
    }

    long fixed() {
        return (long) WireWriter.LONG.get(array, take(Long.BYTES));
    }

    int fixedInteger() {
        return (int) WireWriter.INT.get(array, take(Integer.BYTES));
    }

    Key key() {
        int at = take(Key.BYTES);
        return new Key((long) WireWriter.LONG.get(array, at), (long) WireWriter.LONG.get(array, at + Long.BYTES));
    }

    long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = tag();
            value |= (next & 0x7fL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new WireException("a number has more than 64 bits");
    }

    int integer() {
        long value = number();
        if (value != (int) value) {
            throw new WireException("a number has more than 32 bits");
        }
        return (int) value;
    }

    /** A number from 0 up to, but not including, {@code bound}. */
    int below(int bound) {
        long value = number();
        if (value < 0 || value >= bound) {
            throw new WireException("a length or an index of " + value + " is out of range");
        }
        return (int) value;
    }

    /** The number of things that follow, each of which takes at least a byte. */
    int count() {
        return below(end - position);
    }

    byte[] bytes() {
        return bytes(count());
    }

    byte[] bytes(int length) {
        int at = take(length);
        return Arrays.copyOfRange(array, at, position);
    }

    /** Passes over what {@link #bytes} would read, and returns its length. */
    int skipBytes() {
        int at = take(count());
        return position - at;
    }

    String text() {
        int at = take(count());
        return new String(array, at, position - at, UTF_8);
    }

    void expectEnd() {
        if (hasMore()) {
            throw new WireException("there are bytes after the end of the message");
        }
    }

    private int take(int length) {
        int at = position;
        if (length < 0 || length > end - at) {
            throw new WireException("the message is cut short");
        }
        position = at + length;
        return at;
    }
}
