package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A jar whose class path is {@code .} and a linked library, among files that are not all sent. */
class NearbyFilesTest {
    private static TestCluster cluster;
    private static UserProgram program;
    private static Path home;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
        program = UserProgram.named("Shelves");
        home = program.jar().getParent();
        Files.createDirectory(home.resolve("books"));
        Files.writeString(home.resolve("books/index.txt"), "index");
        Files.writeString(home.resolve("books/extra.txt"), "extra");
        Files.writeString(home.resolve("beside.txt"), "beside");
        Path store = Files.createDirectory(home.resolve("store"));
        Path lib = Files.createDirectory(home.resolve("lib"));
        Files.createSymbolicLink(lib.resolve("pricing.jar"), jar(store.resolve("pricing.jar"), "rates.jar", "a.txt"));
        jar(lib.resolve("rates.jar"), "", "rates.txt");
        Path manifest = Files.writeString(home.resolve("manifest"), "Class-Path: . lib/pricing.jar\n");
        assertThat(ToolProvider.findFirst("jar")
                        .orElseThrow()
                        .run(System.out, System.err, "-ufm", program.jar().toString(), manifest.toString()))
                .isZero();
    }

    private static Path jar(Path file, String classPath, String entry) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(file), manifest)) {
            out.putNextEntry(new JarEntry(entry));
            out.write('5');
        }
        return file;
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"literal", "linked"})
    void whatIsOnTheClassPathIsFound(String how) throws Exception {
        assertThat(cluster.run(program, how))
                .isEqualTo(program.plainOutput(how))
                .isNotEqualTo("absent");
    }

    @ParameterizedTest
    @CsvSource({
        "sibling,not sent",
        "exists,not sent",
        "listing,not sent",
        "background,not sent",
        "beside,beside its code"
    })
    void whatAWorkerLacksNeverLooksAbsent(String how, String reason) throws Exception {
        Command.Result result = cluster.knotwork("run", program.jar(), how).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(reason);
    }

    @Test
    void mainReadsAndWritesTheUsersOwnFiles() throws Exception {
        cluster.run(program, "main");

        assertThat(home.resolve("books/index.txt")).hasContent("indexextra");
    }
}
