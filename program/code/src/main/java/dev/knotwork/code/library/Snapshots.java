package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Copies a user's jars and folders into the {@link CodeCache}, so that a rebuild cannot change a running program. */
final class Snapshots {
    /** A file that changed more recently could change again within the same tick of its file system's clock. */
    private static final Duration SETTLED = Duration.ofSeconds(2);

    private static final LocalDateTime NO_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final String DIGEST = "digest";

    /** The comment on the entry that stands for something whose content stayed behind. */
    static final String CLOSED = "closed";

    /** Begins that comment if it is a file, whose length follows. */
    static final String CLOSED_FILE = CLOSED + " file of ";

    /** The comment on a file that may be executed. It is in no digest of resources, so that a {@code chmod} moves no key. */
    static final String EXECUTABLE = "executable";

    interface Opener {
        InputStream open(String name) throws IOException;
    }

    interface Archiver {
        void write(Path archive) throws IOException;
    }

    private Snapshots() {}

    /**
     * A jar is not read again while its path, size, inode and times are the same. The time of its inode's last change
     * is among them, which no tool can set back.
     */
    static Library ofJar(Path jar) throws IOException {
        ClassPath.checkSize(jar, Files.size(jar), 0);
        Archiver copier = archive -> Files.copy(jar, archive);
        Key known = rememberedKeyOf(jar);
        return known != null ? open(jar, false, known, copier) : take(jar, false, copier);
    }

    /** The key of a jar's bytes, without a copy. */
    static Key keyOfJar(Path jar) throws IOException {
        Key known = rememberedKeyOf(jar);
        return known != null ? known : keyOf(jar);
    }

    private static @Nullable Key rememberedKeyOf(Path jar) throws IOException {
        Key stamp = stampOf(jar);
        if (stamp == null) {
            return null;
        }
        // If the jar changes while it is hashed, this stamp is never seen again.
        byte[] digest = new WovenCache(stamp).get(DIGEST, () -> Stored.bytes(out -> Stored.writeKey(out, keyOf(jar))));
        return stamp.equals(stampOf(jar))
                ? Stored.readKey(new DataInputStream(new ByteArrayInputStream(digest)))
                : null;
    }

    /** Null if the file's attributes cannot be trusted to show a change. */
    private static @Nullable Key stampOf(Path file) throws IOException {
        if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
            return null;
        }
        Map<String, Object> attributes =
                new TreeMap<>(Files.readAttributes(file, "unix:dev,ino,size,ctime,lastModifiedTime"));
        Instant changed = ((FileTime) Objects.requireNonNull(attributes.get("ctime"))).toInstant();
        return changed.isBefore(Instant.now().minus(SETTLED))
                ? new Digest().add("stamp of a jar", file, attributes).finish()
                : null;
    }

    /** A folder, packed so that the same files give the same bytes. Only empty and closed folders get an entry. */
    static Library ofFiles(Path folder, FolderListing listing, Opener opener) throws IOException {
        // Some disks mark every file so, and nothing executes a class.
        return pack(
                folder,
                listing,
                opener,
                name -> !name.endsWith(Library.CLASS) && Files.isExecutable(folder.resolve(name)));
    }

    private static Library pack(Path folder, FolderListing listing, Opener opener, Predicate<String> isExecutable)
            throws IOException {
        return take(folder, true, archive -> {
            long size = 0;
            try (ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(archive)))) {
                out.setLevel(Deflater.BEST_SPEED);
                for (String name : new TreeSet<>(listing.empty())) {
                    out.putNextEntry(entry(name + "/", null));
                }
                for (String name : new TreeSet<>(listing.closed())) {
                    File closed = folder.resolve(name).toFile();
                    out.putNextEntry(entry(name + "/", closed.isFile() ? CLOSED_FILE + closed.length() : CLOSED));
                }
                for (String name : new TreeSet<>(listing.files())) {
                    try (InputStream in = opener.open(name)) {
                        byte[] bytes = in.readNBytes(ClassPath.MAX_FILE_BYTES + 1);
                        size += bytes.length;
                        ClassPath.checkSize(folder, size, bytes.length);
                        out.putNextEntry(entry(name, isExecutable.test(name) ? EXECUTABLE : null));
                        out.write(bytes);
                    } catch (NoSuchFileException _) {
                        // It has gone since it was listed, so it is absent.
                    }
                }
            }
        });
    }

    /** The same for files that are in memory, by name. */
    static Library ofFiles(Path origin, Map<String, byte[]> files) throws IOException {
        return pack(
                origin,
                FolderListing.ofFiles(List.copyOf(files.keySet())),
                name -> new ByteArrayInputStream(files.get(name)),
                _ -> false);
    }

    private static ZipEntry entry(String name, @Nullable String comment) {
        ZipEntry entry = new ZipEntry(name);
        entry.setTimeLocal(NO_TIME);
        entry.setComment(comment);
        return entry;
    }

    /** The copy is made first, so that its digest and its index are of the same bytes. */
    static Library take(Path origin, boolean isFolder, Archiver archiver) throws IOException {
        Path draft = CodeCache.shared().draft();
        try {
            Path copy = draft.resolve("copy");
            archiver.write(copy);
            return open(origin, isFolder, keyOf(copy), archive -> {
                if (Files.exists(copy)) {
                    Files.move(copy, archive);
                } else {
                    archiver.write(archive);
                }
            });
        } finally {
            CodeCache.delete(draft);
        }
    }

    private static Library open(Path origin, boolean isFolder, Key key, Archiver archiver) throws IOException {
        return Library.open(new Library.Id(nameOf(origin), isFolder, key), new Library.Source() {
            @Override
            public void copyTo(Path archive) throws IOException {
                archiver.write(archive);
            }

            @Override
            public byte[] index(Library library) throws IOException {
                return LibraryIndex.of(library.jar(), origin).toBytes();
            }
        });
    }

    private static Key keyOf(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return Content.keyOf(in);
        }
    }

    private static String nameOf(Path path) {
        return Objects.toString(path.getFileName(), "root");
    }
}
