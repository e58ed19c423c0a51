package dev.knotwork.guard.jdk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Tells whether a patched JDK's folder still holds the files and links that it was built with. */
final class Checksums {
    private static final String FILE = "checksums";

    private Checksums() {}

    static void write(Path jdk) throws IOException {
        Files.writeString(jdk.resolve(FILE), of(jdk));
    }

    static boolean hold(Path jdk) {
        try {
            return Files.readString(jdk.resolve(FILE)).equals(of(jdk.toRealPath()));
        } catch (IOException _) {
            return false;
        }
    }

    private static String of(Path jdk) throws IOException {
        StringBuilder lines = new StringBuilder();
        try (Stream<Path> files = Files.walk(jdk)) {
            for (Path file : files.filter(file -> !file.endsWith(FILE)).sorted().toList()) {
                long sum = Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) ? sumOf(file) : 0;
                lines.append(jdk.relativize(file)).append(' ').append(sum).append('\n');
            }
        }
        return lines.toString();
    }

    private static long sumOf(Path file) throws IOException {
        CRC32C sum = new CRC32C();
        byte[] buffer = new byte[1 << 16];
        try (InputStream in = Files.newInputStream(file)) {
            for (int count; (count = in.read(buffer)) > 0; ) {
                sum.update(buffer, 0, count);
            }
        }
        return sum.getValue();
    }
}
