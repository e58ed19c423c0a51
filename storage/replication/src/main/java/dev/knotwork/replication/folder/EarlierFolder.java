package dev.knotwork.replication.folder;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a folder that an earlier release wrote, and changes nothing in it. */
public final class EarlierFolder {
    private EarlierFolder() {}

    /** Whether this release has yet to convert a coordinator's folder. */
    public static boolean isEarlier(Path dir) {
        try {
            return DataFolder.MIGRATED_FORMATS.contains(
                    Disk.readFields(dir.resolve("coordinator")).getProperty("format", ""));
        } catch (IOException e) {
            return false; // It is new, or DataFolder says what is wrong with it.
        }
    }

    /** Whether a member has met its cluster. */
    public static boolean hasJoined(Path member) {
        return MemberFolder.hasJoined(member);
    }

    public interface Reader {
        void read(ByteBuffer entry) throws IOException;
    }

    /** Reads the entries of a member's log that follow an index, committed or not. */
    public static void replay(Path member, long after, Reader reader) throws IOException {
        if (!Disk.exists(RatisLog.root(member))) {
            apply(member.resolve("entries"), after, reader);
            return;
        }
        Path converted = Files.createTempDirectory("knotwork-log");
        try {
            new RatisLog(member).convertTo(converted, Position.FOUNDING);
            apply(converted, after, reader);
        } finally {
            Disk.deleteTree(converted);
        }
    }

    private static void apply(Path log, long after, Reader reader) throws IOException {
        for (Path file : LogFiles.list(log).values()) {
            byte[] bytes = Files.readAllBytes(file);
            int at = 0;
            for (Entry entry;
                    (entry = EntryRecords.parse(bytes, at)) != null;
                    at += EntryRecords.HEADER_BYTES + entry.size) {
                if (entry.size > 0 && entry.index > after) {
                    reader.read(ByteBuffer.wrap(bytes, at + EntryRecords.HEADER_BYTES, entry.size));
                }
            }
        }
    }
}
