package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A program sees the classes, files and versions that its own launcher would give it, or else gets an error. */
class LaunchedProgramsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"there", "rule"})
    void aSourceFileThatNoCodeNamesDoesNotLookAbsent(String method) throws Exception {
        Files.writeString(dir.resolve("GoldRule.java"), "public class GoldRule { static class Part {} }");
        Path source = Files.writeString(dir.resolve("Rules.java"), """
                public class Rules {
                    static String rule(String name) {
                        try { return Class.forName(name).getName(); } catch (Exception e) { return "none"; }
                    }
                    @dev.knotwork.Knot static String there(String name) { return rule(name); }
                    public static void main(String[] args) { System.out.print(%s(args[0])); }
                }
                """.formatted(method));

        assertThat(cluster.knotwork("run", source, "Rules$Absent").await().output())
                .isEqualTo("none");
        for (String name : List.of("GoldRule", "GoldRule$Part")) {
            assertRefused(cluster.knotwork("run", source, name), "no code names");
        }
    }

    @Test
    void aSourceProgramFindsItsOwnFile() throws Exception {
        Path source = Files.writeString(dir.resolve("Own.java"), """
                public class Own {
                    public static void main(String[] args) {
                        System.out.print(Own.class.getProtectionDomain().getCodeSource().getLocation());
                    }
                }
                """);

        assertThat(cluster.knotwork("run", source).await().output())
                .isEqualTo(Command.java(Map.of(), source).await().output());
    }

    @Test
    void aBootJarGivesItsVersionAndItsPlace() throws Exception {
        for (String version : List.of("2.4.1", "2.5")) {
            Path jar = bootJar("JarLauncher", "Implementation-Version: " + version);

            assertThat(cluster.knotwork("run", jar).await().output()).isEqualTo(version + " " + jar);
        }
    }

    @Test
    void aBootJarThatTakesCodeFromOutsideIsRefused() throws Exception {
        Files.createDirectory(dir.resolve("config"));

        assertRefused(cluster.knotwork("run", bootJar("JarLauncher", "Class-Path: config/")), "Class-Path");
        assertRefused(cluster.knotwork("run", bootJar("PropertiesLauncher", "Loader-Path: config")), "Loader-Path");
        Path plain = bootJar("PropertiesLauncher", "Class-Path: absent.jar");
        assertRefused(WrongAnswers.withFlags(cluster, "-Dloader.path=config", "run", plain), "sets loader.path");
        assertThat(cluster.knotwork("run", plain).await().output()).startsWith("null");
    }

    @Test
    void anEntryWithADottedNameIsRefused() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has() { return Main.class.getClassLoader().getResourceAsStream("./x.txt") != null; }
                public static void main(String[] args) { System.out.print(has()); }
                """).withClassPath("data.jar");
        zip(program.jar().resolveSibling("data.jar"), Map.of("./x.txt", new byte[1]));

        assertRefused(cluster.knotwork("run", program.jar()), "./x.txt");
    }

    @Test
    void anUnknownAgentIsRefusedUnlessTheProgramVouchesForIt() throws Exception {
        UserProgram program = program("""
                public static class Agent { public static void premain(String options) {} }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) { System.out.print("" + cluster.call(() -> 7)); }
                }
                """);
        String flag = "-javaagent:"
                + zip(
                        dir.resolve("agent.jar"),
                        Map.of(JarFile.MANIFEST_NAME, "Premain-Class: Main$Agent\n".getBytes(UTF_8)));
        assertRefused(Snippets.client(cluster, program, flag), "Main$Agent");

        Path lists = Files.createDirectories(Snippets.classes(program).resolve("META-INF/knotwork"));
        Files.writeString(lists.resolve("caches"), "Main$Agent");

        assertThat(Snippets.client(cluster, program, flag).await().output()).isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource({"rate.txt, client", "new.txt, client", "rate.txt, run"})
    void aCallIsRefusedAResourceThatHasChangedSinceItWasSent(String name, String way) throws Exception {
        UserProgram program = program("""
                @Knot static String read(String name) throws IOException {
                    try (InputStream in = Main.class.getResourceAsStream(name)) { return in == null ? "" : new String(in.readAllBytes()); }
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = args.length == 0 ? Cluster.connect() : null) {
                        for (String name : List.of("%1$s", "other.txt", "%1$s")) {
                            System.out.println(cluster == null ? read(name) : cluster.call(() -> read(name)));
                            Files.writeString(Path.of(Main.class.getResource("other.txt").toURI()).resolveSibling("%1$s"), "200");
                        }
                    }
                }
                """.formatted(name));
        Path classes = Snippets.classes(program);
        Files.writeString(classes.resolve("rate.txt"), "100");
        Files.writeString(classes.resolve("other.txt"), "7");

        Command.Result result =
                (way.equals("run") ? cluster.knotwork("run", classes, way) : Snippets.client(cluster, program)).await();

        assertThat(result.out().lines()).hasSize(2).endsWith("7");
        assertThat(result.err()).contains("KnotworkException", name, "has changed");
    }

    private static void assertRefused(Command command, String words) throws Exception {
        Command.Result result = command.await();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(words);
        assertThat(result.status()).isNotZero();
    }

    private Path bootJar(String launcher, String attribute) throws IOException {
        UserProgram program = UserProgram.ofSource("desk.Main", """
                package desk;
                public class Main {
                    @dev.knotwork.Knot static String version() { return Main.class.getPackage().getImplementationVersion(); }
                    public static void main(String[] args) {
                        System.out.print(version() + " " + Main.class.getProtectionDomain().getCodeSource().getLocation().getPath());
                    }
                }
                """);
        String manifest = """
                Main-Class: org.springframework.boot.loader.launch.%s
                Start-Class: desk.Main
                Spring-Boot-Classes: BOOT-INF/classes/
                %s
                """.formatted(launcher, attribute);
        return zip(
                dir.resolve("boot.jar"),
                Map.of(
                        JarFile.MANIFEST_NAME,
                        manifest.getBytes(UTF_8),
                        "BOOT-INF/classes/desk/Main.class",
                        Files.readAllBytes(Snippets.classes(program).resolve("desk/Main.class"))));
    }

    private static Path zip(Path jar, Map<String, byte[]> files) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (var file : files.entrySet()) {
                out.putNextEntry(new ZipEntry(file.getKey()));
                out.write(file.getValue());
            }
        }
        return jar;
    }
}
