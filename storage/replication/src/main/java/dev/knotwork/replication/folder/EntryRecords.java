package dev.knotwork.replication.folder;

import dev.knotwork.replication.raft.Entry;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The form of an entry in a log file: its size, term and index, a CRC32C of its data, a CRC32C of those four, and then
 * the data. The header's own checksum tells a write that was cut short from a size that is corrupt. An entry whose
 * data was left out has the size 0, and a mark in place of the first checksum.
 */
final class EntryRecords {
    static final int HEADER_BYTES = 28;

    private static final int SECTOR_BYTES = 512;

    /** The checksum of no bytes is 0. */
    private static final int HEADER_ONLY = 1;

    private EntryRecords() {}

    static byte[] header(Entry entry, byte[] data) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(data.length)
                .putLong(entry.term)
                .putLong(entry.index)
                .putInt(entry.headerOnly ? HEADER_ONLY : checksum(data, 0, data.length));
        return header.putInt(checksum(header.array(), 0, header.position())).array();
    }

    /** Returns the entry without its data, or null unless a whole and sound record starts here. */
    static @Nullable Entry parse(byte[] bytes, int start) {
        int size = soundSize(bytes, start);
        ByteBuffer in = ByteBuffer.wrap(bytes);
        boolean headerOnly = size == 0 && in.getInt(start + 20) == HEADER_ONLY;
        if (size < 0
                || size > bytes.length - start - HEADER_BYTES
                || (!headerOnly && in.getInt(start + 20) != checksum(bytes, start + HEADER_BYTES, size))) {
            return null;
        }
        long term = in.getLong(start + 4);
        long index = in.getLong(start + 12);
        Entry entry = headerOnly ? Entry.headerOnly(term, index) : new Entry(term, index, size);
        entry.offset = start;
        return entry;
    }

    /**
     * Whether a write may have stopped inside the record that starts here: the file ends within it, or has only zeros from one
     * of its sectors on.
     */
    static boolean isUnfinished(byte[] bytes, int start) {
        int written = bytes.length;
        while (written > start && bytes[written - 1] == 0) {
            written--;
        }
        int stopped = Math.min(bytes.length, Math.ceilDiv(written, SECTOR_BYTES) * SECTOR_BYTES);
        return written == start || stopped < (long) start + HEADER_BYTES + Math.max(0, soundSize(bytes, start));
    }

    static int checksum(byte[] bytes, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length);
        return (int) checksum.getValue();
    }

    /** The size that the header gives, or -1 unless the header is whole and sound. */
    private static int soundSize(byte[] bytes, int start) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int sealed = HEADER_BYTES - Integer.BYTES;
        return bytes.length - start >= HEADER_BYTES && in.getInt(start + sealed) == checksum(bytes, start, sealed)
                ? in.getInt(start)
                : -1;
    }
}
