package dev.knotwork.store.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.store.base.Disk;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes an {@link IndexRun} from a known number of entries, given in order of hash. */
final class RunWriter implements Closeable {
    private final long id;
    private final Path file;
    private final FileChannel channel;
    private final RunFilter summary;
    private final ByteBuffer blocks = Blocks.buffer();
    private final long[] hashes = new long[Blocks.ENTRIES];
    private long number;
    private int block;
    private int entry;
    private long oldest = Long.MAX_VALUE;
    private boolean finished;

    RunWriter(Folder folder, long id, long count) throws IOException {
        this.id = id;
        file = folder.run(id);
        channel = FileChannel.open(file, CREATE_NEW, READ, WRITE);
        summary = RunFilter.empty(channel, count);
    }

    void add(long hash, long position) throws IOException {
        hashes[entry] = hash;
        oldest = Math.min(oldest, position);
        Blocks.put(blocks, block, entry++, hash, position);
        if (entry == Blocks.ENTRIES) {
            endBlock();
        }
    }

    private void endBlock() throws IOException {
        summary.setFirstHash(number, hashes[0]);
        summary.add(hashes, entry);
        Blocks.seal(blocks, block, id, number++);
        entry = 0;
        block += Blocks.BYTES;
        if (block == blocks.capacity()) {
            Disk.write(channel, blocks.duplicate());
            block = 0;
            if (number % (Disk.SYNC_BYTES / Blocks.BYTES) == 0) {
                Disk.sync(file, channel);
            }
        }
    }

    /** Syncs the file, and hands it over. */
    IndexRun finish() throws IOException {
        long count = number * Blocks.ENTRIES + entry;
        if (entry > 0) {
            endBlock();
        }
        Disk.write(channel, blocks.slice(0, block));
        summary.write(channel, id);
        Disk.sync(file, channel);
        finished = true;
        RunInfo info = new RunInfo(id, Hashes.partition(summary.firstHash(0)), count, oldest);
        return new IndexRun(info, file, channel, summary);
    }

    @Override
    public void close() throws IOException {
        if (!finished) {
            summary.close();
            channel.close();
        }
    }
}
