package dev.knotwork.store.log;

import static java.nio.file.StandardOpenOption.READ;

import dev.knotwork.store.base.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Reads from the log's files, and keeps only those open that were read last. Readers take turns. */
final class OpenSegments implements Closeable {
    private final int limit;

    /** The least recently used comes first. */
    private final SequencedMap<Path, FileChannel> channels = new LinkedHashMap<>(16, 0.75f, true);

    OpenSegments(int limit) {
        this.limit = limit;
    }

    /** See {@link Disk#read}. */
    synchronized ByteBuffer read(Path file, long offset, ByteBuffer into) throws IOException {
        FileChannel channel = channels.get(file);
        if (channel == null) {
            if (channels.size() >= limit) {
                channels.pollFirstEntry().getValue().close();
            }
            channel = Disk.openExisting(file, 0, READ);
            channels.put(file, channel);
        }
        return Disk.read(file, channel, offset, into);
    }

    synchronized void close(Path file) throws IOException {
        FileChannel channel = channels.remove(file);
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        while (!channels.isEmpty()) {
            channels.pollFirstEntry().getValue().close();
        }
    }
}
