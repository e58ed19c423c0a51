package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ByteSink} wrote, from just after the header. */
public class ByteSource {
    private final @Nullable ContentReader rest;
    private byte[] buffer;
    private int used;
    private long passed;

    /** Reads an encoding that was not spilled. */
    public ByteSource(byte[] encoded) {
        this(encoded, null);
    }

    public ByteSource(byte[] encoded, @Nullable ChunkStore store) {
        if (store != null && Envelope.isSpilled(encoded)) {
            Key content = Envelope.names(encoded).getFirst();
            rest = new ContentReader(store, Content.manifest(store, content));
            buffer = nextChunk();
        } else {
            rest = null;
            buffer = encoded;
        }
        used = 1;
    }

    public final long position() {
        return passed + used;
    }

    /** The encoding, in which {@link #position} is an index, or null if it was spilled. */
    protected final byte @Nullable [] whole() {
        return rest == null ? buffer : null;
    }

    /** Passes over bytes of an encoding that is {@link #whole}. */
    protected final void skip(int bytes) {
        used += bytes;
    }

    public final int readByte() {
        fill();
        return buffer[used++] & 0xff;
    }

    public final long readFixed() {
        fill();
        long value = (long) ByteSink.LONGS.get(buffer, used);
        used += Long.BYTES;
        return value;
    }

    public final long readNumber() {
        fill();
        long bits = 0;
        for (int shift = 0; ; shift += 7) {
            int next = buffer[used++] & 0xff;
            if (shift == 56 || next < 0x80) {
                bits |= (long) next << shift;
                return (bits >>> 1) ^ -(bits & 1);
            }
            bits |= (long) (next & 0x7f) << shift;
        }
    }

    public final int readInt() {
        return Math.toIntExact(readNumber());
    }

    /** Reads how many things of at least a byte each follow, so that bad bytes cannot ask for a huge array. */
    public final int readCount() {
        return checked(readInt());
    }

    public final String readString() {
        int length = readInt();
        if (length < 0) {
            char[] chars = new char[checked(~length)];
            readSlices(chars.length, 2, (from, at, count) -> from.asCharBuffer().get(chars, at, count));
            return new String(chars);
        }
        if (length > buffer.length - used) {
            return new String(readBytes(checked(length)), StandardCharsets.ISO_8859_1);
        }
        used += length;
        return new String(buffer, used - length, length, StandardCharsets.ISO_8859_1);
    }

    public final byte[] readBytes() {
        return readBytes(readCount());
    }

    public final Key readName() {
        return new Key(readFixed(), readFixed());
    }

    public final void readSlices(int length, int width, ByteSink.Slice slice) {
        for (int from = 0, count; from < length; from += count) {
            fill();
            count = Math.clamp((buffer.length - used) / width, 1, length - from);
            slice.copy(ByteBuffer.wrap(buffer, used, count * width).order(ByteOrder.LITTLE_ENDIAN), from, count);
            used += count * width;
        }
    }

    private byte[] readBytes(int length) {
        byte[] bytes = new byte[length];
        readSlices(length, 1, (from, at, count) -> from.get(bytes, at, count));
        return bytes;
    }

    private int checked(int count) {
        if (count < 0 || count > (rest == null ? buffer.length - used : Content.MAX_REF_BYTES)) {
            throw cutShort();
        }
        return count;
    }

    private void fill() {
        while (used == buffer.length) {
            passed += used;
            buffer = nextChunk();
            used = 0;
        }
    }

    private byte[] nextChunk() {
        byte[] next = rest == null ? null : rest.nextChunk();
        if (next == null) {
            throw cutShort();
        }
        return next;
    }

    private static Refusal cutShort() {
        return new Refusal("its bytes end too soon");
    }
}
