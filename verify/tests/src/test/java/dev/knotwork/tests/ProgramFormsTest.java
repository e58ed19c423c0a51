package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A program runs from a folder of classes, a source file or a Spring Boot jar, and a byte order mark changes nothing. */
class ProgramFormsTest extends OnSharedCluster {
    private static final String MARK = "\uFEFF";

    private static final String SOURCE = """
            package desk;
            import dev.knotwork.Knot;
            import java.util.*;

            public class Main {
                static final Map<Integer, Integer> SQUARES = new java.util.concurrent.ConcurrentHashMap<>();

                @Knot static int cached(int n) { return SQUARES.computeIfAbsent(n, k -> k * k); }

                @Knot static int rate(int years) { return rates.Rates.of(years); }

                public static void main(String[] args) { System.out.print(args.length == 0 ? rate(3) : cached(7)); }
            }
            """;

    private static UserProgram library;
    private static UserProgram program;

    @BeforeAll
    static void compile() throws IOException {
        library = UserProgram.ofSource(
                "rates.Rates",
                "package rates; public class Rates { public static int of(int years) { return 5 * years; } }");
        program = UserProgram.using(library, "desk.Main", SOURCE);
    }

    private Command.Result knotwork(Object... arguments) throws Exception {
        return cluster.knotwork(arguments).await();
    }

    private void assertRunsOnCluster(Object... arguments) throws Exception {
        Command.Result result = knotwork(arguments);
        assertThat(result.output()).isEqualTo("15");
        assertThat(result.err()).contains("Main.rate");
    }

    @Test
    void aFolderRunsItsOnlyMainClass() throws Exception {
        assertRunsOnCluster("run", "--class-path", library.jar().resolveSibling("*"), Snippets.classes(program));
    }

    @Test
    void aFolderWithSeveralMainClassesNeedsAChoice() throws Exception {
        Path folder = Snippets.classes(UserProgram.ofSource("Two", """
                public class Two { void main() { System.out.print(2); } }
                class Other { public static void main(String[] args) { System.out.print(1); } }
                """));

        assertThat(knotwork("run", folder).err()).contains("--main-class: Other, Two.");
        assertThat(knotwork("run", "--main-class", "Two", folder).output()).isEqualTo("2");
    }

    @Test
    void aSourceFileRunsWithTheSourcesAroundIt() throws Exception {
        Path file = Files.writeString(Files.createDirectory(dir.resolve("desk")).resolve("Model.java"), MARK + SOURCE);

        assertThat(knotwork("run", file).err()).contains("--class-path", "Model.java:10: error");

        Files.copy(
                library.jar().resolveSibling("Rates.java"),
                Files.createDirectory(dir.resolve("rates")).resolve("Rates.java"));
        assertRunsOnCluster("run", file);
    }

    @Test
    void aSpringBootJarRunsWithItsNestedLibrariesAndItsOwnMetaInf() throws Exception {
        Path jar = bootJar();

        assertRunsOnCluster("run", jar);
        assertThat(knotwork("run", jar, "cached").output()).isEqualTo("49");
    }

    @Test
    void jsonMayBeginWithAByteOrderMark() throws Exception {
        Path years = Files.writeString(dir.resolve("years.json"), MARK + "3\r\n");
        assertThat(knotwork("call", program.jar(), "desk.Main.rate", "@" + years)
                        .output())
                .isEqualToIgnoringNewLines("15");

        Command stream = cluster.knotwork("call", "--stream", program.jar());
        try (var input = stream.process().getOutputStream()) {
            input.write(utf8(MARK + "{\"id\":1,\"function\":\"desk.Main.rate\",\"arguments\":[3]}\r\n"));
        }
        String answer = stream.await().output().lines().toList().getLast();
        assertThat(new ObjectMapper().readTree(answer).path("result").asInt()).isEqualTo(15);
    }

    private Path bootJar() throws IOException {
        Map<String, byte[]> files = Map.of(
                "META-INF/MANIFEST.MF", utf8("""
                        Manifest-Version: 1.0
                        Main-Class: org.springframework.boot.loader.launch.JarLauncher
                        Start-Class: desk.Main
                        Spring-Boot-Classes: BOOT-INF/classes/
                        """),
                "META-INF/knotwork/caches", utf8(MARK + "desk.Main.SQUARES\r\n"),
                "BOOT-INF/classes/desk/Main.class",
                        Files.readAllBytes(Snippets.classes(program).resolve("desk/Main.class")),
                "BOOT-INF/lib/rates.jar", Files.readAllBytes(library.jar()));
        Path jar = dir.resolve("boot.jar");
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (var file : files.entrySet()) {
                out.putNextEntry(new ZipEntry(file.getKey()));
                out.write(file.getValue());
            }
        }
        return jar;
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    @Test
    void aMissingLibraryWithABackslashIsSkipped() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static int square(int n) { return n * n; }

                public static void main(String[] args) { System.out.print(square(7)); }
                """).withClassPath("lib\\gone.jar");
        assertThat(program.plainOutput()).isEqualTo("49");
        assertThat(cluster.run(program)).isEqualTo("49");
        String run = cluster.knotwork("submit", program.jar()).await().output().strip();
        assertThat(cluster.knotwork("fetch", run).await().output()).isEqualTo("49");
    }
}
