package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Takes a Spring Boot jar apart into the class path that its launcher would make. Each library is then stored by itself. */
public final class BootJar {
    static final Attributes.Name START_CLASS = new Attributes.Name("Start-Class");

    private static final Attributes.Name CLASSES = new Attributes.Name("Spring-Boot-Classes");

    /** The launcher, its file system, and the lists that only it reads. */
    private static final Pattern LAUNCHER =
            Pattern.compile("org/springframework/boot/loader/.*|(BOOT|WEB)-INF/\\w+\\.idx"
                    + "|META-INF/services/java\\.nio\\.file\\.spi\\.FileSystemProvider");

    private static final Pattern LIBRARY = Pattern.compile("(BOOT|WEB)-INF/lib(-provided)?/[^/]+");

    private static final Pattern SETTING =
            Pattern.compile("(?i)loader[._-](path|home|main|args|config[._-](name|location))");
    private static final String SETTINGS_FILE = "loader.properties";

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

        requireSelfContained(jar, libraries.getFirst());
        return libraries;
    }

    /** Whether a folder holds the own files of one. Another's manifest need not be well formed. */
    public static boolean isUnpackedIn(Library folder) {
        byte[] manifest = folder.read(JarFile.MANIFEST_NAME);
        return manifest != null && new String(manifest, StandardCharsets.UTF_8).contains(CLASSES + ": ");
    }

    private static void requireSelfContained(Path jar, Library own) throws IOException {
        List<String> settings = new ArrayList<>();
        for (String entry : ClassPath.attribute(jar, Attributes.Name.CLASS_PATH).split("\\s+", -1)) {
            // An entry is a URL, and one that is no plain path is taken to lead somewhere.
            if (entry.matches(".*[:%].*")
                    || (!entry.isEmpty() && Files.exists(jar.toRealPath().resolveSibling(entry)))) {
                settings.add("Class-Path " + entry);
            }
        }
        if (ClassPath.attribute(jar, Attributes.Name.MAIN_CLASS).endsWith(".PropertiesLauncher")) {
            Stream.of(
                            System.getenv(),
                            System.getProperties(),
                            Objects.requireNonNull(own.manifest()).getMainAttributes())
                    .flatMap(all -> all.keySet().stream().map(Object::toString))
                    .filter(SETTING.asMatchPredicate())
                    .forEach(settings::add);
            if (own.has(SETTINGS_FILE) || Files.exists(Path.of(SETTINGS_FILE))) {
                settings.add(SETTINGS_FILE);
            }
        }
        if (!settings.isEmpty()) {
            throw new KnotworkException("Knotwork runs only what is inside a Spring Boot jar, but the launch of " + jar
                    + " sets " + String.join(", ", settings)
                    + ". Do without that, or run the program's folder of classes with --class-path.");
        }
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
