package dev.knotwork.guard.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The patched JDK passes each stream of {@code ZipFile.getInputStream} through here. It checks no CRC itself. */
public final class ZipEntries {
    /** Gives the stream that the caller is to have. */
    public interface Check {
        InputStream opened(InputStream in, ZipFile file, ZipEntry entry) throws IOException;
    }

    private static volatile @Nullable Check check;

    private ZipEntries() {}

    public static void checkWith(Check installed) {
        check = installed;
    }

    public static @Nullable InputStream opened(@Nullable InputStream in, ZipFile file, ZipEntry entry)
            throws IOException {
        Check known = check;
        return known == null || in == null ? in : known.opened(in, file, entry);
    }
}
