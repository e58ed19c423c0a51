package dev.knotwork.store.log;

import static java.nio.file.StandardOpenOption.READ;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.store.base.StoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Reads from the log's files, and keeps only those open that were read last. Readers do not wait for each other's disk. */
final class OpenSegments implements Closeable {
    private static final class Open {
        final FileChannel channel;

        /** The reads under way, and one more while it is listed. */
        int users = 1;

        Open(FileChannel channel) {
            this.channel = channel;
        }
    }

    private final int limit;

    /** The least recently used comes first. */
    @GuardedBy("this")
    private final SequencedMap<Path, Open> listed = new LinkedHashMap<>(16, 0.75f, true);

    OpenSegments(int limit) {
        this.limit = limit;
    }

    /** See {@link StoreFiles#read}. */
    ByteBuffer read(Path file, long offset, ByteBuffer into) throws IOException {
        Open open = take(file);
        try {
            return StoreFiles.read(file, open.channel, offset, into);
        } finally {
            release(open);
        }
    }

    private synchronized Open take(Path file) throws IOException {
        Open open = listed.get(file);
        if (open == null) {
            if (listed.size() >= limit) {
                release(listed.pollFirstEntry().getValue());
            }
            open = new Open(StoreFiles.openExisting(file, 0, READ));
            listed.put(file, open);
        }
        open.users++;
        return open;
    }

    private synchronized void release(Open open) throws IOException {
        if (--open.users == 0) {
            open.channel.close();
        }
    }

    /** The file stays open until the reads that are under way have ended. */
    synchronized void close(Path file) throws IOException {
        Open open = listed.remove(file);
        if (open != null) {
            release(open);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        while (!listed.isEmpty()) {
            release(listed.pollFirstEntry().getValue());
        }
    }
}
