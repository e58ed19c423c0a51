package dev.knotwork.code.library;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The libraries that this process has in use, and what a path in the {@link CodeCache} is to them. */
public final class Libraries {
    static final Cache<Library.Id, Library> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private Libraries() {}

    /** Mends a file or folder of the cache that a program is about to read, by a path that it may have had for long. */
    public static void mend(Path path) throws IOException {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (path.equals(library.archive.path)) {
                library.jar();
            } else if (folder != null) {
                folder.mend(path);
            }
        }
    }

    /** The same for a file whose content is about to be read, which a disk can damage and leave the attributes alone. */
    public static void recheck(Path path) throws IOException {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (path.equals(library.archive.path)) {
                library.archive.distrust();
            } else if (folder != null) {
                folder.distrust(path);
            }
        }
        mend(path);
    }

    /** Whether a path in the cache is a library, or a name within one. */
    public static boolean isInAny(Path path) {
        return IN_USE.asMap().values().stream().anyMatch(library -> {
            UnpackedFolder folder = library.unpacked;
            return path.equals(library.archive.path) || (folder != null && path.startsWith(folder.root));
        });
    }

    /** Whether a path in the cache is a library's jar. */
    public static boolean isArchive(Path path) {
        return IN_USE.asMap().values().stream().anyMatch(library -> path.equals(library.archive.path));
    }

    /** The name of the library whose jar has this real path. */
    public static Optional<String> nameOfArchive(Path real) {
        return IN_USE.asMap().values().stream()
                .filter(library -> real.endsWith(CodeCache.shared().root().relativize(library.archive.path)))
                .map(library -> library.id().name())
                .findAny();
    }

    /** The resource that a path in the cache stands for, if it lies in a library's folder. */
    public static Optional<String> nameOf(Path path) {
        return IN_USE.asMap().values().stream()
                .flatMap(library -> Stream.ofNullable(library.unpacked))
                .filter(folder -> path.startsWith(folder.root))
                .map(folder -> folder.root.relativize(path).toString())
                .findAny();
    }

    /** The {@link ClosedEntries#refusal} for a path in the cache. */
    public static Optional<String> refusalAt(Path path) {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (folder != null && path.startsWith(folder.root)) {
                return library.closed.refusal(folder.root.relativize(path).toString());
            }
        }
        return Optional.empty();
    }

    /** The JDK keeps a jar open for ever once a URL in it has been read, which would be one for each version. */
    static void closeUnusedJar(URL root) {
        if (IN_USE.asMap().values().stream().noneMatch(library -> library.isAt(root))) {
            closeCachedJar(root);
        }
    }

    static void closeCachedJar(URL root) {
        try {
            ((JarURLConnection) root.openConnection()).getJarFile().close();
        } catch (IOException _) {
            // It is not open, and has been removed.
        }
    }
}
