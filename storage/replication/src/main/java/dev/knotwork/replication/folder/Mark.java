package dev.knotwork.replication.folder;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How far a member had come, in a file of less than one sector that is overwritten in place. It is written only after
 * what it describes is synced, so no crash leaves it ahead, and a folder that falls short of it has lost data.
 *
 * @param writes counts the member's starts, the writes of its hard state and the cuts of its log, over all its folders.
 *     While it stays the same the log only grows.
 * @param index the last entry of its log
 */
record Mark(long writes, long index) {
    private static final int BODY_BYTES = 2 * Long.BYTES;
    private static final int BYTES = BODY_BYTES + Integer.BYTES;

    /** Empty if the file is missing or damaged. */
    static Optional<Mark> read(Path file) throws IOException {
        byte[] bytes = Disk.exists(file) ? Files.readAllBytes(file) : new byte[0];
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return bytes.length == BYTES && in.getInt(BODY_BYTES) == EntryRecords.checksum(bytes, 0, BODY_BYTES)
                ? Optional.of(new Mark(in.getLong(), in.getLong()))
                : Optional.empty();
    }

    /** How far the log must go, by this mark in its folder and the one outside. Only a later count can lower that. */
    Mark raisedTo(Mark outside) {
        return writes > outside.writes ? this : new Mark(writes, Math.max(index, outside.index));
    }

    void create(Path file) throws IOException {
        Disk.replace(file, ByteBuffer.wrap(encode()));
    }

    void overwrite(Path file, LogFiles.Sync sync) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            Channels.newOutputStream(channel).write(encode());
            sync.force(channel);
        }
    }

    private byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(BYTES).putLong(writes).putLong(index);
        return out.putInt(EntryRecords.checksum(out.array(), 0, BODY_BYTES)).array();
    }
}
