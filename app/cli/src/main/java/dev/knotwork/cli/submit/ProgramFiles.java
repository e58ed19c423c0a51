package dev.knotwork.cli.submit;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.parcel.Listing;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Launch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.Attributes;

/** A jar, and the libraries that its manifest names. They keep their whole paths, so that those names still fit. Of a folder, it has only what `run` would send. */
final class ProgramFiles {
    private final Listing listing = new Listing(Path.of("/"), List.of());
    private final Set<Path> seen = new HashSet<>();
    private final ClassPath classPath = new ClassPath();

    private ProgramFiles() {}

    /** Throws unless {@code run} would find a main class. */
    static Listing of(Path jar, String mainClass) throws IOException {
        if (Files.isDirectory(jar) || jar.toString().endsWith(".java")) {
            throw new KnotworkException("submit takes a jar. Build one with `jar --create --main-class NAME`.");
        }
        Launch launch = Launch.of(jar, null, mainClass);
        if (launch.read().mainClass().isEmpty()) {
            throw new KnotworkException(launch.explainMissingMain());
        }
        ProgramFiles files = new ProgramFiles();
        files.classPath.add(jar);
        files.add(jar.toRealPath());
        return InputFiles.whole(files.listing);
    }

    private void add(Path library) throws IOException {
        if (Files.isDirectory(library)) {
            listing.addAs(library.resolve(ClassPath.PACKED), classPath.archiveOf(library));
        } else if (seen.add(library)) {
            listing.addAs(library, library);
            for (String name :
                    ClassPath.attribute(library, Attributes.Name.CLASS_PATH).split("\\s+", -1)) {
                if (!name.isEmpty()) {
                    addNamed(library, name);
                }
            }
        }
    }

    private void addNamed(Path jar, String name) throws IOException {
        Path library = ClassPath.inManifest(jar, name)
                .map(entry -> entry.path().normalize())
                .orElse(null);
        if (library == null || !Files.exists(library)) {
            return;
        }
        if (name.startsWith("/") || name.matches("(?i)file:.*")) {
            throw new KnotworkException(jar + " names " + name
                    + " in its Class-Path, where a worker would not find it. Name it by a relative path.");
        }
        add(library);
    }
}
