package dev.knotwork.store.index;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Disk;
import dev.knotwork.store.base.Guard;
import dev.knotwork.values.FileCheck.Pace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FilterLines} of an {@link IndexRun}. It has a copy of them in memory if the {@link FilterBudget} allows, and
 * otherwise reads one line from the file for each search.
 */
final class RunFilter implements AutoCloseable {
    private static final int PIECE_BYTES = 1024 * 1024;

    /** A buffer outside the heap spares each read a copy. */
    private static final ThreadLocal<Line> LINE = ThreadLocal.withInitial(() -> {
        ByteBuffer buffer = ByteBuffer.allocateDirect(FilterLines.BYTES);
        return new Line(buffer, MemorySegment.ofBuffer(buffer));
    });

    private record Line(ByteBuffer buffer, MemorySegment bytes) {}

    private final Path file;
    private final FileChannel channel;
    private final long runId;
    private final long offset;
    private final long lines;

    // Only the merging thread uses these.
    private @Nullable Arena arena;
    private MemorySegment draft = MemorySegment.NULL;
    private long loaded;

    /** It changes only while there is no reader. */
    private @Nullable MemorySegment memory;

    RunFilter(Path file, FileChannel channel, RunInfo run) {
        this.file = file;
        this.channel = channel;
        runId = run.id();
        offset = run.blockBytes();
        lines = FilterLines.count(run.count());
    }

    long bytes() {
        return lines * FilterLines.BYTES;
    }

    boolean isInMemory() {
        return memory != null;
    }

    /** The first block that may hold the hash, or -1 if the run does not hold it. */
    long firstBlock(long hash) throws IOException {
        long number = FilterLines.numberOf(hash, lines);
        MemorySegment copy = memory;
        return copy != null
                ? FilterLines.firstBlock(copy, number * FilterLines.BYTES, hash)
                : FilterLines.firstBlock(readLine(number), 0, hash);
    }

    /** Reads the memory that {@link #firstBlock} will, if any. */
    long prefetch(long hash) {
        MemorySegment copy = memory;
        return copy == null ? 0 : FilterLines.firstWord(copy, FilterLines.numberOf(hash, lines) * FilterLines.BYTES);
    }

    private MemorySegment readLine(long number) throws IOException {
        Line line = LINE.get();
        long start = System.nanoTime();
        Disk.read(
                file,
                channel,
                offset + number * FilterLines.BYTES,
                line.buffer().clear());
        Readahead.took(System.nanoTime() - start);
        check(line.bytes(), number);
        return line.bytes();
    }

    /** Whether it takes memory, which it does from the first step of loading. */
    boolean hasMemory() {
        return arena != null;
    }

    /**
     * Reads one more piece into memory. Searches use the copy once it is whole. A private mapping serves as plain memory
     * once each page has been written, and returns to the system when it is closed, whereas malloc would keep it.
     */
    void loadPiece(Guard guard) throws IOException {
        if (arena == null) {
            arena = Arena.ofShared();
            draft = channel.map(FileChannel.MapMode.PRIVATE, offset, bytes(), arena);
            loaded = 0;
        }
        long length = Math.min(PIECE_BYTES, bytes() - loaded);
        readPiece(loaded, draft.asSlice(loaded, length));
        loaded += length;
        if (loaded == bytes()) {
            guard.swap(() -> memory = draft);
        }
    }

    void unload(Guard guard) {
        guard.swap(() -> memory = null);
        close();
    }

    /** Reads and checks what is on disk. */
    void verify(Pace pace) throws IOException {
        MemorySegment piece = MemorySegment.ofArray(new byte[(int) Math.min(PIECE_BYTES, bytes())]);
        for (long at = 0; at < bytes(); at += PIECE_BYTES) {
            readPiece(at, piece.asSlice(0, Math.min(PIECE_BYTES, bytes() - at)));
            pace.passed((int) piece.byteSize());
        }
    }

    private void readPiece(long at, MemorySegment into) throws IOException {
        Disk.read(file, channel, offset + at, into.asByteBuffer());
        check(into, at / FilterLines.BYTES);
    }

    private void check(MemorySegment bytes, long first) throws CorruptStoreException {
        for (long at = 0, number = first; at < bytes.byteSize(); at += FilterLines.BYTES, number++) {
            if (!FilterLines.isSound(bytes, at, runId, number)) {
                throw new CorruptStoreException("Line " + number + " of the filter of " + file + " is damaged");
            }
        }
    }

    @Override
    public void close() {
        if (arena != null) {
            arena.close();
            arena = null;
        }
    }
}
