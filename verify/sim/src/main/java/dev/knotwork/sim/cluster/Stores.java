package dev.knotwork.sim.cluster;

import dev.knotwork.replication.folder.Disk;
import dev.knotwork.store.ResultStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real stores in a temporary folder, which goes when they are closed. */
public final class Stores implements Closeable {
    /** No trial fills this, so nothing is merged on another thread, and a seed keeps its one history. */
    private static final long MEMORY_BYTES = 4 << 20;

    private final Path dir;
    private final List<ResultStore> opened = new ArrayList<>();

    public Stores() throws IOException {
        dir = Files.createTempDirectory("knotwork-sim-");
    }

    ResultStore open() {
        try {
            opened.add(ResultStore.open(Files.createDirectory(dir.resolve("" + opened.size())), MEMORY_BYTES));
            return opened.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        for (ResultStore store : opened) {
            store.close();
        }
        Disk.deleteTree(dir);
    }
}
