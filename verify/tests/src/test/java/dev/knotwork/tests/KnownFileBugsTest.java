package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a call writes a file too late, or reads one that is out of date. */
class KnownFileBugsTest {
    @TempDir
    Path dir;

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
