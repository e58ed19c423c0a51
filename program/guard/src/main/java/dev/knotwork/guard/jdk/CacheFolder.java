package dev.knotwork.guard.jdk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The folder in which a user's processes keep code that they will run. */
public final class CacheFolder {
    private CacheFolder() {}

    /** {@code KNOTWORK_CACHE}, or else {@code ~/.cache/knotwork}, or a temporary folder for a user with no home. */
    public static Path chosen() {
        String named = System.getenv("KNOTWORK_CACHE");
        if (named != null && !named.isEmpty()) {
            return Path.of(named);
        }
        Path home = Path.of(System.getProperty("user.home"));
        return Files.isWritable(home)
                ? home.resolve(".cache/knotwork")
                : Path.of(System.getProperty("java.io.tmpdir"), "knotwork-" + System.getProperty("user.name"));
    }

    /** Makes the folder if need be, and returns its real path. Another user's is refused, since they could plant code. */
    public static Path open(Path folder) throws IOException {
        if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        Path real = Files.createDirectories(folder).toRealPath();
        Path mine = Files.createTempFile(real, ".owner", "");
        boolean owned = Files.getOwner(mine).equals(Files.getOwner(real));
        Files.delete(mine);
        if (!owned) {
            throw new IOException(folder + " belongs to another user");
        }
        return real;
    }
}
