package dev.knotwork.guard.jdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.guard.runtime.Guard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JDK with the guard woven in, on which workers and {@code run} must start.
 *
 * <p>It is a JDK's folder of its own, mostly of links to the real one, with a new file of modules. The simpler {@code
 * --patch-module} turns off every cache of loaded classes, and so adds a second to each start. The folder is built on
 * first use, under a lock, and is named after the real JDK and this module's code. It appears whole, by a rename.
 */
public final class PatchedJdk {
    static final String RUNTIME = "dev/knotwork/guard/runtime/";

    /** The link to the real JDK, which {@code bin/knotwork} reads too. */
    private static final String ORIGINAL = "original";

    /**
     * The launcher and the JVM find their JDK from where they really are. The release says which one this was. The rest fit
     * only their own update, and the real JDK may be replaced under a running worker.
     */
    private static final Pattern COPIED = Pattern.compile(
            "bin/java|release|lib/server/libjvm\\.so|lib/jspawnhelper"
                    + "|lib/lib(jli|java|jimage|verify|net|nio|extnet|zip|management|management_ext|syslookup|jsvml|simdsort)\\.so");

    /** A site's options are meant for programs, and may not fit the small JVMs that build this JDK. */
    private static final Set<String> OPTION_VARIABLES =
            Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    private static final Set<String> ENTERED = Set.of("bin", "lib", "lib/server");
    private static final String MODULES = "lib/modules";

    /** A patched JDK that no process runs on is deleted once nobody has asked for it for this long. */
    private static final Duration KEPT = Duration.ofHours(1);

    private static @Nullable Path home;

    private PatchedJdk() {}

    /** Prints the patched JDK's {@code java}. That is the argument, if one is given and its JDK is sound. */
    public static void main(String[] arguments) {
        try {
            boolean sound =
                    arguments.length > 0 && Checksums.hold(Path.of(arguments[0].replaceFirst("/bin/java$", "")));
            System.out.println(sound ? arguments[0] : launcher().getFirst());
        } catch (UncheckedIOException e) {
            System.err.println("knotwork: " + e.getMessage());
            System.exit(1);
        }
    }

    /** The words that take the place of {@code java} in a command. */
    public static synchronized List<String> launcher() {
        if (home == null) {
            try {
                home = Guard.isInstalled() ? ownHome() : find();
            } catch (IOException e) {
                String message =
                        "Cannot prepare the JDK for running programs. KNOTWORK_CACHE may name another folder for it. "
                                + e;
                throw new UncheckedIOException(message, new IOException(message, e));
            }
        }
        return List.of(javaIn(home));
    }

    /** Whether the JDK that this process runs on is still there. */
    public static boolean isPresent() {
        return Files.exists(ownHome().resolve(MODULES));
    }

    /** Refuses to go on if this process runs on a patched JDK that is damaged, and has the next one build another. */
    public static void checkOwn() {
        if (Guard.isInstalled() && !Checksums.hold(ownHome())) {
            boolean retired = ownHome().resolve(ORIGINAL).toFile().delete();
            String message = "The JDK in " + ownHome() + " is damaged. "
                    + (retired ? "Run the command again, which builds another." : "Delete that folder.");
            throw new UncheckedIOException(message, new IOException(message));
        }
    }

    /** The real JDK's {@code java}. */
    public static String plainJava() {
        return javaIn(Guard.isInstalled() ? ownHome().resolve(ORIGINAL) : ownHome());
    }

    private static Path ownHome() {
        return Path.of(System.getProperty("java.home"));
    }

    private static String javaIn(Path jdk) {
        return jdk.resolve("bin/java").toString();
    }

    /** An installation's own comes first, since its user may have nowhere to write. */
    private static Path find() throws IOException {
        String name = "jdks/" + digest();
        Path installed = source().resolveSibling(name);
        if (Checksums.hold(installed)) {
            return installed;
        }
        Path folder = CacheFolder.open(CacheFolder.chosen()).resolve(name);
        Path all = Files.createDirectories(folder.resolveSibling(""));
        if (!Checksums.hold(folder)) {
            try (FileChannel turn = FileChannel.open(all.resolve(".lock"), CREATE, WRITE);
                    var _ = turn.lock()) {
                if (!Checksums.hold(folder)) {
                    Path staging = all.resolve(".staging");
                    delete(staging);
                    delete(folder);
                    deleteUnused(all, staging);
                    build(staging, folder);
                }
            }
        }
        var _ = folder.toFile().setLastModified(System.currentTimeMillis());
        return folder;
    }

    private static void build(Path staging, Path folder) throws IOException {
        mirror(ownHome(), staging);
        Files.createSymbolicLink(staging.resolve(ORIGINAL), ownHome());
        run(
                plainJava(),
                "-XX:+UseParallelGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx768m",
                "--add-modules=jdk.jlink",
                "--add-exports=jdk.jlink/" + PatchWriter.JLINK + "=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                PatchWriter.class.getName(),
                staging.resolve(MODULES).toString());
        run(javaIn(staging), "-Xshare:dump", "-XX:+UseCompactObjectHeaders", "-XX:+UseG1GC", "-Xmx128m");
        Checksums.write(staging);
        try (Stream<Path> files = Files.walk(staging)) {
            for (Path file : files.filter(file -> !Files.isSymbolicLink(file)).toList()) {
                try (FileChannel written = FileChannel.open(file, READ)) {
                    written.force(true);
                }
            }
        }
        Files.move(staging, folder);
    }

    private static void mirror(Path from, Path to) throws IOException {
        Files.createDirectory(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                String name = ownHome().relativize(file).toString();
                Path copy = to.resolve(file.getFileName());
                if (ENTERED.contains(name)) {
                    mirror(file, copy);
                } else if (COPIED.matcher(name).matches()) {
                    Files.copy(file, copy);
                } else if (!name.equals(MODULES) && !name.endsWith(".jsa")) {
                    Files.createSymbolicLink(copy, file);
                }
            }
        }
    }

    private static void run(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().keySet().removeAll(OPTION_VARIABLES);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(output);
        }
    }

    private static void deleteUnused(Path all, Path staging) throws IOException {
        List<String> running = ProcessHandle.allProcesses()
                .flatMap(process -> process.info().command().stream())
                .toList();
        FileTime oldest = FileTime.from(Instant.now().minus(KEPT));
        try (Stream<Path> folders = Files.list(all)) {
            for (Path folder : folders.filter(folder -> Files.isSymbolicLink(folder.resolve(ORIGINAL)))
                    .toList()) {
                if (Files.getLastModifiedTime(folder).compareTo(oldest) < 0
                        && !running.contains(javaIn(folder.toRealPath()))) {
                    delete(Files.move(folder, staging, StandardCopyOption.ATOMIC_MOVE));
                }
            }
        }
    }

    /** It deletes links, and not what they lead to. */
    private static void delete(Path folder) throws IOException {
        if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.toList().reversed()) {
                    Files.delete(file);
                }
            }
        }
    }

    private static String digest() throws IOException {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((ownHome() + " " + Runtime.version() + " "
                            + Files.size(ownHome().resolve(MODULES)))
                    .getBytes(UTF_8));
            ownFiles().forEach((path, bytes) -> digest.update(path.startsWith("/dev/") ? bytes : new byte[0]));
            return HexFormat.of().formatHex(digest.digest(), 0, 10);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static Map<String, byte[]> ownFiles() throws IOException {
        if (Files.isDirectory(source())) {
            return PatchWriter.filesIn(source());
        }
        try (FileSystem jar = FileSystems.newFileSystem(source())) {
            return PatchWriter.filesIn(jar.getPath("/"));
        }
    }

    /** This module's jar or folder. */
    private static Path source() throws IOException {
        return ClassLocation.of(PatchedJdk.class);
    }
}
