package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A map from byte strings to numbers, for the millions of outlines in one value. It holds no object for an entry, since the
 * collector would spend more on those than the encoder on the value.
 */
final class Outlines {
    /** A longer outline is kept as its digest. */
    private static final int LONGEST = 96;

    /** An entry is its number, the length of its bytes, and those. */
    private ByteBuffer entries = ByteBuffer.allocate(1 << 10).position(1);

    /** Each has a hash in its high half and the place of an entry in its low half, or is zero. */
    private long[] table = new long[1 << 6];

    private int size;

    /** Returns the number that the outline has now. */
    int putIfAbsent(byte[] outline, int number) {
        byte[] bytes = outline.length <= LONGEST ? outline : digestOf(outline);
        int hash = hashOf(bytes);
        int slot = hash & (table.length - 1);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int at = (int) table[slot];
            if ((int) (table[slot] >>> Integer.SIZE) == hash && holds(at, bytes)) {
                return entries.getInt(at);
            }
        }
        table[slot] = ((long) hash << Integer.SIZE) | append(bytes, number);
        if (++size > table.length / 2) {
            grow();
        }
        return number;
    }

    /** No encoding begins with a zero. */
    private static byte[] digestOf(byte[] outline) {
        Key key = Key.ofContent(outline);
        return ByteBuffer.allocate(1 + Key.BYTES)
                .put((byte) 0)
                .putLong(key.high())
                .putLong(key.low())
                .array();
    }

    private static int hashOf(byte[] bytes) {
        long hash = 0;
        for (byte each : bytes) {
            hash = (hash + each) * 0x9E3779B97F4A7C15L;
        }
        return (int) (hash >>> Integer.SIZE);
    }

    private boolean holds(int at, byte[] bytes) {
        int from = at + Integer.BYTES + 1;
        return Arrays.equals(entries.array(), from, from + entries.get(from - 1), bytes, 0, bytes.length);
    }

    private int append(byte[] bytes, int number) {
        int at = entries.position();
        if (entries.remaining() < Integer.BYTES + 1 + bytes.length) {
            entries = ByteBuffer.wrap(Arrays.copyOf(entries.array(), Math.addExact(at, at / 2)))
                    .position(at);
        }
        entries.putInt(number).put((byte) bytes.length).put(bytes);
        return at;
    }

    private void grow() {
        long[] old = table;
        table = new long[2 * old.length];
        for (long entry : old) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & (table.length - 1);
                while (table[slot] != 0) {
                    slot = (slot + 1) & (table.length - 1);
                }
                table[slot] = entry;
            }
        }
    }
}
