package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What users are given: the unpacked archive, and the examples as Maven built them. It needs the dist profile. */
class DistributionIT {
    private static final String VERSION = System.getProperty("knotwork.version");
    private static final Path MODEL = Path.of("../../examples/portfolio/target/portfolio.jar");
    private static final Path DESK = Path.of("../../examples/portfolio-client/target/portfolio-client.jar");

    private static Path home;
    private static Path knotwork;

    @BeforeAll
    static void unpack(@TempDir Path temp) throws Exception {
        Path dir = Files.createDirectory(temp.resolve("with a space"));
        home = dir.resolve("knotwork-" + VERSION);
        leaveAnEarlierRelease();
        Command.start(Map.of(), "tar", "-xzf", "../../knotwork-dist/target/knotwork-" + VERSION + ".tar.gz", "-C", dir)
                .await()
                .output();
        knotwork = Files.createSymbolicLink(temp.resolve("knotwork"), home.resolve("bin/knotwork"));
    }

    /** The archive is unpacked over these. There are many, since the file system's order decides which jar wins. */
    private static void leaveAnEarlierRelease() throws IOException {
        Path lib = Files.createDirectories(home.resolve("lib"));
        Path stale = UserProgram.ofSource("dev.knotwork.cli.Main", "package dev.knotwork.cli; class Main {}")
                .jar();
        Path sameVersion = Files.createDirectory(lib.resolve(VERSION));
        for (int i = 0; i < 100; i++) {
            Files.copy(stale, sameVersion.resolve("knotwork-" + i + "-" + VERSION + ".jar"));
            Files.copy(stale, lib.resolve("knotwork-" + i + "-0.1.0.jar"));
        }
    }

    @Test
    void theArchiveCachesItsClassesAndAfterAMoveRunsTheMainJobOnAClusterOfItsOwn() throws Exception {
        StressCase job = StressCase.ONE_SCENARIO;
        Path before = Files.move(home, home.resolveSibling("before"));
        Command.start(
                        Map.of("KNOTWORK_STRIPES", "2", "JAVA_TOOL_OPTIONS", "-Xms256m -verbose:gc"),
                        before.resolve("bin/cache-classes"))
                .await()
                .output();
        Files.move(before, home);
        Path lib = home.resolve("lib")
                .resolve(Files.readString(home.resolve("lib/version")).strip());
        assertThat(lib.resolve("jdk").toRealPath()).startsWith(home);
        assertThat(Files.isSymbolicLink(lib.resolve("jdk/lib/jspawnhelper")))
                .as("it would follow an update of the JDK")
                .isFalse();
        assertThat(home.resolve("python/knotwork.py")).isNotEmptyFile();

        // In this mode a JVM fails if it cannot use its cache.
        Map<String, String> strict = Map.of("KNOTWORK_JAVA_OPTS", "-XX:AOTMode=on");
        assertThat(lib.resolve("classes.aot")).isNotEmptyFile();
        assertThat(Command.start(strict, knotwork, "--version").await().output())
                .contains(VERSION);

        assertThat(job.executionsOf(Command.start(Map.of(), knotwork, job.arguments())))
                .isEqualTo(job.distinctCalls());
    }

    @Test
    void aUsersProjectPrintsTheSameWithPlainJavaUnderRunAndThroughTheClient() throws Exception {
        String model = MODEL + File.pathSeparator + jar("knotwork-api", "");
        String desk = String.join(File.pathSeparator, model, DESK.toString(), jar("knotwork-client", ""));
        String plain =
                Command.java(Map.of(), "-cp", model, "portfolio.Main").await().output();
        assertThat(plain).hasLineCount(10);

        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2")) {
            Command.Result run =
                    Command.start(cluster.environment(), knotwork, "run", MODEL).await();
            assertThat(run.output()).isEqualTo(plain);
            assertThat(cluster.status().workers()).anyMatch(worker -> worker.executions() > 0);

            Command.Result client = Command.java(cluster.environment(), "-cp", desk, "desk.Desk")
                    .await();
            assertThat(client.output()).isEqualTo(plain);
            assertThat(client.err()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"KNOTWORK_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"})
    void aSiteMayChooseItsCollector(String variable) throws Exception {
        assertThat(Command.start(Map.of(variable, "-XX:+UseG1GC"), knotwork, "--version")
                        .await()
                        .output())
                .contains(VERSION);
    }

    @ParameterizedTest
    @CsvSource({"knotwork-api, Knotwork", "knotwork-client, Cluster"})
    void eachJarComesWithItsSourcesAndJavadoc(String artifact, String type) throws IOException {
        try (JarFile sources = new JarFile(jar(artifact, "-sources"));
                JarFile javadoc = new JarFile(jar(artifact, "-javadoc"))) {
            assertThat(sources.getEntry("dev/knotwork/" + type + ".java")).isNotNull();
            assertThat(javadoc.getEntry("dev/knotwork/" + type + ".html")).isNotNull();
        }
    }

    private static String jar(String artifact, String suffix) {
        return home.resolve("maven/dev/knotwork", artifact, VERSION, artifact + "-" + VERSION + suffix + ".jar")
                .toString();
    }
}
