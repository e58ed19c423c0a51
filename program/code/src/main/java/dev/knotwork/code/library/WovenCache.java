package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Woven classes, or other things that were worked out from class files, in one entry of the {@link CodeCache}. Each is a file
 * that starts with its checksum, and is not synced: one that is missing or damaged is just made again.
 */
public final class WovenCache {

    private final File folder;

    /** @param key a digest of all that weaving depends on, but for the name of the class */
    public WovenCache(Key key) throws IOException {
        folder = CodeCache.shared()
                .createFolder(CodeCache.shared().hold(key, this))
                .toFile();
    }

    public byte[] get(String name, Supplier<byte[]> make) {
        byte[] bytes = find(name);
        if (bytes == null) {
            bytes = make.get();
            put(name, bytes);
        }
        return bytes;
    }

    byte @Nullable [] find(String name) {
        File file = fileOf(name);
        return file.exists() ? read(file) : null;
    }

    void put(String name, byte[] bytes) {
        write(fileOf(name), bytes);
    }

    private File fileOf(String name) {
        return new File(folder, Key.ofContent(name.getBytes(UTF_8)).toString());
    }

    /** The same for a list of texts. */
    public List<String> texts(String name, Supplier<List<String>> search) {
        byte[] stored = get(name, () -> Stored.bytes(out -> Stored.writeTexts(out, search.get())));
        try {
            return Stored.readTexts(new DataInputStream(new ByteArrayInputStream(stored)));
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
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
