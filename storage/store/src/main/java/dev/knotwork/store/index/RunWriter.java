package dev.knotwork.store.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.StoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Makes an {@link IndexRun} from a known number of entries, given in order of hash. Blocks and filter lines are both in
 * that order, so it writes them side by side through two small buffers, however large the run is.
 */
final class RunWriter implements Closeable {
    private final long id;
    private final long count;
    private final Path file;
    private final FileChannel channel;
    private int partition;
    private long oldest = Long.MAX_VALUE;
    private boolean finished;

    // The block that is being filled: its number, its offset in the buffer, and how many entries it has.
    private final ByteBuffer blocks = Blocks.buffer();
    private long blockNumber;
    private int block;
    private int entry;

    // The filter line that is being filled, and the block that its entries start in.
    private final long lineCount;
    private final ByteBuffer lines = Blocks.buffer();
    private final MemorySegment lineBytes = MemorySegment.ofBuffer(lines);
    private final long[] words = new long[FilterLines.WORDS];
    private long lineNumber;
    private int line;
    private long firstBlock;

    RunWriter(Folder folder, long id, long count) throws IOException {
        this.id = id;
        this.count = count;
        lineCount = FilterLines.count(count);
        file = folder.run(id);
        channel = FileChannel.open(file, CREATE_NEW, READ, WRITE);
    }

    /** Writes the entries of some runs that are at or after a log position, of which there must be {@code count}. */
    static IndexRun merge(Folder folder, long id, List<IndexRun> runs, long floor, long count, RunCursor.Pause pause)
            throws IOException {
        RunCursor[] cursors = new RunCursor[runs.size()];
        for (int i = 0; i < cursors.length; i++) {
            cursors[i] = new RunCursor(runs.get(i), floor, pause);
        }
        try (RunWriter writer = new RunWriter(folder, id, count)) {
            for (long left = count; left > 0; left--) {
                RunCursor least = cursors[0];
                for (RunCursor cursor : cursors) {
                    least = cursor.hash < least.hash ? cursor : least;
                }
                writer.add(least.hash, least.position);
                least.advance();
            }
            return writer.finish();
        }
    }

    void add(long hash, long position) throws IOException {
        partition = Hashes.partition(hash);
        oldest = Math.min(oldest, position);
        endLinesBefore(FilterLines.numberOf(hash, lineCount));
        FilterLines.addTo(words, hash);
        Blocks.put(blocks, block, entry++, hash, position);
        if (entry == Blocks.ENTRIES) {
            endBlock();
        }
    }

    private void endLinesBefore(long number) throws IOException {
        while (lineNumber < number) {
            FilterLines.put(lineBytes, line, words, firstBlock, id, lineNumber++);
            Arrays.fill(words, 0);
            firstBlock = blockNumber;
            line += FilterLines.BYTES;
            if (line == lines.capacity() || lineNumber == lineCount) {
                long end = Blocks.count(count) * Blocks.BYTES + lineNumber * FilterLines.BYTES;
                StoreFiles.writeAt(channel, end - line, lines.slice(0, line));
                line = 0;
            }
        }
    }

    private void endBlock() throws IOException {
        Blocks.seal(blocks, block, id, blockNumber++);
        entry = 0;
        block += Blocks.BYTES;
        if (block == blocks.capacity() || blockNumber == Blocks.count(count)) {
            StoreFiles.write(channel, blocks.slice(0, block));
            block = 0;
            if (blockNumber % (StoreFiles.SYNC_BYTES / Blocks.BYTES) == 0) {
                StoreFiles.sync(file, channel);
            }
        }
    }

    /** Syncs the file, and hands it over. */
    IndexRun finish() throws IOException {
        if (blockNumber * Blocks.ENTRIES + entry != count) {
            throw new IllegalStateException(file + " was not given the " + count + " entries that it was sized for");
        }
        if (entry > 0) {
            endBlock();
        }
        endLinesBefore(lineCount);
        StoreFiles.sync(file, channel);
        finished = true;
        return IndexRun.of(new RunInfo(id, partition, count, oldest, false), file, channel);
    }

    @Override
    public void close() throws IOException {
        if (!finished) {
            channel.close();
        }
    }
}
