package dev.knotwork.guard.jdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JDK with the guard woven in, on which workers and {@code run} must start. It is built on first use, into a folder
 * that is named after this JDK and this module's code. The folder appears whole, by a rename, and never changes.
 */
public final class PatchedJdk {
    static final String RUNTIME = "dev/knotwork/guard/runtime/";

    private static @Nullable List<String> launcher;

    private PatchedJdk() {}

    /** Prints {@link #launcher}, a word on each line. */
    public static void main(String[] arguments) {
        launcher().forEach(System.out::println);
    }

    /** The words that take the place of {@code java} in a command. */
    public static synchronized List<String> launcher() {
        if (launcher == null) {
            try {
                SortedMap<String, byte[]> own = ownClasses();
                Path folder = cache().resolve("jdk-" + digest(own));
                if (!Files.exists(folder)) {
                    build(folder);
                }
                List<String> words = new ArrayList<>(List.of(plainJava()));
                JdkPatch.MODULES.forEach(
                        module -> words.add("--patch-module=" + module + "=" + folder.resolve(module + ".jar")));
                String readers = String.join(",", JdkPatch.MODULES.subList(1, JdkPatch.MODULES.size()));
                own.keySet().stream()
                        .filter(name -> name.startsWith(RUNTIME))
                        .map(name -> name.substring(0, name.lastIndexOf('/')).replace('/', '.'))
                        .distinct()
                        .forEach(name -> words.add("--add-exports=java.base/" + name + "=ALL-UNNAMED," + readers));
                launcher = List.copyOf(words);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return launcher;
    }

    /** The JDK's own {@code java}. */
    public static String plainJava() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    private static Path cache() throws IOException {
        String named = System.getenv("KNOTWORK_CACHE");
        return Files.createDirectories(
                named != null ? Path.of(named) : Path.of(System.getProperty("user.home"), ".cache", "knotwork"));
    }

    private static void build(Path folder) throws IOException {
        try (FileChannel turn = FileChannel.open(Path.of(folder + ".lock"), CREATE, WRITE);
                var _ = turn.lock()) {
            if (Files.exists(folder)) {
                return;
            }
            Path staging = Files.createTempDirectory(folder.getParent(), "staging");
            Process writer = new ProcessBuilder(
                            plainJava(),
                            "-XX:+UseParallelGC",
                            "-XX:TieredStopAtLevel=1",
                            "-cp",
                            System.getProperty("java.class.path"),
                            PatchWriter.class.getName(),
                            staging.toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(writer.getInputStream().readAllBytes(), UTF_8);
            if (writer.onExit().join().exitValue() != 0) {
                throw new IOException("Cannot patch the JDK into " + folder + ": " + output);
            }
            try (Stream<Path> files = Files.list(staging)) {
                for (Path file : files.toList()) {
                    try (FileChannel written = FileChannel.open(file, WRITE)) {
                        written.force(true);
                    }
                }
            }
            Files.move(staging, folder);
        }
    }

    private static String digest(SortedMap<String, byte[]> own) throws IOException {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            Path home = Path.of(System.getProperty("java.home"));
            digest.update(
                    (home + " " + Runtime.version() + " " + Files.size(home.resolve("lib/modules"))).getBytes(UTF_8));
            own.values().forEach(digest::update);
            return HexFormat.of().formatHex(digest.digest(), 0, 10);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The classes of this module, which is a jar or a folder. */
    static SortedMap<String, byte[]> ownClasses() throws IOException {
        try {
            Path source = Path.of(PatchedJdk.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            if (Files.isDirectory(source)) {
                return PatchWriter.classesIn(source);
            }
            try (FileSystem jar = FileSystems.newFileSystem(source)) {
                return PatchWriter.classesIn(jar.getPath("/"));
            }
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }
}
