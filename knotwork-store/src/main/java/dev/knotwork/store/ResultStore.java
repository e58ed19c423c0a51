package dev.knotwork.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.values.Key;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's write-once map on one coordinator: a log of entries, with every value also on the heap. */
public final class ResultStore implements Closeable {
    /** The first bytes of a file in the folder. They do not change while the file exists. */
    public record Part(Path file, long length) {}

    private final Map<Key, byte[]> values = new ConcurrentHashMap<>();
    private final Path file;
    private final FileChannel log;
    private long openedAt = -1;

    private ResultStore(Path dir) throws IOException {
        file = Files.createDirectories(dir).resolve("log");
        log = FileChannel.open(file, CREATE, READ, WRITE);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        while (bytes.remaining() >= 12 && bytes.getInt(bytes.position()) <= bytes.remaining() - 12) {
            int length = bytes.getInt();
            openedAt = bytes.getLong();
            insert(bytes.slice(bytes.position(), length));
            bytes.position(bytes.position() + length);
        }
        log.truncate(bytes.position()).position(bytes.position());
    }

    public static ResultStore open(Path dir, long memoryBytes) throws IOException {
        return new ResultStore(dir);
    }

    /** The index of the last entry that the store held when it was opened, or -1. */
    public long openedAt() {
        return openedAt;
    }

    /** The value, or null if there is none. Any thread may call it. */
    public byte @Nullable [] get(Key key) throws IOException {
        return values.get(key);
    }

    /** Applies an entry, and gives the keys whose records lost to an earlier value. */
    public List<Key> apply(long index, ByteBuffer entry) throws IOException {
        ByteBuffer head = ByteBuffer.allocate(12).putInt(entry.remaining()).putLong(index);
        log.write(new ByteBuffer[] {head.flip(), entry.slice()});
        return insert(entry.slice());
    }

    private List<Key> insert(ByteBuffer entry) throws IOException {
        ByteBuffer body = Frame.read(entry, Frame.IN_ENTRY).body();
        List<Key> lost = new ArrayList<>();
        for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
            if (values.putIfAbsent(Records.key(body, at), Records.value(body, at)) != null) {
                lost.add(Records.key(body, at));
            }
        }
        return lost;
    }

    /** Makes all that is applied durable, and gives what another member must copy to open the same state. */
    public List<Part> checkpoint(long index) throws IOException {
        apply(index, ByteBuffer.wrap(new Batch().finish(0)));
        log.force(false);
        return List.of(new Part(file, log.size()));
    }

    /** How many results it holds. */
    public long count() {
        return values.size();
    }

    /** The size of its files. */
    public long diskBytes() {
        return file.toFile().length();
    }

    @Override
    public void close() throws IOException {
        log.close();
    }
}
