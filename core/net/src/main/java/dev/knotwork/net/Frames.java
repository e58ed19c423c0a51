package dev.knotwork.net;

import dev.knotwork.protocol.WireException;
import dev.knotwork.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Cuts a stream into frames. A frame is a CRC-32C of the rest of it (4 bytes), the length of its payload (4), its
 * patience in nanoseconds (8), and the payload.
 *
 * <p>The caller's first frame is its Hello, and the first one back is empty for a welcome, or else the text of a
 * refusal. A welcome has the level in force in place of a patience. After that a payload is any number of messages, and an empty one is a heartbeat.
 */
final class Frames {
    static final int HEADER = 16;

    /** The most that a Hello or a refusal may take. */
    static final int GREETING_LIMIT = 4096;

    /** A buffer that has grown beyond this is let go from time to time, so that many links need little memory. */
    static final int KEPT_BYTES = 64 * 1024;

    private static final int LENGTH_AT = 4;
    private static final int PATIENCE_AT = 8;

    interface Receiver {
        /** The bytes are valid only during the call. */
        void frame(long patience, byte[] bytes, int start, int end);
    }

    private final Receiver receiver;
    private int limit = GREETING_LIMIT;
    private byte[] buffer = {};
    private int size;

    Frames(Receiver receiver) {
        this.receiver = receiver;
    }

    /** Fills in the header at the start of {@code frame}. */
    static void seal(byte[] frame, int size, long patience) {
        ByteBuffer header = ByteBuffer.wrap(frame);
        header.putInt(LENGTH_AT, size - HEADER).putLong(PATIENCE_AT, patience);
        header.putInt(0, checksum(frame, 0, size));
    }

    /** Sends a frame with one write to the socket. Its array is free for reuse afterwards. */
    static void send(Channel channel, byte[] frame, int size, long patience) {
        seal(frame, size, patience);
        channel.writeAndFlush(Buffers.copyOf(frame, size)).addListener(written -> {
            // A closed socket has said so already, and has no handler left, so Netty would log the failure as
            // unhandled.
            if (!written.isSuccess() && channel.isOpen()) {
                channel.pipeline().fireExceptionCaught(written.cause());
            }
        });
    }

    static void send(Channel channel, WireWriter frame, long patience) {
        send(channel, frame.array(), frame.size(), patience);
    }

    /** Sets the largest payload that is accepted from now on. */
    void limit(int bytes) {
        limit = bytes;
    }

    /** Takes and releases some of the stream. The buffer grows by what has arrived, never by what a header claims. */
    void feed(ByteBuf bytes) {
        try {
            int count = bytes.readableBytes();
            if (count > buffer.length - size) {
                buffer = Arrays.copyOf(buffer, Math.max(size + count, buffer.length + buffer.length / 2));
            }
            bytes.readBytes(buffer, size, count);
            size += count;
        } finally {
            bytes.release();
        }
        int used = deliver();
        if (used > 0) {
            size -= used;
            System.arraycopy(buffer, used, buffer, 0, size);
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    void trim() {
        if (buffer.length > KEPT_BYTES && size < buffer.length / 4) {
            buffer = Arrays.copyOf(buffer, size);
        }
    }

    private int deliver() {
        ByteBuffer view = ByteBuffer.wrap(buffer);
        int start = 0;
        while (size - start >= HEADER) {
            int length = view.getInt(start + LENGTH_AT);
            long patience = view.getLong(start + PATIENCE_AT);
            if (length < 0 || length > limit) {
                throw new WireException(
                        "a frame of " + Integer.toUnsignedString(length) + " bytes is over the limit of " + limit);
            }
            if (length > size - start - HEADER) {
                break;
            }
            int end = start + HEADER + length;
            if (view.getInt(start) != checksum(buffer, start, end)) {
                throw new WireException("a frame fails its checksum");
            }
            receiver.frame(Math.max(0, patience), buffer, start + HEADER, end);
            start = end;
        }
        return start;
    }

    private static int checksum(byte[] bytes, int start, int end) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start + LENGTH_AT, end - start - LENGTH_AT);
        return (int) crc.getValue();
    }
}
