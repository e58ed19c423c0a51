package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Knot;
import dev.knotwork.code.library.Classes;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import probe.Probe;

/**
 * A user's jar, compiled against the API alone. Its classes are on no node's class path. If its source names
 * {@link Probe}, it gets that class, the import and the listing.
 */
public record UserProgram(Path jar, String mainClass) {
    private static final Path API = Path.of(URI.create(
            Knot.class.getProtectionDomain().getCodeSource().getLocation().toString()));

    private static final Pattern PROBING = Pattern.compile("\\bProbe(\\.|::)");
    private static final String PROBE_LISTING = Probe.class.getName() + "\n";

    /** Compiles {@code src/test/resources/programs/NAME.java}. */
    public static UserProgram named(String name) throws IOException {
        return ofSource(name, sourceOf(name));
    }

    /** One of the real libraries that the build copies. */
    static UserProgram library(String artifact) {
        return new UserProgram(Path.of("target/dependency", artifact + ".jar"), "");
    }

    static String sourceOf(String name) throws IOException {
        return Files.readString(Path.of("src/test/resources/programs", name + ".java"));
    }

    /** Compiles the text of one source file. */
    public static UserProgram ofSource(String mainClass, String source) throws IOException {
        return compile(mainClass, source, API.toString());
    }

    /** The same for a program that may use a {@code Cluster}. */
    public static UserProgram ofClient(String mainClass, String source) throws IOException {
        return compile(mainClass, source, System.getProperty("java.class.path"));
    }

    /** The same for a program whose manifest names another's jar as its library. */
    public static UserProgram using(UserProgram library, String mainClass, String source) throws IOException {
        UserProgram program =
                compile(mainClass, source, System.getProperty("java.class.path") + File.pathSeparator + library.jar);
        Files.copy(library.jar, program.jar.resolveSibling("library.jar"));
        return program.withClassPath("library.jar");
    }

    /** Names its libraries in its manifest, by URLs with spaces between them. */
    UserProgram withClassPath(String urls) throws IOException {
        Path manifest = Files.writeString(jar.resolveSibling("manifest"), "Class-Path: " + urls + "\n");
        run("jar", "--update", "--file", jar.toString(), "--manifest", manifest.toString());
        return this;
    }

    static UserProgram compile(String mainClass, String source, String classPath) throws IOException {
        return compile(mainClass, source, classPath, "-g:source,lines");
    }

    /** Compiles one as Maven does, with the names of its local variables. */
    static UserProgram withVariableNames(String mainClass, String source) throws IOException {
        return compile(mainClass, source, "" + API, "-g");
    }

    private static UserProgram compile(String mainClass, String source, String classPath, String debug)
            throws IOException {
        Path dir = Files.createTempDirectory(Files.createDirectories(Path.of("target/programs")), mainClass)
                .toAbsolutePath();
        Path file = dir.resolve(mainClass.substring(mainClass.lastIndexOf('.') + 1) + ".java");
        String classes = dir.resolve("classes").toString();
        Path jar = dir.resolve("app.jar");
        if (PROBING.matcher(source).find()) {
            addProbe(Path.of(classes));
            source = source.replaceFirst("(?ms)\\A(.*?^\\s*package [\\w.]+;)?", "$0import probe.Probe; ");
            classPath += File.pathSeparator + classes;
        }
        Files.writeString(file, source);
        run("javac", "-proc:none", debug, "-cp", classPath, "-d", classes, file.toString());
        run("jar", "--create", "--file", jar.toString(), "--main-class", mainClass, "-C", classes, ".");
        return new UserProgram(jar, mainClass);
    }

    private static void addProbe(Path classes) throws IOException {
        String name = "probe/Probe.class";
        Files.createDirectories(classes.resolve(name).getParent());
        Files.copy(ClassLocation.of(Probe.class).resolve(name), classes.resolve(name));
        Files.createDirectories(classes.resolve(Classes.VOUCHED).getParent());
        Files.writeString(classes.resolve(Classes.VOUCHED), PROBE_LISTING);
    }

    /** Lists fields or classes in its {@code META-INF/knotwork/caches}. */
    UserProgram listing(String... names) throws IOException {
        return withResource(Classes.VOUCHED, String.join("\n", names) + "\n");
    }

    /** Puts a text in its jar. A list of caches keeps the entry for {@link Probe}, if the program has that. */
    UserProgram withResource(String name, String text) throws IOException {
        try (FileSystem entries = FileSystems.newFileSystem(jar)) {
            Path file = entries.getPath(name).toAbsolutePath();
            boolean listsProbe = name.equals(Classes.VOUCHED) && Files.exists(entries.getPath("probe"));
            Files.createDirectories(file.getParent());
            Files.writeString(file, (listsProbe ? PROBE_LISTING : "") + text);
        }
        return this;
    }

    /** What it prints with plain java, which is the definition of the right answer. */
    public String plainOutput(Object... arguments) throws IOException, InterruptedException {
        return plain(Map.of(), arguments).await().output();
    }

    /** Starts it with plain java, and with these added variables. */
    public Command plain(Map<String, String> environment, Object... arguments) throws IOException {
        return Command.java(environment, "-Xss256m", "-cp", API + File.pathSeparator + jar, mainClass, arguments);
    }

    private static void run(String tool, String... arguments) {
        StringWriter messages = new StringWriter();
        PrintWriter writer = new PrintWriter(messages);
        int status = ToolProvider.findFirst(tool).orElseThrow().run(writer, writer, arguments);
        assertThat(status).as("%s said: %s", tool, messages).isZero();
    }
}
