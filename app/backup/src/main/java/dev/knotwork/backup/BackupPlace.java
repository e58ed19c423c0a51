package dev.knotwork.backup;

import java.io.IOException;
import java.util.Map;

/**
 * Where backups are kept: objects with names of the form {@code KIND/NAME}. A write is durable when it returns, and leaves all
 * of an object or none. Any number of threads may call it.
 */
public interface BackupPlace extends AutoCloseable {
    /** The place has refused an object, as when it is full. */
    final class Unwritten extends IOException {
        private static final long serialVersionUID = 1;

        Unwritten(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** The length of each object of this kind, by its whole name. */
    Map<String, Long> list(String kind) throws IOException;

    /** @throws java.nio.file.NoSuchFileException if there is none */
    byte[] read(String name) throws IOException;

    void write(String name, byte[] bytes) throws IOException;

    /** Writes an object unless there is one of that name, and returns whether it did. */
    boolean create(String name, byte[] bytes) throws IOException;

    /** Does nothing if there is none. */
    void delete(String name) throws IOException;

    @Override
    default void close() {}
}
