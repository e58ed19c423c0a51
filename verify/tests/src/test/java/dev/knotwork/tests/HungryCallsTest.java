package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that keep much memory while they compute. One fits in a worker's heap, and three do not. */
class HungryCallsTest {
    private static final String GRID = """
            @Knot static int rows(int seed) { work(50); return 4; }

            /** With a folder, three calls try for their memory while none has given its own back. */
            @Knot static int grid(int seed, boolean waits, String dir) {
                long[][] grid = new long[waits ? rows(seed) : 4][];
                meet(dir, "begun");
                try {
                    for (int row = 0; row < grid.length; row++) grid[row] = new long[4 << 20];
                } finally {
                    if (!dir.isEmpty()) mark(dir, "tried");
                }
                await(dir, "tried");
                work(300);
                return (int) (grid[3][seed] + grid.length);
            }

            static void meet(String dir, String name) {
                if (!dir.isEmpty()) mark(dir, name);
                await(dir, name);
            }

            static void await(String dir, String name) { while (!dir.isEmpty() && Probe.marks(dir, name) < 3) work(10); }

            public static void main(String[] args) {
                String dir = args[2];
                int first = Integer.parseInt(args[0]);
                boolean waits = Boolean.parseBoolean(args[1]);
                System.out.print(sum(Knotwork.map(upTo(6), i -> grid(first + i, waits, dir))));
            }
            """;

    @Test
    void onceTheyHaveFilledTheHeapOnlyThoseThatFitBegin(@TempDir Path dir) throws Exception {
        UserProgram program = program(GRID);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=3", "--worker-heap=320m")) {
            assertThat(runsEachOnce(cluster, program, 0, false, "" + dir)).isFalse();

            assertThat(runsEachOnce(cluster, program, 100, false, "")).isTrue();
            assertThat(runsEachOnce(cluster, program, 200, true, "")).isTrue();
        }
    }

    private static boolean runsEachOnce(TestCluster cluster, UserProgram program, int first, boolean waits, String dir)
            throws Exception {
        Command.Result run =
                cluster.knotwork("run", program.jar(), first, waits, dir).await();
        assertThat(run.output()).isEqualTo("24");
        return run.err().lines().anyMatch(line -> line.matches("Main.grid\\(int, boolean, String\\) +[0-9]+ +6 .*"));
    }
}
