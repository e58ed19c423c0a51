package dev.knotwork.replication.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** File operations that survive a power loss. */
public final class Disk {
    private static final String CHECKSUM = "checksum=";
    private static final long FULL_BELOW_BYTES = 16 << 20;

    private Disk() {}

    /** Syncs a file, or the names in a folder. */
    static void sync(Path path) throws IOException {
        DurableFolders.sync(path);
    }

    static void syncTree(Path dir) throws IOException {
        for (Path path : tree(dir)) {
            sync(path);
        }
    }

    /** Renames within one folder. */
    static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(to.resolve("..").normalize());
    }

    /** Makes a folder if need be, and closes it to the machine's other users. */
    static Path createPrivate(Path dir) throws IOException {
        return Files.setPosixFilePermissions(DurableFolders.create(dir), PosixFilePermissions.fromString("rwx------"));
    }

    public static void deleteTree(Path dir) throws IOException {
        for (Path path : tree(dir).reversed()) {
            Files.delete(path);
        }
    }

    /** A folder and all that is in it, parents first, or nothing if it does not exist. */
    public static List<Path> tree(Path dir) throws IOException {
        if (!exists(dir)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(dir)) {
            return paths.toList();
        }
    }

    /** The size of the files under a folder that may be changing. One with two names counts once. */
    public static long bytesIn(Path dir) {
        Map<Object, Long> sizes = new HashMap<>();
        try {
            Files.walkFileTree(dir, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    sizes.put(attributes.fileKey(), attributes.size());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException gone) {
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException _) {
            // What has been seen so far will do.
        }
        return sizes.values().stream().mapToLong(size -> size).sum();
    }

    /** Unlike {@link Files#exists}, it does not take a file that cannot be looked at for one that is not there. */
    static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** What is directly in a folder, or nothing if it does not exist. */
    static List<Path> list(Path dir) throws IOException {
        if (!exists(dir)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(dir)) {
            return paths.toList();
        }
    }

    /** Reads a file whose absence is damage. */
    static byte[] readRequired(Path file) throws IOException {
        if (!exists(file)) {
            throw new DamagedDataException(file + " is missing");
        }
        return Files.readAllBytes(file);
    }

    /** Replaces a file with a new one, all or nothing. */
    static void replace(Path file, ByteBuffer content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try (OutputStream out = Files.newOutputStream(draft)) {
            Channels.newChannel(out).write(content.duplicate());
            sync(draft);
        } catch (IOException e) {
            // On a full disk the draft would hold the last free bytes.
            if (Files.isRegularFile(draft)) {
                Files.delete(draft);
            }
            throw e;
        }
        rename(draft, file);
    }

    /** Tells a file from a later one of the same name. */
    public static String identity(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return attributes.fileKey() + "@" + attributes.creationTime();
    }

    public static boolean isFull(Path dir, Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = String.valueOf(cause.getMessage());
            if (message.contains("No space left") || message.contains("quota exceeded")) {
                return true;
            }
        }
        return dir.toFile().getUsableSpace() < FULL_BELOW_BYTES;
    }

    /** Replaces a small file of {@code name=value} lines and a checksum, all or nothing. */
    public static void writeFields(Path file, Map<String, Object> fields) throws IOException {
        StringBuilder text = new StringBuilder();
        new TreeMap<>(fields).forEach((name, value) -> text.append(name + "=" + value + "\n"));
        replace(file, UTF_8.encode(sealed(text.toString())));
    }

    public static Properties readFields(Path file) throws IOException {
        String text = new String(readRequired(file), UTF_8);
        String body = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM)));
        if (!text.equals(sealed(body))) {
            throw new DamagedDataException(file + " does not match its checksum");
        }
        Properties fields = new Properties();
        fields.load(new StringReader(body));
        return fields;
    }

    private static String sealed(String body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body.getBytes(UTF_8));
        return body + CHECKSUM + checksum.getValue() + "\n";
    }
}
