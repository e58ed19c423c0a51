package dev.knotwork.code.library;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Takes a Spring Boot jar apart into the class path that its launcher would make. Each library is then stored by itself. */
final class BootJar {
    static final Attributes.Name START_CLASS = new Attributes.Name("Start-Class");

    private static final Attributes.Name CLASSES = new Attributes.Name("Spring-Boot-Classes");

    /** The launcher, its file system, and the lists that only it reads. */
    private static final Pattern LAUNCHER =
            Pattern.compile("org/springframework/boot/loader/.*|(BOOT|WEB)-INF/\\w+\\.idx"
                    + "|META-INF/services/java\\.nio\\.file\\.spi\\.FileSystemProvider");

    private static final Pattern LIBRARY = Pattern.compile("(BOOT|WEB)-INF/lib(-provided)?/[^/]+");

    private BootJar() {}

    static boolean is(Path jar) throws IOException {
        return !ClassPath.attribute(jar, CLASSES).isEmpty();
    }

    /** The program's own files come first. The build leaves some of them, such as {@code META-INF}, at the jar's root. */
    static List<Library> unpack(Path jar) throws IOException {
        String classes = ClassPath.attribute(jar, CLASSES).replaceFirst("/?$", "/");
        Map<String, byte[]> own = new LinkedHashMap<>();
        List<Library> libraries = new ArrayList<>();
        long size = 0;
        try (ZipFile file = new ZipFile(jar.toFile())) {
            for (ZipEntry entry :
                    file.stream().filter(each -> !each.isDirectory()).toList()) {
                String name = entry.getName();
                size += entry.getSize();
                ClassPath.checkSize(jar, size, LIBRARY.matcher(name).matches() ? 0 : entry.getSize());
                if (LIBRARY.matcher(name).matches()) {
                    libraries.add(Snapshots.take(Path.of(name), false, archive -> copy(jar, name, archive)));
                } else if (!LAUNCHER.matcher(name).matches()) {
                    boolean isNested = name.startsWith(classes);
                    try (InputStream in = file.getInputStream(entry)) {
                        // The launcher's own loader has the root, and is asked first.
                        own.merge(
                                isNested ? name.substring(classes.length()) : name,
                                in.readNBytes(ClassPath.MAX_FILE_BYTES),
                                (earlier, later) -> isNested ? earlier : later);
                    }
                }
            }
        }
        libraries.addFirst(Snapshots.ofFiles(jar, own));
        return libraries;
    }

    /** It opens the jar anew, since a damaged copy may be made again long afterwards. */
    private static void copy(Path jar, String name, Path archive) throws IOException {
        try (ZipFile file = new ZipFile(jar.toFile())) {
            ZipEntry entry = file.getEntry(name);
            if (entry == null) {
                throw Rebuilds.replaced(jar);
            }
            try (InputStream in = file.getInputStream(entry)) {
                Files.copy(in, archive);
            }
        }
    }
}
