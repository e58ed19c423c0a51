package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a call writes a file too late, or reads one that is out of date. */
class KnownFileBugsTest {
    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "11.3", sometimes = true)
    void aPausedWorkersCopyChangesNothingOnceAnotherHasEnded() throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot(acceptFirstAnswer = true) static String write(String dir) throws IOException {
                    String me = "" + ProcessHandle.current().pid();
                    try (var report = new FileOutputStream(dir + "/report")) {
                        save(dir, "pid", me);
                        mark(dir, "begun");
                        while (!signals.Signals.isGiven(dir + "/go")) work(10);
                        report.write(me.getBytes());
                    }
                    return me;
                }

                public static void main(String[] args) throws IOException { System.out.print(write(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2");
                Command run = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "begun", 1);
            String late = Files.readString(dir.resolve("pid"));
            String winner;
            Command.start(Map.of(), "kill", "-STOP", late).await().output();
            try {
                awaitMarks(dir, "begun", 2);
                Files.createFile(dir.resolve("go"));
                winner = run.await().output();
            } finally {
                Command.start(Map.of(), "kill", "-CONT", late).await().output();
            }

            shows(() -> await().during(Duration.ofSeconds(2))
                    .atMost(Duration.ofSeconds(5))
                    .untilAsserted(() -> assertThat(dir.resolve("report")).hasContent(winner)));
        }
    }

    @Test
    @KnownBug("client-keeps-edited-resource")
    void aCallSeesAResourceAsItsClientDoes() throws Exception {
        UserProgram program = program("""
                @Knot static String rate(int day) {
                    try (InputStream in = Main.class.getResourceAsStream("/rate.txt")) {
                        return new String(in.readAllBytes());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                public static void main(String[] args) throws IOException {
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println(cluster.call(() -> rate(1)));
                        Files.writeString(Path.of(args[0]), "200");
                        System.out.println(cluster.call(() -> rate(2)));
                    }
                }
                """);
        Path rate = Files.writeString(Files.createDirectory(dir.resolve("conf")).resolve("rate.txt"), "100");
        String path = String.join(
                File.pathSeparator,
                program.jar().toString(),
                dir.resolve("conf").toString(),
                System.getProperty("java.class.path"));
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            WrongAnswers.showsOtherThan("100\n200\n", Command.java(cluster.environment(), "-cp", path, "Main", rate));
        }
    }
}
