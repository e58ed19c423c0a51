package dev.knotwork.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.Cache;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Appends to this process's own file in a record's folder. Nothing is buffered, so a killed process loses nothing. It is
 * listed in {@code META-INF/knotwork/caches}, so that functions may use it, and need not wait for their turn.
 */
public final class Recorder {
    static final String SUFFIX = ".events";

    /** It differs in every process, and no answer depends on it. */
    @Cache
    private static final String FILE = ProcessHandle.current().pid() + "-" + UUID.randomUUID() + SUFFIX;

    private final Path dir;

    public Recorder(Path dir) {
        this.dir = dir;
    }

    /** The clock of every record. */
    public static long now() {
        return System.currentTimeMillis();
    }

    /** Lets an ordinary function draw, on purpose against the promise that this class's listing makes. */
    public static int random() {
        return ThreadLocalRandom.current().nextInt();
    }

    /** Records something that is about no call. */
    public void note(Event.Type type, String text) {
        add(type, 0, "", "", text);
    }

    public void add(Event.Type type, long since, String request, String call, String text) {
        append(FILE, new Event(now(), type, since, request, call, text).toLine());
    }

    /** Adds to a file in the record's folder. */
    public void append(String file, String text) {
        try {
            var _ = dir.toFile().mkdirs();
            try (OutputStream out = new FileOutputStream(dir.resolve(file).toFile(), true)) {
                out.write(text.getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
