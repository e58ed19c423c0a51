package dev.knotwork.code.library;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rule for all that leaves a client. Credentials and a cluster's data never go. What is hidden, or closed to all but its
 * owner, goes only if the user names it.
 */
public final class PrivateFiles {
    private static final int USUAL_UMASK = 0022;
    private static final int READ_BY_OTHERS = 0044;

    /** The permissions that this process's new files lack. */
    public static final int UMASK = umask();

    private PrivateFiles() {}

    /** Whether a folder holds a cluster's data or credentials. */
    static boolean isClusters(Path folder) {
        return (Files.exists(folder.resolve("cluster.json")) && Files.isDirectory(folder.resolve("logs")))
                || (Files.isRegularFile(folder.resolve("coordinator")) && Files.exists(folder.resolve("lock")))
                || hasCredentials(folder);
    }

    private static boolean hasCredentials(Path folder) {
        return Files.exists(folder.resolve("key.pem")) && Files.exists(folder.resolve("ca.pem"));
    }

    /** Whether it is the key of some credentials, or a part of a cluster's data, by whatever link it is reached. */
    public static boolean neverLeaves(Path file) throws IOException {
        Path real = file.toRealPath();
        // A user may keep the three files of their credentials among their others.
        return Stream.iterate(real.getParent(), Objects::nonNull, Path::getParent)
                .anyMatch(folder ->
                        isClusters(folder) && (!hasCredentials(folder) || real.equals(folder.resolve("key.pem"))));
    }

    /** Whether naming a folder is not enough to send this file in it. An empty one holds no secret. */
    public static boolean needsNaming(Path folder, Path file) throws IOException {
        for (Path step = file; step != null && !step.equals(folder); step = step.getParent()) {
            if (Files.isHidden(step) || isClosedToOthers(step)) {
                return Files.size(file) > 0;
            }
        }
        // A link may lead into a folder that is closed.
        Path realFolder = folder.toRealPath();
        for (Path step = file.toRealPath(); step != null && !realFolder.startsWith(step); step = step.getParent()) {
            if (isClosedToOthers(step)) {
                return Files.size(file) > 0;
            }
        }
        return false;
    }

    /** Under a mask that closes every new file, the mode marks none of them as private. */
    private static boolean isClosedToOthers(Path path) throws IOException {
        return (UMASK & READ_BY_OTHERS) != READ_BY_OTHERS
                && path.getFileSystem().supportedFileAttributeViews().contains("posix")
                && Collections.disjoint(Files.getPosixFilePermissions(path), Set.of(GROUP_READ, OTHERS_READ));
    }

    private static int umask() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith("Umask:"))
                    .mapToInt(line ->
                            Integer.parseInt(line.substring("Umask:".length()).strip(), 8))
                    .findFirst()
                    .orElse(USUAL_UMASK);
        } catch (IOException _) {
            return USUAL_UMASK;
        }
    }
}
