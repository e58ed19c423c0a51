package dev.knotwork.store.base;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;

/** Names the store's files, and decides when one may go. */
public final class Folder {
    public static final String MANIFEST = "manifest-";

    private static final Pattern NAME = Pattern.compile("(manifest|log|run)-[0-9a-f]{16}|log-[0-9a-f]{16}\\.shared");

    private final Path dir;

    @GuardedBy("this")
    private Set<Path> pinned = Set.of();

    @GuardedBy("this")
    private final Set<Path> retired = new HashSet<>();

    public Folder(Path dir) {
        this.dir = dir.toAbsolutePath();
    }

    public static boolean isOwnName(String name) {
        return NAME.matcher(name).matches();
    }

    public Path dir() {
        return dir;
    }

    public Path manifest(long sequence) {
        return file(MANIFEST, sequence);
    }

    public Path segment(long start) {
        return file("log-", start);
    }

    /** A second name for a file of the replicated log. */
    public Path sharedSegment(long start) {
        return dir.resolve(segment(start).getFileName() + ".shared");
    }

    public Path run(long id) {
        return file("run-", id);
    }

    private Path file(String kind, long number) {
        return dir.resolve(kind + HexFormat.of().toHexDigits(number));
    }

    /** These are the files of the last checkpoint, which a crash returns to. No {@link #sweep} deletes them. */
    public synchronized void pin(Set<Path> files) {
        pinned = files;
    }

    public synchronized boolean hasPinned(Collection<Path> files) {
        return pinned.containsAll(files);
    }

    /** The store no longer reads this file. A later {@link #sweep} deletes it. */
    public synchronized void retire(Path file) {
        retired.add(file);
    }

    /** Deletes the retired files that the checkpoint does not need. That can be slow, so it holds no lock meanwhile. */
    public void sweep() throws IOException {
        for (Path file : takeUnneeded()) {
            Files.deleteIfExists(file);
        }
    }

    private synchronized Set<Path> takeUnneeded() {
        Set<Path> unneeded = new HashSet<>(retired);
        unneeded.removeAll(pinned);
        retired.removeAll(unneeded);
        return unneeded;
    }
}
