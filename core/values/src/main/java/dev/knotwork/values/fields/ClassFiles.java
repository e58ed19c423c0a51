package dev.knotwork.values.fields;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A class loader that has its class files at hand. As a resource, each would cost a URL and a check of its jar. */
public interface ClassFiles {
    /** The file as it was compiled, or null if it is another loader's. */
    byte @Nullable [] classFile(String internalName);

    /** The file of a class, as another class's loader finds it. */
    static Optional<byte[]> seenFrom(Class<?> from, String internalName) {
        byte[] own = from.getClassLoader() instanceof ClassFiles files ? files.classFile(internalName) : null;
        if (own != null) {
            return Optional.of(own);
        }
        try (InputStream file = from.getResourceAsStream("/" + internalName + ".class")) {
            return file == null ? Optional.empty() : Optional.of(file.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
