package dev.knotwork.replication.folder;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/** Does for Ratis's files what Ratis leaves undone: it syncs no folder, and cannot open a log with a torn end. */
public final class LogFiles {
    private static final Pattern SEGMENT = Pattern.compile("log_(inprogress_)?(\\d+)(-\\d+)?");
    private static final String VOTE = "raft-meta";
    private static final int SECTOR_BYTES = 512;
    private static final int HEAD_BYTES = 32;

    private final Path root;
    private final Path storage;
    private final Path current;
    private @Nullable Path synced;
    private String syncedIdentity = "";

    private record Segment(Path file, long firstIndex, boolean open) {}

    /**
     * Where the whole records of the last segment end.
     *
     * @param corrupt whether what follows is more than an unfinished write can explain
     */
    record Tail(Path file, int end, boolean corrupt) {
        /** Also syncs the rest, which a killed process may have left in the page cache and Ratis counts as synced. */
        void cut() throws IOException {
            if (Files.exists(file)) {
                try (FileChannel channel = FileChannel.open(file, WRITE)) {
                    channel.truncate(end).force(true);
                }
            }
        }
    }

    LogFiles(Path memberDir, RaftGroupId group) {
        root = memberDir.resolve("log");
        storage = root.resolve(group.getUuid().toString());
        current = storage.resolve("current");
    }

    public Path root() {
        return root;
    }

    void create(RaftStorageMetadata vote) throws IOException {
        try (RaftStorage files = storage(StartupOption.FORMAT)) {
            files.getMetadataFile().persist(vote);
        }
    }

    RaftStorageMetadata readVote() throws IOException {
        try (RaftStorage files = storage(StartupOption.RECOVER)) {
            return files.getMetadataFile().getMetadata();
        }
    }

    /** Ratis renames a new file of the term and vote into place even if writing it failed, and then cannot read it. */
    boolean hasLostVote() throws IOException {
        return Files.size(current.resolve(VOTE)) == 0;
    }

    void resetVote(long term) throws IOException {
        Disk.sync(Files.writeString(current.resolve(VOTE), "term=" + term + "\nvotedFor=\n"));
    }

    /** Makes Ratis's last renames durable, among them that of the file with the term and the vote. */
    public void syncNames() throws IOException {
        Disk.sync(current);
    }

    /** Makes the open segment's name durable. This is one {@code stat} unless the segment is new. */
    public void syncOpenSegmentName() throws IOException {
        if (synced == null || !Files.exists(synced) || !Disk.identity(synced).equals(syncedIdentity)) {
            syncNames();
            synced = segments().getLast().file;
            syncedIdentity = Disk.identity(synced);
        }
    }

    /** The first index of the newest segments that together just exceed this size, or 0 if they all fit. */
    public long startOfLast(long bytes) throws IOException {
        long total = 0;
        for (Segment segment : segments().reversed()) {
            total += segment.file.toFile().length();
            if (total > bytes) {
                return segment.firstIndex;
            }
        }
        return 0;
    }

    /** The first index that would be left without so many of the oldest segments. */
    public long startAfter(int oldest) throws IOException {
        return segments().stream()
                .skip(oldest)
                .mapToLong(Segment::firstIndex)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    Tail findTail() throws IOException {
        if (!Files.exists(current.resolve(VOTE))) {
            // Ratis would quietly start a new log.
            throw new IOException("The Raft log in " + current + " is missing");
        }
        syncNames();
        List<Segment> segments = segments();
        if (segments.isEmpty() || !segments.getLast().open) {
            return new Tail(current.resolve("none"), 0, false);
        }
        Path file = segments.getLast().file;
        byte[] bytes = Files.readAllBytes(file);
        int end = Math.min(bytes.length, SegmentedRaftLogFormat.getHeaderLength());
        for (int size; (size = wholeRecordSize(bytes, end)) > 0; ) {
            end += size;
        }
        int written = bytes.length;
        while (written > end && bytes[written - 1] == 0) {
            written--;
        }
        return new Tail(file, end, written > end && !isUnfinished(bytes, end, written));
    }

    /** A record is a varint length, an entry, and a CRC32C of both. Returns 0 unless a sound one starts here. */
    private static int wholeRecordSize(byte[] bytes, int start) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
        try {
            in.skipRawBytes(in.readRawVarint32());
            int size = in.getTotalBytesRead();
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, start, size);
            return ByteBuffer.wrap(in.readRawBytes(4)).getInt() == (int) checksum.getValue() ? size + 4 : 0;
        } catch (InvalidProtocolBufferException e) {
            return 0;
        }
    }

    /**
     * Whether a write stopped inside this record: at least its last sector is still as Ratis zeroed it, and so is all
     * that follows. Such a record was never synced, so never acknowledged.
     */
    private static boolean isUnfinished(byte[] bytes, int start, int written) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(bytes, start, written - start);
        try {
            long entryEnd = (long) in.readRawVarint32() + in.getTotalBytesRead();
            // The entry's last field has a length too. If the two disagree, a length is corrupt.
            while (WireFormat.getTagWireType(in.readRawVarint32()) == WireFormat.WIRETYPE_VARINT) {
                in.readRawVarint64();
            }
            long fieldEnd = (long) in.readRawVarint32() + in.getTotalBytesRead();
            int stopped = Math.min(bytes.length, Math.ceilDiv(written, SECTOR_BYTES) * SECTOR_BYTES);
            return fieldEnd == entryEnd && stopped < start + entryEnd + 4;
        } catch (InvalidProtocolBufferException e) {
            // What was written ends within the lengths.
            return written - start < HEAD_BYTES;
        }
    }

    private List<Segment> segments() throws IOException {
        try (Stream<Path> files = Files.list(current)) {
            return files.map(file -> SEGMENT.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new Segment(
                            current.resolve(name.group()), Long.parseLong(name.group(2)), name.group(1) != null))
                    .sorted(Comparator.comparingLong(Segment::firstIndex))
                    .toList();
        }
    }

    private RaftStorage storage(StartupOption option) throws IOException {
        File dir = storage.toFile();
        RaftStorage files = StorageImplUtils.newRaftStorage(dir, SizeInBytes.ZERO, option, CorruptionPolicy.EXCEPTION);
        files.initialize();
        return files;
    }
}
