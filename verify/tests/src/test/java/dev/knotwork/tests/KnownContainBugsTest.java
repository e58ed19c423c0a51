package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs about {@code contain}. */
class KnownContainBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("caught-full-heap-contained")
    void aFunctionThatCatchesItsOwnFullHeapGivesItsFallbackOrAnError() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static int paths() {
                    try { return new double[Integer.MAX_VALUE - 8].length; } catch (OutOfMemoryError e) { return 0; }
                }
                public static void main(String[] args) { System.out.print(Knotwork.contain(() -> paths()).reason()); }
                """);

        String reason = cluster.knotwork("run", program.jar()).await().out();

        shows(() -> assertThat(reason).isEmpty());
    }
}
