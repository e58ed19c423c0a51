package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.guard.runtime.Scope;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * When a function on this machine last made or removed a file. Such a file is the functions' own work, of which the
 * caller's disk need know nothing.
 *
 * <p>The workers share a register of a fixed size, in which a later file can displace an earlier one. A file that is
 * not in it counts as the user's.
 */
final class FileChanges {
    private static final int SLOTS = 1 << 20;
    private static final int SLOT_BYTES = 2 * Long.BYTES;

    private static @Nullable RandomAccessFile register;

    record Change(long millis, boolean isRemoval) {}

    private FileChanges() {}

    static synchronized void note(Path file, boolean isRemoval) {
        long name = nameOf(file);
        long now = System.currentTimeMillis();
        try {
            slotOf(name)
                    .write(ByteBuffer.allocate(SLOT_BYTES)
                            .putLong(name)
                            .putLong(isRemoval ? -now : now)
                            .array());
        } catch (IOException _) {
            // It counts as the user's.
        }
    }

    /** This is Knotwork's own work, even in the middle of a lambda that is only being tried. */
    static synchronized @Nullable Change last(Path file) {
        Scope scope = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            long name = nameOf(file);
            ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
            if (slotOf(name).read(slot.array()) < SLOT_BYTES || slot.getLong() != name) {
                return null;
            }
            long millis = slot.getLong();
            return new Change(Math.abs(millis), millis < 0);
        } catch (IOException _) {
            return null;
        } finally {
            scope.exit();
        }
    }

    static long nameOf(Path file) {
        return new Digest().add(file.toString()).finish().low();
    }

    private static RandomAccessFile slotOf(long name) throws IOException {
        if (register == null) {
            register = new RandomAccessFile(
                    CodeCache.shared().root().resolve("changes").toFile(), "rw");
        }
        register.seek((long) Math.floorMod(name, SLOTS) * SLOT_BYTES);
        return register;
    }
}
