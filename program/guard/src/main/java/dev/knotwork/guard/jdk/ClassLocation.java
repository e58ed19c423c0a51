package dev.knotwork.guard.jdk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;

/** Finds the jar or folder that one of Knotwork's own classes is in. */
public final class ClassLocation {
    private ClassLocation() {}

    /**
     * A class's code source will not do. For a class from the JVM's cache, that is where the jar was when the cache was
     * written, or null if the installation has moved since.
     */
    public static Path of(Class<?> type) throws IOException {
        String name = type.getName().replace('.', '/') + ".class";
        URL url = requireNonNull(type.getResource("/" + name), name);
        try {
            if (url.openConnection() instanceof JarURLConnection entry) {
                return Path.of(entry.getJarFileURL().toURI());
            }
            Path file = Path.of(url.toURI());
            return file.getRoot()
                    .resolve(file.subpath(0, file.getNameCount() - Path.of(name).getNameCount()));
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }
}
