package dev.knotwork.replication.folder;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.DiskReserve;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A member's log on the disk: files of {@link EntryRecords}, each named for its first index. A file is synced before the
 * next is begun, so only the last can have an unfinished end. One thread writes, and any may read or trim.
 */
public final class LogFiles implements Closeable {
    /** Makes a file's content durable. Tests put a failing disk here. */
    public interface Sync {
        Sync DISK = channel -> channel.force(false);

        void force(FileChannel channel) throws IOException;
    }

    /** Records how far the log is synced, durably and elsewhere, since a log that loses its end looks like a shorter one. */
    interface End {
        /** @param cut whether the entries after this one are about to be replaced */
        void record(long index, boolean cut) throws IOException;
    }

    private static final String PREFIX = "log_";
    private static final int BUFFER_BYTES = 512 * 1024;

    /** A file ends at so many entries however small they are, since the heap has a header for each until it goes. */
    private static final int SEGMENT_ENTRIES = 25_000;

    private final Path dir;
    private final long segmentBytes;
    private final Sync sync;
    private final End end;
    private final ConcurrentNavigableMap<Long, Path> segments;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private FileChannel open;
    private long size;
    private long syncedSize;
    private long nextIndex;
    private volatile boolean syncFailed;
    private volatile long fileToEnd = -1;

    /**
     * Removes whatever the scan left out, and writes the last file anew. After a failed sync Linux keeps the pages in
     * its cache as if they were on the disk, and reports the next sync as a success. The process that saw the failure
     * may be gone, so what was read back counts as synced only once it is in another file.
     */
    LogFiles(Path dir, LogScan scan, Position checkpoint, long segmentBytes, Sync sync, End end) throws IOException {
        this.dir = dir;
        this.segmentBytes = DiskReserve.fileBytes(dir, segmentBytes);
        this.sync = sync;
        this.end = end;
        nextIndex = scan.lastIndex(checkpoint) + 1;
        segments = new ConcurrentSkipListMap<>(scan.kept());
        if (segments.isEmpty()) {
            segments.put(nextIndex, file(dir, nextIndex));
        }
        Disk.replace(segments.lastEntry().getValue(), scan.tail());
        for (var file : list(dir).entrySet()) {
            if (!segments.containsKey(file.getKey())) {
                Files.delete(file.getValue());
            }
        }
        size = scan.tail().limit();
        syncedSize = size;
        open = FileChannel.open(segments.lastEntry().getValue(), WRITE).position(size);
    }

    /** Makes a log with no entries, in a folder that has none. The caller syncs it. */
    static void create(Path dir, long firstIndex) throws IOException {
        Files.createFile(file(Files.createDirectories(dir), firstIndex));
    }

    /** Gives another folder the files that have this entry and all later ones. Returns false if some are gone. */
    static boolean link(Path dir, long index, Path other) throws IOException {
        NavigableMap<Long, Path> files = list(dir);
        if (files.firstKey() > index + 1) {
            return false;
        }
        Files.createDirectories(other);
        for (long first : files.tailMap(Objects.requireNonNullElse(files.floorKey(index), index))
                .keySet()) {
            Files.createLink(file(other, first), file(dir, first));
        }
        return true;
    }

    static Path file(Path dir, long firstIndex) {
        return dir.resolve(PREFIX + firstIndex);
    }

    static NavigableMap<Long, Path> list(Path dir) throws IOException {
        NavigableMap<Long, Path> files = new TreeMap<>();
        for (Path file : Disk.list(dir)) {
            String name = file.getFileName().toString();
            if (name.matches(PREFIX + "\\d+")) {
                files.put(Long.parseLong(name.substring(PREFIX.length())), file);
            }
        }
        return files;
    }

    /** Replaces the log from the first of these entries on. They are durable after the next {@link #sync}. */
    public void write(List<Entry> entries) throws IOException {
        if (replacesAny(entries)) {
            truncate(entries.getFirst().index);
        }
        for (Entry entry : entries) {
            long limit = segments.lastKey() == fileToEnd ? Math.ceilDiv(segmentBytes, 32) : segmentBytes;
            if (size >= limit || nextIndex - segments.lastKey() >= SEGMENT_ENTRIES) {
                roll();
            }
            byte[] data = Objects.requireNonNull(entry.data);
            entry.offset = size;
            put(EntryRecords.header(entry, data));
            put(data);
            nextIndex = entry.index + 1;
        }
    }

    /** Whether writing these would cut the log. No {@link #mark} may then be under way, or still to come. */
    public boolean replacesAny(List<Entry> entries) {
        return entries.getFirst().index < nextIndex;
    }

    /** Has the file of this entry take little more, since the last file cannot be trimmed. Any thread may call it. */
    public void endFileOf(Entry entry) {
        fileToEnd = Objects.requireNonNullElse(segments.floorKey(entry.index), -1L);
    }

    /** Syncs the entries and then their mark, both on this thread. */
    public void sync() throws IOException {
        OptionalLong last = syncEntries();
        if (last.isPresent()) {
            mark(last.getAsLong());
        }
    }

    /**
     * Records that the log is synced up to this entry, which may then be acknowledged. One other thread may do that, in
     * order, while later entries are written.
     */
    public void mark(long index) throws IOException {
        end.record(index, false);
    }

    /**
     * After a failure the log must be closed, since nothing written since the last sync can be believed.
     *
     * @return the index to {@link #mark}, unless nothing was written
     */
    public OptionalLong syncEntries() throws IOException {
        if (size == syncedSize) {
            return OptionalLong.empty();
        }
        flush();
        try {
            sync.force(open);
        } catch (IOException e) {
            syncFailed = !Disk.isFull(dir, e);
            try {
                open.truncate(syncedSize);
            } catch (IOException also) {
                e.addSuppressed(also);
            }
            throw e;
        }
        syncedSize = size;
        return OptionalLong.of(nextIndex - 1);
    }

    /** Whether a sync failed in a way that may have harmed earlier entries, which share a block with the later. */
    boolean hasFailedSync() {
        return syncFailed;
    }

    /** The file that has a written entry. */
    public Path fileOf(Entry entry) throws IOException {
        var segment = segments.floorEntry(entry.index);
        if (segment == null) {
            throw new IOException("The log no longer has " + entry.position());
        }
        return segment.getValue();
    }

    public static long dataOffset(Entry entry) {
        return entry.offset + EntryRecords.HEADER_BYTES;
    }

    /** Reads the data of a synced entry. It fails if the entry has been trimmed or replaced meanwhile. */
    public byte[] read(Entry entry) throws IOException {
        Path file = fileOf(entry);
        ByteBuffer record = ByteBuffer.allocate(EntryRecords.HEADER_BYTES + entry.size);
        try (FileChannel channel = FileChannel.open(file).position(entry.offset)) {
            for (int read = 0; record.hasRemaining() && read >= 0; ) {
                read = channel.read(record);
            }
        } catch (NoSuchFileException e) {
            throw new DamagedDataException(file + " is missing");
        }
        Entry found = EntryRecords.parse(record.array(), 0);
        if (found == null || !found.position().equals(entry.position())) {
            throw new DamagedDataException(file + " has a corrupt record for " + entry.position());
        }
        return Arrays.copyOfRange(record.array(), EntryRecords.HEADER_BYTES, record.capacity());
    }

    /** The first index of the newest files that together just exceed this size, or 0 if they all fit. */
    public long startOfLast(long bytes) {
        long total = 0;
        for (var segment : segments.descendingMap().entrySet()) {
            total += segment.getValue().toFile().length();
            if (total > bytes) {
                return segment.getKey();
            }
        }
        return 0;
    }

    /** The first index that would be left without so many of the oldest files. */
    public long startAfter(int oldest) {
        return segments.keySet().stream().skip(oldest).findFirst().orElse(Long.MAX_VALUE);
    }

    /** The first index that {@link #trim} would leave, or 0 if it would remove nothing. */
    public long startIfTrimmed(long index) {
        Long start = segments.floorKey(index);
        return start == null || start.equals(segments.firstKey()) ? 0 : start;
    }

    /** Removes the files before the one that starts at this index. */
    public void trim(long start) throws IOException {
        for (long first : segments.headMap(start).keySet()) {
            segments.remove(first);
            Files.delete(file(dir, first));
        }
    }

    @Override
    public void close() throws IOException {
        open.close();
    }

    /** Each step is durable before the next, so that no crash leaves a gap, or old entries after new ones. */
    private void truncate(long index) throws IOException {
        sync();
        end.record(index - 1, true);
        open.close();
        while (segments.lastKey() > index) {
            Files.delete(segments.pollLastEntry().getValue());
            Disk.sync(dir);
        }
        Path last = segments.lastEntry().getValue();
        byte[] records = Files.readAllBytes(last);
        size = 0;
        for (long kept = segments.lastKey(); kept < index; kept++) {
            Entry entry = EntryRecords.parse(records, (int) size);
            if (entry == null) {
                throw new DamagedDataException(last + " has a corrupt record for entry " + kept);
            }
            size += EntryRecords.HEADER_BYTES + entry.size;
        }
        open = FileChannel.open(last, WRITE);
        open.truncate(size).position(size).force(true);
        syncedSize = size;
        nextIndex = index;
    }

    private void roll() throws IOException {
        // The mark of the entry that comes next covers these too.
        syncEntries();
        open.close();
        open = FileChannel.open(file(dir, nextIndex), CREATE_NEW, WRITE);
        Disk.sync(dir);
        segments.put(nextIndex, file(dir, nextIndex));
        size = 0;
        syncedSize = 0;
    }

    private void put(byte[] bytes) throws IOException {
        for (int at = 0; at < bytes.length; ) {
            if (!buffer.hasRemaining()) {
                flush();
            }
            int length = Math.min(bytes.length - at, buffer.remaining());
            buffer.put(bytes, at, length);
            at += length;
        }
        size += bytes.length;
    }

    private void flush() throws IOException {
        for (buffer.flip(); buffer.hasRemaining(); ) {
            open.write(buffer);
        }
        buffer.clear();
    }
}
