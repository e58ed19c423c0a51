package dev.knotwork.replication.folder;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a member finds in its log files when it starts. Reading them changes nothing.
 *
 * @param entries consecutive, without their data, and meeting the checkpoint
 * @param kept the files that hold them, by first index
 * @param tail the sound bytes of the last of those files
 * @param cut the file whose end is corrupt, if an unfinished write cannot explain that. A lost end leaves no such sign.
 */
record LogScan(
        List<Entry> entries,
        NavigableMap<Long, Path> kept,
        ByteBuffer tail,
        @Nullable Path cut) {

    long lastIndex(Position checkpoint) {
        return entries.isEmpty() ? checkpoint.index() : entries.getLast().index;
    }

    static LogScan of(Path dir, Position checkpoint) throws IOException {
        NavigableMap<Long, Path> files = LogFiles.list(dir);
        if (files.isEmpty()) {
            throw new DamagedDataException("The log in " + dir + " is missing");
        }
        List<Entry> entries = new ArrayList<>();
        NavigableMap<Long, Path> kept = new TreeMap<>();
        long next = -1;
        byte[] bytes = {};
        int end = 0;
        for (var file : files.entrySet()) {
            if (file.getKey() != next) {
                if (file.getKey() > checkpoint.index() + 1) {
                    throw new DamagedDataException("The log lacks the entries before " + file.getValue());
                }
                // What comes before a gap that the checkpoint covers is not needed.
                entries.clear();
                kept.clear();
                next = file.getKey();
            }
            kept.put(file.getKey(), file.getValue());
            bytes = Files.readAllBytes(file.getValue());
            end = 0;
            for (Entry entry; (entry = EntryRecords.parse(bytes, end)) != null && entry.index == next; next++) {
                entries.add(entry);
                end += EntryRecords.HEADER_BYTES + entry.size;
            }
        }
        Path last = files.lastEntry().getValue();
        if (next <= checkpoint.index()) {
            return new LogScan(List.of(), new TreeMap<>(), ByteBuffer.allocate(0), last);
        }
        long at = checkpoint.index() - kept.firstKey();
        if (at >= 0 && entries.get((int) at).term != checkpoint.term()) {
            throw new DamagedDataException("The log in " + dir + " does not hold its checkpoint, " + checkpoint);
        }
        return new LogScan(
                entries, kept, ByteBuffer.wrap(bytes, 0, end), EntryRecords.isUnfinished(bytes, end) ? null : last);
    }
}
