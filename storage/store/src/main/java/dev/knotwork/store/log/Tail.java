package dev.knotwork.store.log;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The newest bytes of the log in a ring outside the heap, so that reading a recent result needs no system call. */
final class Tail implements AutoCloseable {
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int SHORT_RECORD_BYTES = 32;

    private final Arena arena = Arena.ofShared();

    /** Each is allocated when it is first written. */
    private final MemorySegment[] pages;

    private volatile long start;
    private volatile long end;

    Tail(long bytes, long position) {
        pages = new MemorySegment[Math.clamp(bytes / PAGE_BYTES, 1, 1 << 16)];
        start = position;
        end = position;
    }

    void append(ByteBuffer buffer) {
        MemorySegment bytes = MemorySegment.ofBuffer(buffer);
        long position = end;
        start = Math.max(start, position + bytes.byteSize() - (long) pages.length * PAGE_BYTES);
        VarHandle.storeStoreFence();
        for (long done = 0; done < bytes.byteSize(); ) {
            int page = page(position + done);
            if (pages[page] == null) {
                pages[page] = arena.allocate(PAGE_BYTES);
            }
            long offset = (position + done) % PAGE_BYTES;
            long length = Math.min(bytes.byteSize() - done, PAGE_BYTES - offset);
            MemorySegment.copy(bytes, done, pages[page], offset, length);
            done += length;
        }
        end = position + bytes.byteSize();
    }

    /** Reads up to {@code length} bytes, stopping at the log's end, or gives null if they have left the ring. */
    @Nullable
    ByteBuffer read(long position, int length) {
        if (position < start) {
            return null;
        }
        byte[] bytes = new byte[Math.clamp(end - position, 0, length)];
        for (int done = 0; done < bytes.length; ) {
            int offset = (int) ((position + done) % PAGE_BYTES);
            int piece = Math.min(bytes.length - done, PAGE_BYTES - offset);
            MemorySegment.copy(pages[page(position + done)], JAVA_BYTE, offset, bytes, done, piece);
            done += piece;
        }
        // The writer moves the start before it overwrites, so this shows whether it overtook the copy.
        VarHandle.loadLoadFence();
        return position < start ? null : ByteBuffer.wrap(bytes);
    }

    /** Whether a position is in the ring just now. */
    boolean holds(long position) {
        return position >= start && position < end;
    }

    /** Reads the lines that a short record at this position lies in, and returns any number made from that. */
    long prefetch(long position) {
        long last = position + SHORT_RECORD_BYTES;
        return holds(position) ? byteAt(position) + (holds(last) ? byteAt(last) : 0) : 0;
    }

    private long byteAt(long position) {
        return pages[page(position)].get(JAVA_BYTE, position % PAGE_BYTES);
    }

    private int page(long position) {
        return (int) (position / PAGE_BYTES) % pages.length;
    }

    @Override
    public void close() {
        arena.close();
    }
}
