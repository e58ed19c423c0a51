package dev.knotwork.values.fields;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Gives class files as they were compiled. */
public interface ClassFiles {
    Optional<byte[]> read(String internalName);

    /** As one class's loader finds them. */
    static ClassFiles seenFrom(Class<?> from) {
        return name -> {
            try (InputStream file = from.getResourceAsStream("/" + name + ".class")) {
                return file == null ? Optional.empty() : Optional.of(file.readAllBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }
}
