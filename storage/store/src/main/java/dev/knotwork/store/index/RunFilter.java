package dev.knotwork.store.index;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Disk;
import dev.knotwork.store.base.Format;
import dev.knotwork.store.base.Hashes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * What of an {@link IndexRun} stays in memory, outside the heap: a Bloom filter, and then the first hash of each
 * block. A hash has one bit in each word of one cache line, so asking costs one cache miss.
 */
final class RunFilter implements AutoCloseable {
    /** About one absent key in 360 passes the filter. */
    private static final int BITS_PER_KEY = 13;

    private static final int LINE_BYTES = 64;
    private static final int TRAILER_BYTES = 1 + Integer.BYTES;
    private static final int PIECE_BYTES = 1024 * 1024;
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final Arena arena = Arena.ofShared();
    private final long lines;
    private final long blocks;
    private final MemorySegment memory;

    /**
     * Takes memory for the summary of the run in this file. A private mapping serves as plain memory once each page
     * has been written, and returns to the system when closed. What malloc frees after a merge stays with the process.
     */
    private RunFilter(FileChannel channel, long keys) throws IOException {
        lines = lines(keys);
        blocks = Blocks.count(keys);
        memory = channel.map(FileChannel.MapMode.PRIVATE, blocks * Blocks.BYTES, memoryBytes(keys), arena);
    }

    /** For a run that is about to be written to this file. */
    static RunFilter empty(FileChannel channel, long keys) throws IOException {
        RunFilter summary = new RunFilter(channel, keys);
        // A page that is read before it is written faults twice, and the second fault interrupts the other cores.
        summary.memory.fill((byte) 0);
        return summary;
    }

    private static long lines(long keys) {
        return Math.ceilDiv(keys * BITS_PER_KEY, LINE_BYTES * Byte.SIZE);
    }

    private static long memoryBytes(long keys) {
        return lines(keys) * LINE_BYTES + Blocks.count(keys) * Long.BYTES;
    }

    static long fileBytes(long keys) {
        return memoryBytes(keys) + TRAILER_BYTES;
    }

    /** Neighbours in order of hash share a line, so their bits are gathered first and stored together. */
    void add(long[] hashes, int count) {
        long[] words = new long[LINE_BYTES / Long.BYTES];
        for (int i = 0; i < count; ) {
            long line = line(hashes[i]);
            for (; i < count && line(hashes[i]) == line; i++) {
                long bits = bits(hashes[i]);
                for (int word = 0; word < words.length; word++) {
                    words[word] |= 1L << (bits >>> (6 * word));
                }
            }
            for (int word = 0; word < words.length; word++) {
                long at = line + (long) word * Long.BYTES;
                memory.set(WORD, at, memory.get(WORD, at) | words[word]);
                words[word] = 0;
            }
        }
    }

    boolean mayHold(long hash) {
        long line = line(hash);
        long bits = bits(hash);
        long all = 1;
        for (int word = 0; word < LINE_BYTES; word += Long.BYTES, bits >>>= 6) {
            all &= memory.get(WORD, line + word) >>> bits;
        }
        return all != 0;
    }

    /** Reads the memory that {@link #mayHold} will. */
    long prefetch(long hash) {
        return memory.get(WORD, line(hash));
    }

    private long line(long hash) {
        return Hashes.scaleInPartition(hash, lines) * LINE_BYTES;
    }

    private static long bits(long hash) {
        return (hash * 0xD6E8FEB86659FD93L) >>> 16;
    }

    void setFirstHash(long block, long hash) {
        memory.set(WORD, lines * LINE_BYTES + block * Long.BYTES, hash);
    }

    /** Past the last block, it is greater than any hash. */
    long firstHash(long block) {
        return block < blocks ? memory.get(WORD, lines * LINE_BYTES + block * Long.BYTES) : Long.MAX_VALUE;
    }

    /** The first block that can hold the hash. */
    long firstBlockFor(long hash) {
        long low = 0;
        for (long high = blocks - 1; low < high; ) {
            long middle = (low + high + 1) >>> 1;
            if (firstHash(middle) < hash) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Writes the memory, the version, and a checksum of both. */
    void write(FileChannel channel, long runId) throws IOException {
        CRC32C crc = checksum(runId);
        for (long at = 0; at < memory.byteSize(); at += PIECE_BYTES) {
            crc.update(piece(at));
            Disk.write(channel, piece(at));
        }
        crc.update(Format.VERSION);
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES).put(Format.VERSION);
        Disk.write(channel, trailer.putInt((int) crc.getValue()).flip());
    }

    static RunFilter read(Path file, FileChannel channel, RunInfo run) throws IOException {
        RunFilter summary = new RunFilter(channel, run.count());
        try {
            summary.fill(file, channel, run);
            return summary;
        } catch (IOException e) {
            summary.close();
            throw e;
        }
    }

    private void fill(Path file, FileChannel channel, RunInfo run) throws IOException {
        long offset = blocks * Blocks.BYTES;
        CRC32C crc = checksum(run.id());
        for (long at = 0; at < memory.byteSize(); at += PIECE_BYTES) {
            crc.update(Disk.read(file, channel, offset + at, piece(at)));
        }
        ByteBuffer trailer = Disk.read(file, channel, offset + memory.byteSize(), ByteBuffer.allocate(TRAILER_BYTES));
        crc.update(trailer.get(0));
        if (trailer.getInt(1) != (int) crc.getValue()) {
            throw new CorruptStoreException("The filter of " + file + " is damaged");
        }
        Format.requireVersion(trailer.get(0), file);
    }

    private static CRC32C checksum(long runId) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, runId));
        return crc;
    }

    private ByteBuffer piece(long at) {
        return memory.asSlice(at, Math.min(PIECE_BYTES, memory.byteSize() - at)).asByteBuffer();
    }

    @Override
    public void close() {
        arena.close();
    }
}
