package dev.knotwork.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.Cache;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;

/** Appends to this process's own file in a record's folder. Nothing is buffered, so a killed process loses nothing. */
public final class Recorder {
    static final String SUFFIX = ".events";

    /** It differs in every process, and no answer depends on it. */
    @Cache
    private static final String FILE = ProcessHandle.current().pid() + "-" + UUID.randomUUID() + SUFFIX;

    private final Path dir;

    public Recorder(Path dir) {
        this.dir = dir;
    }

    /** Records something that is about no call. */
    public void note(Event.Type type, String text) {
        add(type, 0, "", "", text);
    }

    public void add(Event.Type type, long since, String request, String call, String text) {
        Event event = new Event(System.currentTimeMillis(), type, since, request, call, text);
        try {
            // A first answer that asked whether the folder exists would wait for its turn.
            var _ = dir.toFile().mkdirs();
            try (OutputStream out = new FileOutputStream(dir.resolve(FILE).toFile(), true)) {
                out.write(event.toLine().getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
