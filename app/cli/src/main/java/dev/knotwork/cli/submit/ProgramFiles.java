package dev.knotwork.cli.submit;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.EnvironmentProbe;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Launch;
import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** A jar, and the libraries that its manifest names. They keep their whole paths, so that those names still fit. */
final class ProgramFiles {
    private final FileListing listing = new FileListing(Path.of("/"), List.of());
    private final Set<Path> seen = new HashSet<>();
    private final Set<Path> folders = new LinkedHashSet<>();

    /** The real paths of the libraries, of the folders that could come to be one, and of whatever a link in a folder leads to. */
    private final Set<Path> reached = new TreeSet<>();

    private final ClassPath classPath = new ClassPath();

    private final Launch.Read read;
    private @Nullable EnvironmentProbe probe;

    private ProgramFiles(Launch.Read read) {
        this.read = read;
    }

    /** Throws unless {@code run} would find a main class. */
    static ProgramFiles of(Path jar, String mainClass) throws IOException {
        if (Files.isDirectory(jar) || jar.toString().endsWith(".java")) {
            throw new KnotworkException("submit takes a jar. Build one with `jar --create --main-class NAME`.");
        }
        Launch launch = Launch.of(jar, null, mainClass);
        Launch.Read read = launch.read();
        if (read.mainClass().isEmpty()) {
            throw new KnotworkException(launch.explainMissingMain());
        }
        ProgramFiles files = new ProgramFiles(read);
        files.classPath.add(jar);
        files.add(jar.toRealPath());
        for (Path folder : files.folders) {
            files.addFolder(folder);
        }
        return files;
    }

    /** Whether its authors' code has this string. */
    boolean names(String text) {
        if (probe == null) {
            probe = EnvironmentProbe.of(
                    new Classes(read.mainClass(), read.found().path().withPayload()));
        }
        return probe.isNamed(text);
    }

    FileListing listing() {
        return InputFiles.whole(listing);
    }

    /** The paths from a working folder of all in it that the class path reaches. That is the empty one if it reaches the folder. */
    List<String> pathsIn(Path working) {
        return reached.stream()
                .filter(path -> path.startsWith(working) || working.startsWith(path))
                .map(path ->
                        working.startsWith(path) ? "" : working.relativize(path).toString())
                .toList();
    }

    /** Functions get the archive, and {@code main} the files. Nothing could keep it from overlooking one that stayed behind. */
    private void addFolder(Path folder) throws IOException {
        Path real = folder.toRealPath();
        classPath.firstWithheldIn(real).ifPresent(name -> {
            throw new KnotworkException(UserText.printable("The class path has the folder " + folder + ", and " + name)
                    + " there would not be uploaded, since it is hidden or private, or is no resource of the program's."
                    + " Move it away, or have Class-Path name a folder that holds only the program's resources.");
        });
        Path archive = classPath.archiveOf(real);
        listing.addAs(ClassPath.packedBeside(folder), archive);
        listing.addAs(folder, folder);
        try (ZipFile sent = new ZipFile(archive.toFile())) {
            for (ZipEntry entry : Collections.list(sent.entries())) {
                Path path = folder.resolve(entry.getName());
                if (Files.exists(path)) {
                    listing.addAs(path, path);
                    if (!path.toRealPath().startsWith(real)) {
                        reached.add(path.toRealPath());
                    }
                }
            }
        }
    }

    private void add(Path library) throws IOException {
        reached.add(library.toRealPath());
        if (Files.isDirectory(library)) {
            folders.add(library);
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
        if (library != null && name.endsWith("/") && !Files.exists(library)) {
            reached.add(library);
        }
        if (library == null || !ClassPath.isLibrary(library)) {
            return;
        }
        if (name.startsWith("/") || name.matches("(?i)file:.*")) {
            throw new KnotworkException(jar + " names " + name
                    + " in its Class-Path, where a worker would not find it. Name it by a relative path.");
        }
        add(library);
    }
}
