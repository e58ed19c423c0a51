package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in what a client sends and keeps. */
class KnownClientBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "forks-in-main-fill-heap", sometimes = true)
    void forksInMainWhoseArgumentsAreTooSmallToBeStoredFitASmallHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int first(double[] factors) { return (int) factors[0] % 2; }
                static double[] bumped(int i) { double[] factors = new double[25_000]; factors[0] = i; return factors; }
                public static void main(String[] args) {
                    List<Fork<Integer>> forks = new ArrayList<>();
                    for (int i : upTo(2000)) forks.add(Knotwork.fork(() -> first(bumped(i))));
                    System.out.print(forks.stream().mapToInt(Fork::join).sum());
                }
                """);
        List<String> java = Jvm.commandNamed("run");
        Jvm.override(java, "-Xmx256m");
        Jvm.override(java, "-XX:+ExitOnOutOfMemoryError");

        Command.Result result =
                Command.start(cluster.environment(), java, program.jar()).await();
        shows(() -> assertThat(result.out()).as(result.err()).isEqualTo("1000"));
    }
}
