package dev.knotwork.replication.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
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
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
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

    public static void deleteTree(Path dir) throws IOException {
        for (Path path : tree(dir).reversed()) {
            Files.delete(path);
        }
    }

    /** A folder and all that is in it, parents first, or nothing if it does not exist. */
    public static List<Path> tree(Path dir) throws IOException {
        if (!Files.exists(dir)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(dir)) {
            return paths.toList();
        }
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
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        sync(Files.writeString(draft, sealed(text.toString())));
        rename(draft, file);
    }

    public static Properties readFields(Path file) throws IOException {
        String text = Files.readString(file);
        String body = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM)));
        if (!text.equals(sealed(body))) {
            throw new IOException(file + " does not match its checksum");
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
