package dev.knotwork.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.SyncedEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Writes entries into files as the replicated log does. */
final class EntryFiles {
    private final Path dir;
    private int number;

    EntryFiles(Path dir) throws IOException {
        this.dir = Files.createDirectories(dir);
    }

    void beginFile() {
        number++;
    }

    SyncedEntry write(ByteBuffer entry) throws IOException {
        byte[] record = new byte[Frame.PADDING_BYTES + entry.remaining()];
        Arrays.fill(record, (byte) 7);
        entry.get(0, record, Frame.PADDING_BYTES, entry.remaining());
        Path file = Files.write(dir.resolve("entries" + number), record, CREATE, APPEND);
        return new SyncedEntry(file, Files.size(file) - entry.remaining());
    }
}
