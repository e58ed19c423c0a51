package dev.knotwork.store.index;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.values.FileCheck.Pace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FilterLines} of an {@link IndexRun}. It has a copy of them in memory if the {@link FilterBudget} allows.
 * Otherwise each search takes one line from the file and checks it: through a mapping while the page cache has been
 * answering, which spares a system call, and else by a read.
 */
final class RunFilter implements AutoCloseable {
    private static final int PIECE_BYTES = 1024 * 1024;

    /** One search of a mapping in so many reads the file instead, which tells {@link Readahead} how long that takes. */
    private static final int SEARCHES_PER_READ = 1024;

    /** Such a read counts for this many, so that a few slow ones end the use of the mappings. */
    private static final int SAMPLE_WEIGHT = 8;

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
    private @Nullable Arena mappingArena;

    // These change only while there is no reader.
    private @Nullable MemorySegment memory;
    private @Nullable MemorySegment mapping;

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
        return copy != null ? FilterLines.firstBlock(copy, number * FilterLines.BYTES, hash) : searchFile(number, hash);
    }

    private long searchFile(long number, long hash) throws IOException {
        MemorySegment lines = usableMapping();
        long block = lines == null || hash % SEARCHES_PER_READ == 0
                ? FilterLines.UNSOUND
                : FilterLines.firstBlockIfSound(lines, number * FilterLines.BYTES, hash, runId, number);
        return block != FilterLines.UNSOUND
                ? block
                : FilterLines.firstBlock(readLine(number, lines == null ? 1 : SAMPLE_WEIGHT), 0, hash);
    }

    /** A thread in a page fault holds up a garbage collection, so a mapping is not used while reads go to the disk. */
    private @Nullable MemorySegment usableMapping() {
        return Readahead.isActive() ? null : mapping;
    }

    /** Reads the memory that {@link #firstBlock} will, if any. */
    long prefetch(long hash) {
        MemorySegment copy = memory != null ? memory : usableMapping();
        return copy == null ? 0 : FilterLines.firstWord(copy, FilterLines.numberOf(hash, lines) * FilterLines.BYTES);
    }

    private MemorySegment readLine(long number, int weight) throws IOException {
        Line line = LINE.get();
        long start = System.nanoTime();
        StoreFiles.read(
                file,
                channel,
                offset + number * FilterLines.BYTES,
                line.buffer().clear());
        Readahead.took(System.nanoTime() - start, weight);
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
    void loadPiece(StoreLocks guard) throws IOException {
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

    void unload(StoreLocks guard) {
        guard.swap(() -> memory = null);
        closeCopy();
    }

    boolean isMapped() {
        return mappingArena != null;
    }

    void setMapped(boolean wanted, StoreLocks guard) throws IOException {
        if (wanted && !isMapped()) {
            mappingArena = Arena.ofShared();
            MemorySegment made = channel.map(FileChannel.MapMode.READ_ONLY, offset, bytes(), mappingArena);
            guard.swap(() -> mapping = made);
        } else if (!wanted && isMapped()) {
            guard.swap(() -> mapping = null);
            closeMapping();
        }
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
        StoreFiles.read(file, channel, offset + at, into.asByteBuffer());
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
        closeCopy();
        closeMapping();
    }

    private void closeMapping() {
        if (mappingArena != null) {
            mappingArena.close();
            mappingArena = null;
        }
    }

    private void closeCopy() {
        if (arena != null) {
            arena.close();
            arena = null;
        }
    }
}
