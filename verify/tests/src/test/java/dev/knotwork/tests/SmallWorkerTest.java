package dev.knotwork.tests;

import static dev.knotwork.tests.StressCase.ONE_SCENARIO;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One worker with one slot and a 256 MB heap gets through work of any depth and width. A single coordinator serves it,
 * since four more would only take the processor from it.
 */
class SmallWorkerTest {
    private static TestCluster cluster;
    private static UserProgram shapes;

    @BeforeAll
    static void start() throws IOException {
        shapes = UserProgram.named("Shapes");
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1", "--worker-heap=256m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theModelTwelveDeep() throws Exception {
        assertThat(ONE_SCENARIO.executionsOf(cluster.knotwork(ONE_SCENARIO.arguments())))
                .isEqualTo(ONE_SCENARIO.distinctCalls());
    }

    @Test
    void aChainTenThousandDeep() throws Exception {
        assertThat(cluster.run(shapes, "chain", 10_000)).isEqualTo(shapes.plainOutput("chain", 10_000));
    }

    @Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
    @Test
    void aMapOverAMillionCalls() throws Exception {
        assertThat(cluster.run(shapes, "wide", 1_000_000)).isEqualTo(shapes.plainOutput("wide", 1_000_000));
    }

    /** Plain java shares no calls, and would never finish the recursion, so a loop over a table gives the answer. */
    @Test
    void aSharedGridWhereEachCellAsksForThreeNeighbours() throws Exception {
        int side = Command.FULL ? 1000 : 300;
        long before = executions();

        assertThat(cluster.run(shapes, "grid", side)).isEqualTo(shapes.plainOutput("table", side));
        assertThat(executions() - before).isEqualTo((side + 1L) * (side + 1));
    }

    /** Unless compiled loops stop for a collection, it waits for them, and the worker's heartbeats wait with it. */
    @Test
    void aCollectionDuringALongCountedLoopDoesNotGetTheWorkerDropped() throws Exception {
        long before = executions();

        assertThat(cluster.run(UserProgram.named("LongLoop"))).isEqualTo("44721\n");

        assertThat(executions() - before).isOne();
        assertThat(Path.of(cluster.node("coordinator-1").log())).content().doesNotContain("Lost worker");
    }

    /** Together the arguments are larger than the heap, and so would the small forks be if each kept all that it was sent with. */
    @Test
    void forksThatEachPassANewArray() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static double value(double[] curve) { return curve[0] % 2; }
                static double[] bumped(int i, int points) { double[] curve = new double[points]; curve[0] = i; return curve; }
                @Knot static int book(int trades, int points) {
                    List<Fork<Double>> forks = new ArrayList<>();
                    for (int i : upTo(trades)) forks.add(Knotwork.fork(() -> value(bumped(i, points))));
                    return (int) forks.stream().mapToDouble(Fork::join).sum();
                }
                public static void main(String[] args) { System.out.print(book(10_000, 4000) + " " + book(400_000, 1)); }
                """);

        assertThat(cluster.run(program)).isEqualTo("5000 200000");
        assertThat(Path.of(cluster.node("worker-1").log())).content().doesNotContain("OutOfMemoryError");
    }

    /** Short calls follow each other on one thread. */
    @Test
    void noCallFindsWhatAnotherLeftOnItsThread() throws Exception {
        assertThat(cluster.run(UserProgram.named("Leftovers"))).isEqualTo("0\n");
    }

    private static long executions() throws IOException {
        return cluster.status().workers().getFirst().executions();
    }
}
