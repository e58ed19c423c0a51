package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Calls that keep much memory while they compute. One fits in a worker's heap, and three do not. */
class HungryCallsTest {
    private static final String GRID = """
            @Knot static int rows(int seed) { work(50); return 4; }

            @Knot static int grid(int seed, boolean waits) {
                long[][] grid = new long[waits ? rows(seed) : 4][];
                for (int row = 0; row < grid.length; row++) grid[row] = new long[4 << 20];
                work(300);
                return (int) (grid[3][seed] + grid.length);
            }

            public static void main(String[] args) {
                int first = Integer.parseInt(args[0]);
                boolean waits = Boolean.parseBoolean(args[1]);
                System.out.print(sum(Knotwork.map(upTo(6), i -> grid(first + i, waits))));
            }
            """;

    @Test
    void onceTheyHaveFilledTheHeapOnlyThoseThatFitBegin() throws Exception {
        UserProgram program = program(GRID);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=3", "--worker-heap=320m")) {
            // On a busy machine a run's calls may not overlap, and then nothing is learnt.
            for (int tries = 0; tries < 5 && runsEachOnce(cluster, program, 10 * tries, false); ) {
                tries++;
            }

            assertThat(runsEachOnce(cluster, program, 100, false)).isTrue();
            assertThat(runsEachOnce(cluster, program, 200, true)).isTrue();
        }
    }

    private static boolean runsEachOnce(TestCluster cluster, UserProgram program, int first, boolean waits)
            throws Exception {
        Command.Result run =
                cluster.knotwork("run", program.jar(), first, waits).await();
        assertThat(run.output()).isEqualTo("24");
        return run.err().lines().anyMatch(line -> line.matches("Main.grid\\(int, boolean\\) +[0-9]+ +6 .*"));
    }
}
