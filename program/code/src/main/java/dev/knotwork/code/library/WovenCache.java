package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Library classes as they are after weaving, in one entry of the {@link CodeCache}. Each is a file that starts with its
 * checksum, and is not synced: one that is missing or damaged is just woven again.
 */
public final class WovenCache {
    private final File folder;

    /** @param key a digest of all that weaving depends on, but for the name of the class */
    public WovenCache(Key key) throws IOException {
        folder = CodeCache.shared()
                .createFolder(CodeCache.shared().hold(key, this))
                .toFile();
    }

    public byte[] get(String className, Supplier<byte[]> weave) {
        File file = new File(folder, Key.ofContent(className.getBytes(UTF_8)).toString());
        byte[] bytes = file.exists() ? read(file) : null;
        if (bytes == null) {
            bytes = weave.get();
            write(file, bytes);
        }
        return bytes;
    }

    private static byte @Nullable [] read(File file) {
        try (InputStream in = new FileInputStream(file)) {
            byte[] sum = in.readNBytes(Integer.BYTES);
            byte[] bytes = in.readAllBytes();
            return bytes.length > 0 && Arrays.equals(sum, checksum(bytes)) ? bytes : null;
        } catch (IOException unreadable) {
            return null;
        }
    }

    private static void write(File file, byte[] bytes) {
        File draft = new File(
                file + "." + Long.toHexString(ThreadLocalRandom.current().nextLong()));
        try (OutputStream out = new FileOutputStream(draft)) {
            out.write(checksum(bytes));
            out.write(bytes);
        } catch (IOException _) {
            // A full disk only costs the next process some time.
        }
        var _ = draft.renameTo(file) || draft.delete();
    }

    private static byte[] checksum(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) sum.getValue()).array();
    }
}
