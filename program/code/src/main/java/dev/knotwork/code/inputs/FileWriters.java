package dev.knotwork.code.inputs;

import dev.knotwork.code.library.CodeCache;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a call was the only one on this machine that wrote to a file, from its first write to its end. Nobody
 * waits, since many calls may rightly write to one log.
 *
 * <p>The workers share a register, in which a file has a range of locks by its path. A writer locks one byte of it, and
 * finds an earlier writer by that one's lock. Only then does it change the token in the file's slot, by which the earlier
 * one learns of it. So files that merely share a slot do not disturb each other.
 */
final class FileWriters {
    private static final int SLOTS = 1 << 20;
    private static final long RANGES = 1L << 40;
    private static final long RANGE = 1L << 22;

    /** This process's byte in every range. The first range begins after the tokens. */
    private static final long PLACE = ThreadLocalRandom.current().nextLong(1, RANGE - 1);

    private static final Map<Long, Held> HELD = new HashMap<>();
    private static @Nullable RandomAccessFile register;

    private static final class Held {
        @Nullable
        FileLock lock;

        int writers;
    }

    /** One call's use of one file. */
    record Turn(long range, long token, boolean beganAlone, boolean followsCopy) {
        /** Returns whether it was alone throughout. */
        boolean end() {
            return FileWriters.end(this);
        }
    }

    private FileWriters() {}

    /**
     * @param call a hash of the call's key
     * @param hasTenure whether it has a {@link Tenure}, so that no other copy of that call has
     */
    static synchronized Turn begin(Path file, long call, boolean hasTenure) {
        long range = Math.floorMod(FileChanges.nameOf(file), RANGES);
        long start = (long) SLOTS * Long.BYTES + range * RANGE;
        Held held = HELD.computeIfAbsent(range, _ -> new Held());
        held.writers++;
        try {
            long token = tokenOf(range);
            if (held.lock == null) {
                // That fails only while another writer looks, which then finds the token changed.
                held.lock = register().getChannel().tryLock(start + PLACE, 1, false);
            }
            boolean isAlone = held.lock != null
                    && held.writers == 1
                    && isFree(start, PLACE)
                    && isFree(start + PLACE + 1, RANGE - PLACE - 1);
            // This slot names the call that began alone, until the token changes.
            long firstWriter = SLOTS + range % SLOTS;
            if (isAlone) {
                write(firstWriter, call ^ token);
            } else if (hasTenure && call != 0 && held.lock != null && read(firstWriter) == (call ^ token)) {
                return new Turn(range, token, true, true);
            } else {
                write(range % SLOTS, ThreadLocalRandom.current().nextLong());
            }
            return new Turn(range, token, isAlone, false);
        } catch (IOException _) {
            return new Turn(range, 0, false, false);
        }
    }

    private static long tokenOf(long range) throws IOException {
        return read(range % SLOTS);
    }

    private static void write(long slot, long value) throws IOException {
        at(slot).write(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }

    /** A slot that nobody has written has zero, also beyond the register's end. */
    private static long read(long slot) throws IOException {
        byte[] token = new byte[Long.BYTES];
        return at(slot).read(token) < 0 ? 0 : ByteBuffer.wrap(token).getLong();
    }

    private static boolean isFree(long position, long size) throws IOException {
        try (FileLock lock = register().getChannel().tryLock(position, size, true)) {
            return lock != null;
        }
    }

    private static synchronized boolean end(Turn turn) {
        Held held = HELD.get(turn.range);
        try {
            if (held != null && --held.writers == 0) {
                HELD.remove(turn.range);
                if (held.lock != null) {
                    held.lock.release();
                }
            }
            return turn.beganAlone && tokenOf(turn.range) == turn.token;
        } catch (IOException _) {
            return false;
        }
    }

    private static RandomAccessFile at(long slot) throws IOException {
        register().seek(slot * Long.BYTES);
        return register();
    }

    private static RandomAccessFile register() throws IOException {
        if (register == null) {
            register = new RandomAccessFile(
                    CodeCache.shared().root().resolve("writers").toFile(), "rw");
        }
        return register;
    }
}
