package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in what a client sends and keeps. */
class KnownClientBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("script-not-executable")
    void aScriptInAFolderOfTheClassPathCanBeStarted() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String rate() throws Exception {
                    Path script = Path.of(Main.class.getResource("/rate.sh").toURI());
                    return new ProcessBuilder("sh", "-c", script + " | sort").start().inputReader().lines().toList().toString();
                }
                public static void main(String[] args) throws Exception { System.out.print(rate()); }
                """).withClassPath("tools/");
        Path script =
                Files.createDirectory(program.jar().resolveSibling("tools")).resolve("rate.sh");
        Files.writeString(script, "#!/bin/sh\necho 42\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));

        String printed = cluster.run(program);
        shows(() -> assertThat(printed).isEqualTo("[42]"));
    }

    @Test
    @KnownBug(value = "forks-in-main-fill-heap", sometimes = true)
    void forksInMainThatEachPassALargeCopyFitASmallHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int first(double[] factors) { work(200); return (int) factors[0]; }
                static double[] bumped(int i) { double[] factors = new double[500_000]; factors[0] = i; return factors; }
                public static void main(String[] args) {
                    List<Fork<Integer>> forks = new ArrayList<>();
                    for (int i : upTo(100)) forks.add(Knotwork.fork(() -> first(bumped(i))));
                    System.out.print(forks.stream().mapToInt(Fork::join).sum());
                }
                """);
        List<String> java = Jvm.commandNamed("run");
        Jvm.override(java, "-Xmx256m");
        Jvm.override(java, "-XX:+ExitOnOutOfMemoryError");

        Command.Result result =
                Command.start(cluster.environment(), java, program.jar()).await();
        shows(() -> assertThat(result.out()).as(result.err()).isEqualTo("4950"));
    }
}
