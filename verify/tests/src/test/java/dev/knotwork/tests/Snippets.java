package dev.knotwork.tests;

import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Programs of a few lines, given as the members of a class {@code Main}. They tell a test how far they are by the
 * marks of {@link probe.Probe}, whose {@code mark}, {@code save} and {@code isFirst} they may call by those names alone.
 */
final class Snippets {
    private static final String FRAME = Cases.IMPORTS + """
            import java.io.*;
            import java.nio.file.*;
            import java.util.concurrent.locks.*;

            public class Main {
                static void work(long millis) {
                    try {
                        Thread.sleep(millis);
                    } catch (InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                }

                static List<Integer> upTo(int count) { return IntStream.range(0, count).boxed().toList(); }

                static int sum(List<Integer> numbers) { return numbers.stream().mapToInt(n -> n).sum(); }
            """;

    private static final Pattern MARKING = Pattern.compile("(?<![.\\w])(mark|save|isFirst)\\(");

    private static final String MARKING_IMPORTS =
            "import static probe.Probe.mark; import static probe.Probe.save; import static probe.Probe.isFirst; ";

    /** The start of a library's class by which calls can meet. */
    static final String SIGNALS = """
            package signals;
            import java.io.*;

            public class Signals {
                public static void give(String file) { Probe.save(file, "", ""); }

                public static boolean isGiven(String file) { return Probe.exists(file, ""); }
            """;

    private Snippets() {}

    static UserProgram program(String members) throws IOException {
        return UserProgram.ofClient("Main", source(members));
    }

    static UserProgram program(UserProgram library, String members) throws IOException {
        return UserProgram.using(library, "Main", source(members));
    }

    private static String source(String members) {
        return (MARKING.matcher(members).find() ? MARKING_IMPORTS : "") + FRAME + members + "}";
    }

    static UserProgram signals() throws IOException {
        return UserProgram.ofSource("signals.Signals", SIGNALS + "}");
    }

    /** The folder from which the program's jar was made. */
    static Path classes(UserProgram program) {
        return program.jar().resolveSibling("classes");
    }

    /** Starts a program that uses a {@code Cluster}, from its folder of classes. */
    static Command client(TestCluster cluster, UserProgram program, String... flags) throws IOException {
        String classPath = classes(program) + File.pathSeparator + System.getProperty("java.class.path");
        Path library = program.jar().resolveSibling("library.jar");
        classPath += Files.exists(library) ? File.pathSeparator + library : "";
        return Command.java(cluster.environment(), List.of(flags), "-cp", classPath, "Main");
    }

    /** The same from its jar, and without the tests' own classes, which would count as the program's. */
    static Command clientAlone(TestCluster cluster, UserProgram program) throws IOException {
        String classPath = System.getProperty("java.class.path")
                .replace("" + ClassLocation.of(Snippets.class), "" + program.jar());
        return Command.java(cluster.environment(), "-cp", classPath, "Main");
    }

    /** What some lines of Python print, in which the program is {@code model}. */
    static String python(TestCluster cluster, UserProgram program, String lines) throws Exception {
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("PYTHONPATH", "../../python");
        String script = """
                import knotwork, sys
                with knotwork.Program(sys.argv[1], command=sys.argv[2:]) as model:
                """ + lines.indent(4);
        return Command.start(environment, "python3", "-B", "-c", script, program.jar(), Jvm.command())
                .await()
                .output()
                .strip();
    }

    /** Lets a program go on that waits in {@code System.in.read()}. */
    static void release(Command command) throws IOException {
        command.process().getOutputStream().close();
    }

    static long marks(Path dir, String name) {
        return dir.resolve(name).toFile().length();
    }

    static void awaitMarks(Path dir, String name, int count) {
        await().atMost(Command.LIMIT).until(() -> marks(dir, name) >= count);
    }
}
