package dev.knotwork.worker.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which call last had the slot in a child process. It is a mapped file, so it outlives the child however that dies. */
final class Notebook {
    private static final int LABEL_BYTES = 400;

    /** @param mark that of its function, for {@link Distrust} */
    record Note(Key key, long run, long mark, String label) {}

    private final ByteBuffer page;

    Notebook(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            page = channel.map(FileChannel.MapMode.READ_WRITE, 0, Key.BYTES + 2 * Long.BYTES + LABEL_BYTES);
        }
    }

    void write(Key key, Attempt frame, String label) {
        page.clear()
                .putLong(key.high())
                .putLong(key.low())
                .putLong(frame.runId())
                .putLong(Distrust.markOf(frame));
        page.put(Arrays.copyOf(label.getBytes(UTF_8), LABEL_BYTES));
    }

    @Nullable
    Note read() {
        Key key = new Key(page.clear().getLong(), page.getLong());
        long run = page.getLong();
        long mark = page.getLong();
        String label = UTF_8.decode(page).toString().trim();
        return label.isEmpty() ? null : new Note(key, run, mark, label);
    }
}
