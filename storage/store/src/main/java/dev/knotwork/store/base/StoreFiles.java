package dev.knotwork.store.base;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** File operations that finish what they start, and that take missing bytes for damage. */
public final class StoreFiles {
    /** Writers sync this often, so that no sync is long, whether ours or the Raft log's on the same disk. */
    public static final int SYNC_BYTES = 8 * 1024 * 1024;

    private StoreFiles() {}

    /** Opens a file that must exist with at least this length. */
    public static FileChannel openExisting(Path file, long length, OpenOption... options) throws IOException {
        try {
            FileChannel channel = FileChannel.open(file, options);
            if (channel.size() < length) {
                channel.close();
                throw cutShort(file);
            }
            return channel;
        } catch (NoSuchFileException e) {
            throw new CorruptStoreException(file + " is missing");
        }
    }

    /** Fills a buffer whose position is 0, and flips it. */
    public static ByteBuffer read(Path file, FileChannel channel, long offset, ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            if (channel.read(into, offset + into.position()) < 0) {
                throw cutShort(file);
            }
        }
        return into.flip();
    }

    /** Writes at the channel's position. The last buffer must not be empty. */
    public static void write(FileChannel channel, ByteBuffer... buffers) throws IOException {
        while (buffers[buffers.length - 1].hasRemaining()) {
            channel.write(buffers);
        }
    }

    /** Writes a buffer whose position is 0, and leaves the channel's position alone. */
    public static void writeAt(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
    }

    public static void syncDirectory(Path dir) throws IOException {
        try (FileChannel channel = FileChannel.open(dir, READ)) {
            sync(dir, channel, true);
        }
    }

    /** Makes a file's contents durable. */
    public static void sync(Path file, FileChannel channel) throws IOException {
        sync(file, channel, false);
    }

    private static void sync(Path file, FileChannel channel, boolean metadata) throws IOException {
        try {
            channel.force(metadata);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new FailedSyncException(file, e);
        }
    }

    private static CorruptStoreException cutShort(Path file) {
        return new CorruptStoreException(file + " is cut short");
    }
}
