package dev.knotwork.code.inputs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes back what a body does to files in a run that plain Java would not make. Its owner guards it. */
final class UndoLog {
    private interface Step {
        void undo() throws IOException;
    }

    private final List<Step> steps = new ArrayList<>();

    /** The files that have a step since a folder last moved. */
    private final Set<Path> noted = new HashSet<>();

    private @Nullable IOException failure;

    /** Comes before any change of what is at this real path. */
    void beforeChange(Path file) {
        if (!noted.add(file)) {
            return;
        }
        try {
            if (!Files.exists(file, NOFOLLOW_LINKS)) {
                steps.add(() -> remove(file));
            } else if (Files.isDirectory(file, NOFOLLOW_LINKS)) {
                steps.add(() -> Files.createDirectories(file));
            } else if (Files.isRegularFile(file, NOFOLLOW_LINKS) || Files.isSymbolicLink(file)) {
                Path copy = Files.createTempFile("knotwork-undo", null);
                Files.copy(file, copy, REPLACE_EXISTING, COPY_ATTRIBUTES, NOFOLLOW_LINKS);
                steps.add(() -> restore(copy, file));
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    /** Comes after {@link #beforeChange} for both names. A folder is moved back, since it may be too large to copy. */
    void beforeMove(Path from, Path to) {
        if (Files.isDirectory(from, NOFOLLOW_LINKS)) {
            noted.clear();
            steps.add(() -> {
                if (!Files.exists(from, NOFOLLOW_LINKS)) {
                    Files.move(to, from);
                }
            });
        }
    }

    /** Takes back as much as it can, and then throws if that was not all. */
    void undo() throws IOException {
        for (Step step : steps.reversed()) {
            try {
                step.undo();
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private static void remove(Path file) throws IOException {
        try {
            Files.deleteIfExists(file);
        } catch (DirectoryNotEmptyException _) {
            // What is left in it is somebody else's.
        }
    }

    /** A file that is still there keeps its inode, since a caller may have it open. */
    private static void restore(Path copy, Path file) throws IOException {
        if (Files.isSymbolicLink(copy) || !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            Files.move(copy, file, REPLACE_EXISTING);
            return;
        }
        try {
            if (Files.mismatch(copy, file) >= 0) {
                try (OutputStream out = Files.newOutputStream(file)) {
                    Files.copy(copy, out);
                }
            }
            if (!Files.getPosixFilePermissions(file).equals(Files.getPosixFilePermissions(copy))) {
                Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(copy));
            }
        } finally {
            Files.delete(copy);
        }
    }
}
