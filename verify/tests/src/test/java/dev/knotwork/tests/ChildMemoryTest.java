package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.worker.restart.Restart;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that fill the heap of a worker's child process, or nearly. */
@Tag("heavy")
class ChildMemoryTest {
    private static final String LEAK = """
            /** Keeps so many numbers of each path, for ever, unless that is none. */
            @Knot static int simulate(int kept) {
                List<double[]> ends = new LinkedList<>();
                Random random = new Random(1);
                while (kept > 0) {
                    double[] path = new double[2000];
                    path[random.nextInt(path.length)] = 1;
                    ends.add(Arrays.copyOf(path, kept));
                }
                return ends.size();
            }

            public static void main(String[] args) { System.out.print(simulate(Integer.parseInt(args[0]))); }
            """;

    @TempDir
    Path dir;

    @Test
    void parentsThatGrowLateAreHeldBackAfterTheirWorkersCrashToo() throws Exception {
        UserProgram program = program("""
                @Knot static int paths() { work(5000); return 500_000; }

                @Knot static int curve(int paths) { work(3000); return 2; }

                @Knot static int value(String dir, int i) {
                    mark(dir, "begun");
                    long[] paths = new long[paths()];
                    Arrays.fill(paths, i);
                    return (int) paths[curve(paths.length)];
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(300), i -> value(args[0], i)))); }
                """);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=256m")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 200);
            Command.start(
                            Map.of(),
                            "kill",
                            "-SEGV",
                            cluster.node("worker-1").process().orElseThrow().pid())
                    .await()
                    .output();

            assertThat(run.await().output()).isEqualTo("44850");
            assertThat(Path.of(cluster.node("worker-1").log()))
                    .content()
                    .doesNotContain("calls ended with status " + Restart.EXHAUSTED);
        }
    }

    /** It makes much garbage too, which leaves each collection something to free. */
    @Test
    void aSlowLeakEndsInAnError() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=1", "--worker-heap=128m")) {
            Command run = cluster.knotwork("run", program(LEAK).jar(), 4);

            assertThat(run.await().err()).contains("ran out of memory");
        }
    }
}
