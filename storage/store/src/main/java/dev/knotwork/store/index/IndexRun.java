package dev.knotwork.store.index;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Disk;
import dev.knotwork.store.base.Throttle;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An older part of the index, in a file that never changes: {@link Blocks} sorted by hash, then a {@link RunFilter}. */
record IndexRun(RunInfo info, Path file, FileChannel channel, RunFilter summary) implements Closeable {
    static IndexRun open(Path file, RunInfo info) throws IOException {
        // Nothing writes to it, but a private mapping asks for the right.
        FileChannel channel = Disk.openExisting(file, info.fileBytes(), READ, WRITE);
        try {
            return new IndexRun(info, file, channel, RunFilter.read(file, channel, info));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    long[] positions(long hash) throws IOException {
        long[] positions = Positions.NONE;
        // Entries with equal hashes may lie across blocks.
        for (long number = summary.firstBlockFor(hash); summary.firstHash(number) <= hash; number++) {
            ByteBuffer block = read(number, ByteBuffer.allocate(Blocks.BYTES));
            int entries = entriesIn(number);
            for (int entry = Blocks.firstFrom(block, entries, hash);
                    entry < entries && Blocks.hash(block, 0, entry) == hash;
                    entry++) {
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
        Disk.read(file, channel, first * Blocks.BYTES, into);
        for (int i = 0; i * Blocks.BYTES < into.limit(); i++) {
            if (!Blocks.isSound(into, i * Blocks.BYTES, info.id(), first + i)) {
                throw new CorruptStoreException("Block " + (first + i) + " of " + file + " is damaged");
            }
        }
        return into;
    }

    /** A second opening checks the filter on disk, and outlives a merge. */
    void verify(Throttle throttle) throws IOException {
        try (IndexRun own = open(file, info)) {
            ByteBuffer blocks = Blocks.buffer();
            for (long next = 0; entriesIn(next) > 0; next += blocks.limit() / Blocks.BYTES) {
                throttle.passed(own.read(next, blocks).limit());
            }
        }
    }

    @Override
    public void close() throws IOException {
        summary.close();
        channel.close();
    }
}
