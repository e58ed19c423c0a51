package dev.knotwork.code.library;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Tells whether the cache's copy of a jar is sound. A digest is slow in a new JVM. So once a copy has matched its digest,
 * two checksums of the same bytes are kept, and a copy that has those is sound too.
 */
final class ArchiveCheck implements CheckedFile.Check {
    private static final String SUMS = "checksums";

    private static final class Summed extends CheckedInputStream {
        Summed(File file) throws IOException {
            super(new CheckedInputStream(new FileInputStream(file), new CRC32()), new CRC32C());
        }

        /** Those of the whole file. */
        byte[] sums() throws IOException {
            transferTo(OutputStream.nullOutputStream());
            return ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt((int) getChecksum().getValue())
                    .putInt((int) ((CheckedInputStream) in).getChecksum().getValue())
                    .array();
        }
    }

    private final Key digest;
    private final WovenCache kept;

    ArchiveCheck(Key digest, WovenCache kept) {
        this.digest = digest;
        this.kept = kept;
    }

    @Override
    public boolean accepts(File file) throws IOException {
        byte[] known = kept.find(SUMS);
        if (known != null) {
            try (Summed in = new Summed(file)) {
                if (Arrays.equals(known, in.sums())) {
                    return true;
                }
            }
        }
        try (Summed in = new Summed(file)) {
            boolean isSound = Content.keyOf(in).equals(digest);
            if (isSound) {
                kept.put(SUMS, in.sums());
            }
            return isSound;
        }
    }
}
