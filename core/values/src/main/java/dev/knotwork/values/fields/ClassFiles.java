package dev.knotwork.values.fields;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Reads class files as they were compiled. */
final class ClassFiles {
    private ClassFiles() {}

    /** The file of a class, as another class's loader finds it. */
    static Optional<byte[]> seenFrom(Class<?> from, String internalName) {
        try (InputStream file = from.getResourceAsStream("/" + internalName + ".class")) {
            return file == null ? Optional.empty() : Optional.of(file.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
