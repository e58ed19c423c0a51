package dev.knotwork.store.index;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.values.FileCheck.Pace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An older part of the index, in a file that never changes: {@link Blocks} sorted by hash, then a {@link RunFilter}. */
public record IndexRun(RunInfo info, Path file, FileChannel channel, RunFilter filter) implements Closeable {
    static IndexRun open(Path file, RunInfo info) throws IOException {
        // Nothing writes to it, but a private mapping asks for the right.
        return of(info, file, StoreFiles.openExisting(file, info.fileBytes(), READ, WRITE));
    }

    static IndexRun of(RunInfo info, Path file, FileChannel channel) {
        return new IndexRun(info, file, channel, new RunFilter(file, channel, info));
    }

    long[] positions(long hash) throws IOException {
        long first = filter.firstBlock(hash);
        return first < 0 ? Positions.NONE : positionsFrom(first, hash);
    }

    /** The entries of one filter line may lie across blocks, so it reads on until it meets a greater hash. */
    private long[] positionsFrom(long first, long hash) throws IOException {
        long[] positions = Positions.NONE;
        for (long number = first; entriesIn(number) > 0; number++) {
            ByteBuffer block = read(number, ByteBuffer.allocate(Blocks.BYTES));
            int entries = entriesIn(number);
            for (int entry = Blocks.firstFrom(block, entries, hash); entry < entries; entry++) {
                if (Blocks.hash(block, 0, entry) != hash) {
                    return positions;
                }
                positions = Positions.plus(positions, Blocks.position(block, 0, entry));
            }
        }
        return positions;
    }

    int entriesIn(long number) {
        return Math.clamp(info.count() - number * Blocks.ENTRIES, 0, Blocks.ENTRIES);
    }

    /** Reads and checks as many blocks as fit and exist. */
    ByteBuffer read(long first, ByteBuffer into) throws IOException {
        into.clear().limit((int) Math.min(into.capacity(), (Blocks.count(info.count()) - first) * Blocks.BYTES));
        StoreFiles.read(file, channel, first * Blocks.BYTES, into);
        for (int i = 0; i * Blocks.BYTES < into.limit(); i++) {
            if (!Blocks.isSound(into, i * Blocks.BYTES, info.id(), first + i)) {
                throw new CorruptStoreException("Block " + (first + i) + " of " + file + " is damaged");
            }
        }
        return into;
    }

    /** Reads and checks a run's file. It opens that for itself, so as to outlive a merge. */
    public static void verify(Path file, RunInfo info, Pace pace) throws IOException {
        try (IndexRun run = open(file, info)) {
            run.read(pace);
        }
    }

    private void read(Pace pace) throws IOException {
        filter.verify(pace);
        ByteBuffer blocks = Blocks.buffer();
        for (long next = 0; entriesIn(next) > 0; next += blocks.limit() / Blocks.BYTES) {
            pace.passed(read(next, blocks).limit());
        }
    }

    @Override
    public void close() throws IOException {
        filter.close();
        channel.close();
    }
}
