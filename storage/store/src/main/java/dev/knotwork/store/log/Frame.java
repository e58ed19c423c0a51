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
 * @param padded whether it takes as much room in the log as it does in a file of the replicated log. Its position is
 *     then the same on a replica that shares that file and on one that has copied it.
 */
public record Frame(Kind kind, int count, long time, ByteBuffer body, int bodyChecksum, boolean padded) {
    /** Version (1), kind (1), count (4), time (8), body length (4), body checksum (4), header checksum (4). */
    public static final int HEADER_BYTES = 26;

    /** The replicated log's header. It comes first in a shared file, and elsewhere zeros follow the frame's header. */
    public static final int PADDING_BYTES = 28;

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
        CUT,
        /** Records that a mending ends at the time. */
        MENDED,
        /** Empties a copy whose source was mended at the time, unless it knows of that. It needs no ticket. */
        START_AFRESH,
        /** Drops all in a copy that is from before the time, retired or not. It needs no ticket. */
        TRIM,
        /** The body is an entry of results from another store's log, which no earlier batch beats. */
        COPY
    }

    public static Frame of(Kind kind, int count, long time, ByteBuffer body) {
        return new Frame(kind, count, time, body, Format.checksum(body, 0, body.limit()), false);
    }

    Frame withPadding(boolean wanted) {
        return new Frame(kind, count, time, body, bodyChecksum, wanted);
    }

    /** The same batch with other records. */
    public Frame withRecords(int newCount, ByteBuffer newBody) {
        return of(kind, newCount, time, newBody).withPadding(padded);
    }

    /** Checks the header that starts the buffer, and gives the size of its whole frame. */
    static int size(ByteBuffer bytes, long place) throws IOException {
        if (bytes.limit() < HEADER_BYTES
                || bytes.getInt(HEADER_CHECKSUM) != Format.checksum(bytes, 0, HEADER_CHECKSUM, place)) {
            throw damaged(place);
        }
        if (bytes.get(0) != Format.UNPADDED_VERSION) {
            Format.requireVersion(bytes.get(0), Format.VERSION, "A batch");
        }
        return headerBytes(bytes.get(0) == Format.VERSION, place) + bytes.getInt(BODY_LENGTH);
    }

    /** How many records an entry says that it has, or 0 if it is not one of results. Nothing is checked. */
    static int countOfResults(byte[] entry) {
        boolean hasResults = entry.length >= HEADER_BYTES
                && (entry[1] == Kind.RESULTS.ordinal() || entry[1] == Kind.NAMING_RESULTS.ordinal());
        return hasResults ? ByteBuffer.wrap(entry).getInt(2) : 0;
    }

    private static int headerBytes(boolean padded, long place) {
        return HEADER_BYTES + (padded && place != IN_ENTRY ? PADDING_BYTES : 0);
    }

    /** Checks and reads the frame that fills the buffer. The body shares the buffer's bytes. */
    public static Frame read(ByteBuffer bytes, long place) throws IOException {
        if (size(bytes, place) != bytes.limit()) {
            throw damaged(place);
        }
        boolean padded = bytes.get(0) == Format.VERSION;
        int start = headerBytes(padded, place);
        ByteBuffer body = bytes.slice(start, bytes.limit() - start);
        Frame frame = of(Kind.values()[bytes.get(1)], bytes.getInt(2), bytes.getLong(6), body);
        if (frame.bodyChecksum != bytes.getInt(BODY_LENGTH + Integer.BYTES)) {
            throw damaged(place);
        }
        return frame.withPadding(padded);
    }

    private static CorruptStoreException damaged(long place) {
        return new CorruptStoreException(
                place == IN_ENTRY ? "An entry is damaged" : "The batch at log position " + place + " is damaged");
    }

    Frame withTime(long newTime) {
        return new Frame(kind, count, newTime, body, bodyChecksum, padded);
    }

    /** How far into the frame its body starts, in the log. */
    public int bodyOffset() {
        return headerBytes(padded, 0);
    }

    /** How much of the log it takes. */
    public int size() {
        return bodyOffset() + body.limit();
    }

    ByteBuffer header(long place) {
        ByteBuffer header = ByteBuffer.allocate(headerBytes(padded, place))
                .put(padded ? Format.VERSION : Format.UNPADDED_VERSION)
                .put((byte) kind.ordinal())
                .putInt(count)
                .putLong(time)
                .putInt(body.limit())
                .putInt(bodyChecksum);
        return header.putInt(Format.checksum(header, 0, HEADER_CHECKSUM, place)).clear();
    }

    public byte[] toEntry() {
        return ByteBuffer.allocate(HEADER_BYTES + body.limit())
                .put(header(IN_ENTRY))
                .put(body.duplicate())
                .array();
    }
}
