package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Parents that all come to hold much memory after some other wait than a plain call's do not fill the heap. */
@Tag("heavy")
class GrowingParentsTest {
    @Test
    void parentsThatGrowUnderLocksOfTheirOwnAreHeldBack() throws Exception {
        growOnASmallHeap("""
                @Knot static int value(int i) {
                    synchronized (new Object()) { return grow(i, paths()); }
                }
                """);
    }

    @Test
    void parentsThatGrowJustAfterAFutureAreHeldBack() throws Exception {
        growOnASmallHeap("""
                @Knot static int value(int i) {
                    var paths = new CompletableFuture<Integer>();
                    Thread.startVirtualThread(() -> { work(3000); paths.complete(500_000); });
                    return grow(i, paths.join());
                }
                """);
    }

    /** Each of 300 parents comes to hold 4 MB while it waits for one slow call. */
    private static void growOnASmallHeap(String parent) throws Exception {
        UserProgram program = program(parent + """
                @Knot static int paths() { work(3000); return 500_000; }

                @Knot static int curve(int paths) { work(3000); return 2; }

                static int grow(int i, int count) {
                    long[] paths = new long[count];
                    Arrays.fill(paths, i);
                    return (int) paths[curve(paths.length)];
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(300), i -> value(i)))); }
                """);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=32", "--worker-heap=256m")) {
            Command run = cluster.knotwork("run", program.jar());

            cluster.assertEndsOnOneJvm(run, "worker-1");
            assertThat(run.await().output()).isEqualTo("44850");
        }
    }
}
