package dev.knotwork.store.log;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.StoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: whole {@link Frame}s, and nothing else. It stays open only while it may have unsynced bytes. A
 * shared one is written and synced by the replicated log alone.
 */
final class Segment implements Closeable {
    private final Path file;
    private final @Nullable FileChannel channel;
    private volatile SegmentInfo info;
    private volatile boolean sealed;

    @GuardedBy("this")
    private long syncedLength;

    @GuardedBy("this")
    private @Nullable IOException syncFailure;

    private Segment(Path file, @Nullable FileChannel channel, SegmentInfo info) {
        this.file = file;
        this.channel = channel;
        this.info = info;
        syncedLength = info.length();
    }

    static Segment create(Folder folder, long start) throws IOException {
        Path file = folder.segment(start);
        return new Segment(
                file, FileChannel.open(file, CREATE_NEW, WRITE), new SegmentInfo(start, 0, 0, 0, false, true, false));
    }

    /** The next checkpoint makes the new name durable. */
    static Segment share(Folder folder, long start, Path source) throws IOException {
        Path file = Files.createLink(folder.sharedSegment(start), source);
        return new Segment(file, null, new SegmentInfo(start, 0, 0, 0, false, true, true));
    }

    /** Opens it as a checkpoint left it, dropping what was written later. */
    static Segment open(Folder folder, SegmentInfo info) throws IOException {
        Path file = info.file(folder);
        if (info.shared()) {
            // What follows may be entries that the replicated log still needs.
            StoreFiles.openExisting(file, info.length(), READ).close();
            return new Segment(file, null, info);
        }
        FileChannel channel = StoreFiles.openExisting(file, info.length(), WRITE);
        return new Segment(file, channel.truncate(info.length()).position(info.length()), info);
    }

    /** Nothing more will be appended, so the next sync closes it. */
    void seal() {
        sealed = true;
    }

    SegmentInfo info() {
        return info;
    }

    Path file() {
        return file;
    }

    void append(Frame frame) throws IOException {
        SegmentInfo old = info;
        if (channel != null) {
            StoreFiles.write(channel, frame.header(old.end()), frame.body().duplicate());
        }
        boolean names = old.names() || frame.kind() == Frame.Kind.NAMING_RESULTS;
        info = new SegmentInfo(
                old.start(),
                old.length() + frame.size(),
                old.count() + frame.count(),
                frame.time(),
                names,
                old.plain() && Records.areAllPlain(frame.body()),
                old.shared());
    }

    /** So many of its first records are forgotten. */
    void uncount(long records) {
        SegmentInfo old = info;
        info = new SegmentInfo(
                old.start(), old.length(), old.count() - records, old.newest(), old.names(), old.plain(), old.shared());
    }

    /** Reads up to {@code length} bytes, stopping at the segment's end. */
    ByteBuffer read(OpenSegments files, long position, int length) throws IOException {
        SegmentInfo now = info;
        ByteBuffer into = ByteBuffer.allocate(Math.clamp(now.end() - position, 0, length));
        return files.read(file, position - now.start(), into);
    }

    /** A failure is remembered, because Linux reports lost writes to one sync and then lets the next succeed. */
    synchronized void sync() throws IOException {
        if (channel == null) {
            return;
        }
        boolean last = sealed;
        long length = info.length();
        if (syncFailure == null && syncedLength < length && channel.isOpen()) {
            try {
                StoreFiles.sync(file, channel);
                syncedLength = length;
            } catch (IOException e) {
                syncFailure = e;
            }
        }
        if (syncFailure != null) {
            throw syncFailure;
        }
        if (last) {
            channel.close();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
