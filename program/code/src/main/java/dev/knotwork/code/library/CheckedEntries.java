package dev.knotwork.code.library;

import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.ZipEntries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Checks an entry of a cached jar each time that a program opens it, by a URL or in any other way. All of it is checked
 * first, since the program may read only a part.
 */
final class CheckedEntries implements ZipEntries.Check {
    /** A jar whose reader checks for itself. */
    static final class OwnJar extends JarFile {
        OwnJar(Path file, Runtime.Version version) throws IOException {
            super(file.toFile(), false, OPEN_READ, version);
        }
    }

    /** A larger entry is read twice, and not held. */
    private static final int MOST_HELD_BYTES = 64 << 10;

    private final ThreadLocal<Boolean> isChecked = ThreadLocal.withInitial(() -> false);
    private final String cache;

    private CheckedEntries(Path cache) {
        this.cache = cache + "/";
    }

    static void install(Path cache) {
        if (Guard.isInstalled()) {
            ZipEntries.checkWith(new CheckedEntries(cache));
        }
    }

    @Override
    public InputStream opened(InputStream in, ZipFile file, ZipEntry entry) throws IOException {
        if (!file.getName().startsWith(cache) || file instanceof OwnJar || entry.getCrc() < 0 || isChecked.get()) {
            return in;
        }
        try (CheckedInputStream summed = new CheckedInputStream(in, new CRC32())) {
            byte[] start = summed.readNBytes(MOST_HELD_BYTES);
            long more = start.length < MOST_HELD_BYTES ? 0 : summed.transferTo(OutputStream.nullOutputStream());
            if (summed.getChecksum().getValue() == entry.getCrc()) {
                return more == 0 ? new ByteArrayInputStream(start) : openAgain(file, entry);
            }
        } catch (IOException damaged) {
            // The same follows as after a wrong sum.
        }
        Path path = Path.of(file.getName());
        String name = entry instanceof JarEntry versioned ? versioned.getRealName() : entry.getName();
        Libraries.recheck(path);
        try (JarFile sound = new OwnJar(path, JarFile.baseVersion())) {
            return new ByteArrayInputStream(
                    sound.getInputStream(new ZipEntry(name)).readAllBytes());
        }
    }

    private InputStream openAgain(ZipFile file, ZipEntry entry) throws IOException {
        isChecked.set(true);
        try {
            return file.getInputStream(entry);
        } finally {
            isChecked.remove();
        }
    }
}
