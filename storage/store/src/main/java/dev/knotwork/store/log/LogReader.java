package dev.knotwork.store.log;

import static java.nio.file.StandardOpenOption.READ;

import dev.knotwork.store.base.Disk;
import dev.knotwork.store.base.Guard;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks the log's frames in order, up to where the log ended when the reader was made. It opens the files
 * for itself, so it holds nobody up and an interrupt harms only itself. It may skip what is forgotten meanwhile.
 */
public final class LogReader implements Closeable {
    private final Log log;
    private final Guard guard;
    private final long end;
    private InputStream in = InputStream.nullInputStream();
    private long segmentEnd;
    private boolean shared;
    private long position;

    LogReader(Log log, Guard guard, long from) {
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
        long place = shared ? Frame.IN_ENTRY : position;
        in.skipNBytes(shared ? Frame.PADDING_BYTES : 0);
        byte[] header = in.readNBytes(Frame.HEADER_BYTES);
        byte[] bytes = Arrays.copyOf(header, Frame.size(ByteBuffer.wrap(header), place));
        int length = header.length + in.readNBytes(bytes, header.length, bytes.length - header.length);
        Frame frame = Frame.read(ByteBuffer.wrap(bytes, 0, length), place);
        position += frame.size();
        return frame;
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
                in = new BufferedInputStream(
                        Channels.newInputStream(Disk.openExisting(segment.file(), info.length(), READ)
                                .position(position - info.start())),
                        64 * 1024);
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
