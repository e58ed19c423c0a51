package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.protocol.Build;
import dev.knotwork.protocol.Level;
import dev.knotwork.values.Rules;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A second build, compiled from these sources as the next release would edit them. It has the next level, at which the messages
 * that every role sends have another field. A process says {@link #READ} and the message's name when it first reads that.
 */
final class NextRelease implements UnaryOperator<List<String>> {
    static final int LEVEL = Level.newest() + 1;
    static final String VERSION = Build.VERSION + "-next";
    static final String READ = "Has read the new field of ";

    private final Path dir;

    /** By the names of the jars that they replace. */
    private final Map<Path, Path> jars = new HashMap<>();

    NextRelease(Path dir) throws IOException {
        this.dir = Files.createDirectories(dir);
        recompile(
                Level.class,
                "core/protocol/src/main/java/dev/knotwork/protocol",
                Map.of(
                        "Level", source -> set("NEWEST", LEVEL, set("OLDEST", LEVEL - 1, source)),
                        "Build", source -> set("VERSION", '"' + VERSION + '"', source),
                        "Hello", source -> addField("Hello", source),
                        "RunMessage", source -> addField("Accepted", addField("Submit", source)),
                        "NodeMessage",
                                source -> addField("Directory", addField("Report", addField("HubReport", source)))));
    }

    /** Gives it the next edition of the rules too. */
    NextRelease withNewRules() throws IOException {
        recompile(
                Rules.class,
                "core/values/src/main/java/dev/knotwork/values",
                Map.of("Rules", source -> set("EDITION", Rules.edition() + 1, source)));
        return this;
    }

    /** Turns a command line of this build into one of that. */
    @Override
    public List<String> apply(List<String> command) {
        List<String> words = new ArrayList<>(command);
        words.removeIf(word -> word.startsWith("-XX:AOTCache="));
        int classPath = words.lastIndexOf("-cp") + 1;
        words.set(
                classPath,
                Stream.of(words.get(classPath).split(File.pathSeparator))
                        .map(Path::of)
                        .map(entry ->
                                jars.getOrDefault(entry.getFileName(), entry).toString())
                        .collect(Collectors.joining(File.pathSeparator)));
        return words;
    }

    private static String set(String constant, Object value, String source) {
        String edited = source.replaceFirst(" " + constant + " = .*;", " " + constant + " = " + value + ";");
        assertThat(edited).contains(" " + constant + " = " + value + ";");
        return edited;
    }

    /** The record keeps its old constructor, so the other modules need no compiling. */
    private static String addField(String name, String source) {
        MatchResult head = Pattern.compile(
                        "record " + name + "\\((.*?)\\)(\\s*(?:implements \\w+ )?)\\{", Pattern.DOTALL)
                .matcher(source)
                .results()
                .findFirst()
                .orElseThrow();
        String names = Stream.of(head.group(1).split(","))
                .map(component -> component.strip().replaceAll(".*\\s", ""))
                .collect(Collectors.joining(", "));
        String edited = """
                record NAME(COMPONENTS, @Since(LEVEL) String added) SUPERS {
                    private static boolean said;
                    public NAME {
                        if (!added.isEmpty() && !said) {
                            said = true;
                            System.err.println("READNAME");
                        }
                    }
                    public NAME(COMPONENTS) { this(ARGUMENTS, ""); }
                    public String added() { return "sent"; }
                """.replace("NAME", name)
                .replace("LEVEL", "" + LEVEL)
                .replace("READ", READ)
                .replace("SUPERS", head.group(2))
                .replace("ARGUMENTS", names)
                .replace("COMPONENTS", head.group(1));
        return source.substring(0, head.start()) + edited + source.substring(head.end());
    }

    private void recompile(Class<?> inJar, String sources, Map<String, UnaryOperator<String>> edits)
            throws IOException {
        Path work = Files.createDirectory(dir.resolve(inJar.getSimpleName()));
        Path classes = work.resolve("classes");
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classes.toString()));
        for (var edit : edits.entrySet()) {
            String file = edit.getKey() + ".java";
            String source = edit.getValue().apply(Files.readString(Path.of("../..", sources, file)));
            arguments.add(Files.writeString(work.resolve(file), source).toString());
        }
        StringWriter messages = new StringWriter();
        PrintWriter writer = new PrintWriter(messages);
        int status =
                ToolProvider.findFirst("javac").orElseThrow().run(writer, writer, arguments.toArray(String[]::new));
        assertThat(status).as("javac said: %s", messages).isZero();

        Path original = ClassLocation.of(inJar);
        Path copy = Files.copy(original, dir.resolve(original.getFileName()));
        try (FileSystem jar = FileSystems.newFileSystem(copy);
                Stream<Path> files = Files.walk(classes)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(jar.getPath(classes.relativize(file).toString()), Files.readAllBytes(file));
            }
        }
        jars.put(original.getFileName(), copy);
    }
}
