package dev.knotwork.store.log;

import static java.nio.file.StandardOpenOption.READ;

import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.values.FileCheck.Pace;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks the log's frames in order, up to where the log ended when the reader was made. It opens the files
 * for itself, so it holds nobody up and an interrupt harms only itself. It may skip what is forgotten meanwhile.
 */
public final class LogReader implements Closeable {
    private final Log log;
    private final StoreLocks guard;
    private final long end;
    private InputStream in = InputStream.nullInputStream();
    private long segmentEnd;
    private boolean shared;
    private long position;

    LogReader(Log log, StoreLocks guard, long from) {
        this.log = log;
        this.guard = guard;
        end = log.end();
        position = from;
    }

    /** The position after the frame that was read last. */
    public long position() {
        return position;
    }

    @Nullable
    public Frame next() throws IOException {
        if (position >= segmentEnd) {
            openSegment();
        }
        if (position >= end) {
            return null;
        }
        Frame frame = read(in, shared, position);
        position += frame.size();
        return frame;
    }

    /** Reads and checks the frames of one file, but for those before the floor, which are forgotten. */
    public static void verify(Path file, SegmentInfo info, long floor, Pace pace) throws IOException {
        long position = Math.max(info.start(), floor);
        try (InputStream in = open(file, info, position)) {
            while (position < info.end()) {
                int size = read(in, info.shared(), position).size();
                position += size;
                pace.passed(size);
            }
        }
    }

    private static Frame read(InputStream in, boolean shared, long position) throws IOException {
        long place = shared ? Frame.IN_ENTRY : position;
        in.skipNBytes(shared ? Frame.PADDING_BYTES : 0);
        byte[] header = in.readNBytes(Frame.HEADER_BYTES);
        byte[] bytes = Arrays.copyOf(header, Frame.size(ByteBuffer.wrap(header), place));
        int length = header.length + in.readNBytes(bytes, header.length, bytes.length - header.length);
        return Frame.read(ByteBuffer.wrap(bytes, 0, length), place);
    }

    private static InputStream open(Path file, SegmentInfo info, long position) throws IOException {
        return new BufferedInputStream(
                Channels.newInputStream(
                        StoreFiles.openExisting(file, info.length(), READ).position(position - info.start())),
                64 * 1024);
    }

    private void openSegment() throws IOException {
        in.close();
        guard.beginRead();
        try {
            position = Math.max(position, log.floor());
            if (position < end) {
                Segment segment = log.segmentAt(position);
                SegmentInfo info = segment.info();
                segmentEnd = info.end();
                shared = info.shared();
                in = open(segment.file(), info, position);
            }
        } finally {
            guard.endRead();
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
