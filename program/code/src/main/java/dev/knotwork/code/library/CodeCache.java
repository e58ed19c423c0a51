package dev.knotwork.code.library;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.guard.jdk.CacheFolder;
import dev.knotwork.values.Key;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder in which one user's processes on a machine keep jars, their indexes and their woven classes.
 *
 * <p>Each entry is a subfolder named by a digest of what it holds. Its files appear by atomic renames, so processes need
 * no lock to fill or read it, and each is checked before it is used ({@link CheckedFile}, {@link WovenCache}). So that
 * trimming spares what is in use, a process that uses an entry holds a shared lock on one byte of the file {@code lock},
 * chosen by the entry's name, and an entry is removed only under an exclusive lock on that byte. The locks end with
 * their process.
 */
public final class CodeCache {
    /** Entries that are not in use are removed, least recently used first, while there is more than this. */
    private static final long MAX_BYTES = 2L << 30;

    /** What the smallest entry counts for, which bounds their number. */
    private static final long LEAST_ENTRY_BYTES = 512 << 10;

    private static final Duration TRIM_EVERY = Duration.ofSeconds(20);

    /** A draft this old was left by a process that died. */
    private static final Duration DRAFT_LIFE = Duration.ofHours(1);

    /** The pattern of the paths of libraries' jars, from the root. */
    public static final String JARS = "[^/]+/archive/[^/]+";

    private static final String DRAFT = "draft-";
    private static final Cleaner CLEANER = Cleaner.create();

    /** Room to spare, for the folders and small files around a write. */
    private static final long SPARE_BYTES = 1 << 20;

    private static final int WRITE_TRIES = 3;

    @GuardedBy("CodeCache.class")
    private static @Nullable CodeCache shared;

    private static volatile BiConsumer<Long, IOException> unusable = (_, _) -> {};

    private interface Write<T> {
        T run() throws IOException;
    }

    private static final class Hold {
        final FileLock lock;
        int users;

        Hold(FileLock lock) {
            this.lock = lock;
        }
    }

    interface Filler {
        void fill(Path file) throws IOException;
    }

    /** A file of the cache is damaged, and could not be mended. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedException(Path file) {
            super(file + " does not match its digest, and no sound copy was at hand. Run the program again");
        }
    }

    private final Path root;
    private final FileChannel locks;
    private final Map<Key, Hold> holds = new HashMap<>();

    CodeCache(Path root) throws IOException {
        this.root = CacheFolder.open(root);
        locks = FileChannel.open(
                this.root.resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    public static synchronized CodeCache shared() {
        if (shared == null) {
            Path root = CacheFolder.chosen();
            try {
                shared = new CodeCache(root);
                CheckedEntries.install(shared.root);
            } catch (IOException e) {
                unusable.accept(SPARE_BYTES, e);
                throw new KnotworkException(
                        "Cannot keep jars in " + root + ": " + e + ". Set KNOTWORK_CACHE to a folder of your own.", e);
            }
        }
        return shared;
    }

    /** Sets who is told the bytes that the folder cannot take, and why, before a write fails. It need not return. */
    public static void whenUnusable(BiConsumer<Long, IOException> listener) {
        unusable = listener;
    }

    /** Fails unless so many bytes can be written to this process's cache, once all that is not in use has gone. */
    public static void requireRoom(long bytes) throws IOException {
        try {
            shared().makeRoom(bytes);
        } catch (KnotworkException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void makeRoom(long bytes) throws IOException {
        try {
            tryWriting(bytes);
        } catch (IOException full) {
            trim(0);
            tryWriting(bytes);
        }
    }

    private void tryWriting(long bytes) throws IOException {
        Path draft = newDraft();
        try (OutputStream out = new FileOutputStream(draft.resolve("trial").toFile())) {
            byte[] block = new byte[1 << 16];
            for (long left = bytes; left > 0; left -= block.length) {
                ThreadLocalRandom.current().nextBytes(block); // A file system may compress.
                out.write(block);
            }
        } finally {
            delete(draft);
        }
    }

    /** A write can also fail for what it writes. So the folder is to blame only if a plain file of that size fails too. */
    private <T> T withRoom(LongSupplier written, Write<T> write) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return write.run();
            } catch (IOException failure) {
                long bytes = written.getAsLong() + SPARE_BYTES;
                try {
                    makeRoom(bytes);
                } catch (IOException lacking) {
                    unusable.accept(bytes, lacking);
                    throw failure;
                }
                if (tries == WRITE_TRIES) {
                    throw failure;
                }
            }
        }
    }

    /** Makes a folder in the cache, with those above it. */
    Path createFolder(Path folder) throws IOException {
        return withRoom(() -> 0, () -> Files.createDirectories(folder));
    }

    /** Every file of every program's jars and resources lies under this. */
    public Path root() {
        return root;
    }

    /** Where an entry is, or would be. */
    public Path folder(Key entry) {
        return root.resolve(entry.toString());
    }

    /** Keeps an entry, present or future, from removal until {@code user} is unreachable. Returns its folder. */
    public Path hold(Key entry, Object user) throws IOException {
        while (!tryHold(entry)) {
            // Another process holds the exclusive lock, for the length of one rename.
            LockSupport.parkNanos(1_000_000);
        }
        CLEANER.register(user, () -> release(entry));
        withRoom(() -> 0, this::remakeRoot);
        var _ = folder(entry).toFile().setLastModified(System.currentTimeMillis());
        return folder(entry);
    }

    private synchronized boolean tryHold(Key entry) throws IOException {
        Hold hold = holds.get(entry);
        if (hold == null) {
            FileLock lock = lock(entry, true);
            if (lock == null) {
                return false;
            }
            hold = new Hold(lock);
            holds.put(entry, hold);
        }
        hold.users++;
        return true;
    }

    private synchronized void release(Key entry) {
        Hold hold = Objects.requireNonNull(holds.get(entry));
        if (--hold.users == 0) {
            holds.remove(entry);
            try {
                hold.lock.release();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private @Nullable FileLock lock(Key entry, boolean isShared) throws IOException {
        return locks.tryLock(entry.low() >>> 2, 1, isShared);
    }

    /** A new, empty folder, which the caller must {@link #delete}. */
    Path draft() throws IOException {
        return withRoom(() -> 0, this::newDraft);
    }

    private Path newDraft() throws IOException {
        return Files.createTempDirectory(remakeRoot(), DRAFT);
    }

    /** Somebody may have cleared the cache. */
    private Path remakeRoot() throws IOException {
        return Files.isDirectory(root) ? root : CacheFolder.open(root);
    }

    /** Makes a file appear whole. If processes race, they make equal files. */
    void replace(Path file, Filler filler) throws IOException {
        AtomicLong written = new AtomicLong();
        withRoom(written::get, () -> {
            Path draft = newDraft();
            Path made = draft.resolve("new");
            try {
                filler.fill(made);
                Files.createDirectories(file.getParent());
                return Files.move(made, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                written.set(made.toFile().length());
                delete(draft);
            }
        });
        withRoom(() -> 0, this::trimSoon);
    }

    /** Returns whether it has begun. */
    private synchronized boolean trimSoon() throws IOException {
        Path mark = root.resolve("trimmed");
        boolean due = isOlder(mark.toFile(), TRIM_EVERY);
        if (due) {
            Files.setLastModifiedTime(Files.write(mark, new byte[0]), FileTime.from(Instant.now()));
            Thread trimmer = Thread.ofPlatform()
                    .name("knotwork-cache")
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .unstarted(() -> trim(MAX_BYTES));
            trimmer.setContextClassLoader(null);
            trimmer.start();
        }
        return due;
    }

    /** Removes the least recently used entries beyond a size, except those that any process holds. */
    void trim(long maxBytes) {
        record Used(File folder, long time) {}
        List<Used> newestFirst = Arrays.stream(
                        Objects.requireNonNullElse(root.toFile().listFiles(File::isDirectory), new File[0]))
                .map(folder -> new Used(folder, folder.lastModified()))
                .sorted(Comparator.comparingLong(Used::time).reversed())
                .toList();
        long total = 0;
        for (Used used : newestFirst) {
            String name = used.folder.getName();
            try {
                if (name.matches("\\p{XDigit}{32}")) {
                    total += Math.max(LEAST_ENTRY_BYTES, size(used.folder.toPath()));
                    if (total > maxBytes) {
                        remove(new Key(
                                HexFormat.fromHexDigitsToLong(name, 0, 16),
                                HexFormat.fromHexDigitsToLong(name, 16, 32)));
                    }
                } else if (name.startsWith(DRAFT) && isOlder(used.folder, DRAFT_LIFE)) {
                    delete(used.folder.toPath());
                }
            } catch (IOException | UncheckedIOException _) {
                // Another process is trimming too, and took it away first.
            }
        }
    }

    private void remove(Key entry) throws IOException {
        // A full disk has no room for a new folder.
        Path trash = root.resolve(
                DRAFT + Long.toHexString(ThreadLocalRandom.current().nextLong()));
        try {
            synchronized (this) {
                try (FileLock lock = holds.containsKey(entry) ? null : lock(entry, false)) {
                    if (lock != null) {
                        Files.move(folder(entry), trash);
                    }
                }
            }
        } finally {
            delete(trash);
        }
    }

    private static boolean isOlder(File file, Duration age) {
        return System.currentTimeMillis() - file.lastModified() > age.toMillis();
    }

    private static long size(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.toList().reversed()) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }
}
