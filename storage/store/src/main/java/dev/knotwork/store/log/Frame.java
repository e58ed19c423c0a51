package dev.knotwork.store.log;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Format;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A checked header and body: the form of a Raft entry, and of a batch in the log.
 *
 * @param count how many records or keys the body holds
 * @param time in milliseconds since 1970
 */
public record Frame(Kind kind, int count, long time, ByteBuffer body, int bodyChecksum) {
    /** Version (1), kind (1), count (4), time (8), body length (4), body checksum (4), header checksum (4). */
    public static final int HEADER_BYTES = 26;

    /** The place of a frame that travels as an entry. In the log, its place is its position. */
    public static final long IN_ENTRY = -1;

    private static final int BODY_LENGTH = 14;
    private static final int HEADER_CHECKSUM = HEADER_BYTES - Integer.BYTES;

    /** The order is part of the format. */
    public enum Kind {
        /** The body is {@link Records}. Only this kind and the next reach the log. */
        RESULTS,
        /** The same, where some record may name content. */
        NAMING_RESULTS,
        /** Gives the shard to a higher ticket, and retires all from before the time. The rest need that ticket. */
        RETIRE,
        /** Makes the ticket the shard's epoch. */
        FENCE,
        /** Copies those of the keys that are retired to the log's end. */
        KEEP,
        /** Drops what is retired and from before the time, and raises the time before which content is swept. */
        CUT
    }

    public static Frame of(Kind kind, int count, long time, ByteBuffer body) {
        return new Frame(kind, count, time, body, Format.checksum(body, 0, body.limit()));
    }

    /** Checks the header that starts the buffer, and gives the size of its whole frame. */
    static int size(ByteBuffer bytes, long place) throws IOException {
        if (bytes.limit() < HEADER_BYTES
                || bytes.getInt(HEADER_CHECKSUM) != Format.checksum(bytes, 0, HEADER_CHECKSUM, place)) {
            throw damaged(place);
        }
        Format.requireVersion(bytes.get(0), Format.VERSION, "A batch");
        return HEADER_BYTES + bytes.getInt(BODY_LENGTH);
    }

    /** Checks and reads the frame that fills the buffer. The body shares the buffer's bytes. */
    public static Frame read(ByteBuffer bytes, long place) throws IOException {
        if (size(bytes, place) != bytes.limit()) {
            throw damaged(place);
        }
        ByteBuffer body = bytes.slice(HEADER_BYTES, bytes.limit() - HEADER_BYTES);
        Frame frame = of(Kind.values()[bytes.get(1)], bytes.getInt(2), bytes.getLong(6), body);
        if (frame.bodyChecksum != bytes.getInt(BODY_LENGTH + Integer.BYTES)) {
            throw damaged(place);
        }
        return frame;
    }

    private static CorruptStoreException damaged(long place) {
        return new CorruptStoreException(
                place == IN_ENTRY ? "An entry is damaged" : "The batch at log position " + place + " is damaged");
    }

    Frame withTime(long newTime) {
        return new Frame(kind, count, newTime, body, bodyChecksum);
    }

    public int size() {
        return HEADER_BYTES + body.limit();
    }

    ByteBuffer header(long place) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .put(Format.VERSION)
                .put((byte) kind.ordinal())
                .putInt(count)
                .putLong(time)
                .putInt(body.limit())
                .putInt(bodyChecksum);
        return header.putInt(Format.checksum(header, 0, HEADER_CHECKSUM, place)).flip();
    }

    public byte[] toEntry() {
        return ByteBuffer.allocate(size())
                .put(header(IN_ENTRY))
                .put(body.duplicate())
                .array();
    }
}
