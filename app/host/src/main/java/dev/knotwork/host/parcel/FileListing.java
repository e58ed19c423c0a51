package dev.knotwork.host.parcel;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files and folders to store from one folder. It follows no link. */
public final class FileListing {
    private static final long MOST_BYTES = 16_000_000_000L;
    private static final int MOST_FILES = 100_000;
    private static final int MOST_FOLDERS = 200_000;

    /** The nanoseconds to which some kind of disk cuts a file's time. */
    private static final List<Long> GRAINS =
            List.of(1L, 100L, 1_000L, 1_000_000L, 10_000_000L, 1_000_000_000L, 2_000_000_000L);

    record Found(String path, Path file, Item.Kind kind, long bytes, long modifiedNanos, String mode) {}

    /** Why something cannot be stored. */
    public enum Reason {
        LINK("is a link"),
        SPECIAL("is neither a file nor a folder"),
        IN_PLACE_OF_INPUT("has become a link or a special file"),
        UNREADABLE("cannot be read"),
        BAD_NAME("has a name that is not text in this locale"),
        OUTSIDE("was written outside main's working folder"),
        TOO_MUCH("is past the limit of 16 GB, 100,000 files and 200,000 folders");

        private final String words;

        Reason(String words) {
            this.words = words;
        }

        public boolean losesData() {
            return this != LINK && this != SPECIAL;
        }
    }

    public record Omission(String path, Reason reason) {
        @Override
        public String toString() {
            return (path.isEmpty() ? "." : path) + " " + reason.words;
        }
    }

    private final Path root;
    private final Map<String, Item> before;
    private final NavigableMap<String, Found> found = new TreeMap<>();
    private final List<Omission> omissions = new ArrayList<>();
    private long bytes;
    private int folders;
    private boolean full;

    /** @param before what is left out unless it has been written to, even with the same bytes */
    public FileListing(Path root, List<Item> before) {
        this.root = root;
        this.before = before.stream().collect(Collectors.toMap(Item::path, item -> item, (first, _) -> first));
    }

    /** Adds a file in the root, or a folder with all that it holds. */
    public FileListing add(Path start) throws IOException {
        Files.walkFileTree(start, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
                return folder.equals(root) ? FileVisitResult.CONTINUE : visitFile(folder, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                add(root.relativize(file), file, attributes);
                return full ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
            }

            /** A folder that keeps others from something new goes with it. */
            @Override
            public FileVisitResult postVisitDirectory(Path folder, @Nullable IOException failure) throws IOException {
                String path = root.relativize(folder).toString();
                Item old = before.get(path);
                String next = found.ceilingKey(path + "/");
                if (old != null && old.mode().endsWith("---") && next != null && next.startsWith(path + "/")) {
                    found.putIfAbsent(
                            path, new Found(path, folder, Item.Kind.FOLDER, 0, old.modifiedNanos(), old.mode()));
                }
                return super.postVisitDirectory(folder, failure);
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                omissions.add(new Omission(root.relativize(file).toString(), Reason.UNREADABLE));
                return FileVisitResult.CONTINUE;
            }
        });
        return this;
    }

    /** Adds a file from anywhere, or what it is a link to, under a name in the root. */
    public void addAs(Path name, Path source) throws IOException {
        Path file = source.toRealPath();
        add(root.relativize(name), file, Files.readAttributes(file, BasicFileAttributes.class));
    }

    private void add(Path name, Path file, BasicFileAttributes attributes) throws IOException {
        String path = name.toString();
        boolean folder = attributes.isDirectory();
        long size = folder ? 0 : attributes.size();
        long modified = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
        if (attributes.isSymbolicLink() || attributes.isOther()) {
            Reason ofNew = attributes.isOther() ? Reason.SPECIAL : Reason.LINK;
            omissions.add(new Omission(path, before.containsKey(path) ? Reason.IN_PLACE_OF_INPUT : ofNew));
        } else if (!isText(name)) {
            omissions.add(new Omission(path, Reason.BAD_NAME));
        } else if (!Files.isReadable(file)) {
            omissions.add(new Omission(path, Reason.UNREADABLE));
        } else if (isNew(path, file, folder, modified)) {
            full |= folder ? folders >= MOST_FOLDERS : found.size() - folders >= MOST_FILES;
            if (bytes + size > MOST_BYTES || full) {
                omissions.add(new Omission(path, Reason.TOO_MUCH));
                return;
            }
            Item.Kind kind = Files.isExecutable(file) ? Item.Kind.EXECUTABLE : Item.Kind.FILE;
            found.put(path, new Found(path, file, folder ? Item.Kind.FOLDER : kind, size, modified, modeOf(file)));
            folders += folder ? 1 : 0;
            bytes += size;
        }
    }

    private boolean isNew(String path, Path file, boolean folder, long modified) throws IOException {
        Item old = before.get(path);
        return !found.containsKey(path)
                && (old == null
                        || !(old.mode().isEmpty() || old.mode().equals(modeOf(file)))
                        || !(folder ? old.kind() == Item.Kind.FOLDER : keepsTime(old, modified) && old.matches(file)));
    }

    private static boolean keepsTime(Item old, long modified) {
        return GRAINS.stream().anyMatch(grain -> Math.floorDiv(old.modifiedNanos(), grain) * grain == modified);
    }

    private static String modeOf(Path file) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    }

    /** What was there before, and has gone or has become another kind of thing that can be kept. */
    public List<Item> removed() {
        return before.values().stream()
                .filter(old -> old.kind() == Item.Kind.FOLDER
                        ? !Files.isDirectory(root.resolve(old.path()), NOFOLLOW_LINKS)
                        : !Files.isRegularFile(root.resolve(old.path()), NOFOLLOW_LINKS))
                .filter(old -> omissions.stream()
                        .noneMatch(unseen ->
                                (unseen.reason == Reason.UNREADABLE || unseen.reason == Reason.IN_PLACE_OF_INPUT)
                                        && root.resolve(old.path()).startsWith(root.resolve(unseen.path))))
                .toList();
    }

    /** The files that have been added, without the folders. */
    public List<Path> files() {
        return found.values().stream()
                .filter(each -> each.kind != Item.Kind.FOLDER)
                .map(Found::file)
                .toList();
    }

    /** The folders that have been added. */
    public List<Path> folders() {
        return found.values().stream()
                .filter(each -> each.kind == Item.Kind.FOLDER)
                .map(each -> root.resolve(each.path))
                .toList();
    }

    /** Whether this file or folder in the root has been added. */
    public boolean has(Path path) {
        return found.containsKey(root.relativize(path).toString());
    }

    static boolean isText(Path name) {
        try {
            return Path.of(name.toString()).equals(name);
        } catch (InvalidPathException e) {
            return false;
        }
    }

    public List<Omission> omissions() {
        return omissions;
    }

    /** Makes all of it durable. */
    public List<Item> store(ChunkStore chunks) throws IOException {
        return Copying.each(found.values(), Found::bytes, each -> Item.of(each, part -> Content.write(chunks, part)));
    }
}
