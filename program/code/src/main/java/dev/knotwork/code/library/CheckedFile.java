package dev.knotwork.code.library;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/**
 * A file in the {@link CodeCache} that is made again if it is damaged or gone. Its content is checked before this
 * process first uses it, and again whenever its attributes have changed.
 */
final class CheckedFile {
    interface Check {
        boolean accepts(File file) throws IOException;
    }

    record Stamp(@Nullable Object inode, long size, FileTime modified) {}

    final Path path;

    private final Check check;
    private final CodeCache.Filler filler;
    private volatile @Nullable Stamp checked;

    CheckedFile(Path path, Check check, CodeCache.Filler filler) {
        this.path = path;
        this.check = check;
        this.filler = filler;
    }

    /** Returns once the file is sound. The result changes whenever the file has. */
    Stamp mend() throws IOException {
        Stamp known = checked;
        return known != null && known.equals(stamp()) ? known : checkOrReplace();
    }

    /** Has the content checked again, since a disk can damage it and leave the attributes alone. */
    void distrust() {
        checked = null;
    }

    private synchronized Stamp checkOrReplace() throws IOException {
        Stamp found = stamp();
        if (found == null || !(found.equals(checked) || isSound())) {
            CodeCache.shared().replace(path, filler);
            found = stamp();
            if (found == null || !isSound()) {
                throw new CodeCache.DamagedException(path);
            }
        }
        checked = found;
        return found;
    }

    boolean isSound() {
        try {
            return check.accepts(path.toFile());
        } catch (IOException | UncheckedIOException unreadable) {
            return false;
        }
    }

    private @Nullable Stamp stamp() {
        try {
            BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
            return new Stamp(file.fileKey(), file.size(), file.lastModifiedTime());
        } catch (IOException gone) {
            return null;
        }
    }
}
