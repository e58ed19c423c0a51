package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs about {@code contain}. */
class KnownContainBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("wrapped-harm-contained")
    void aFunctionThatWrapsItsOverflowGivesItsOwnReasonOrAnError() throws Exception {
        UserProgram program = Snippets.program("""
                static int deep(int n) { return 1 + deep(n + 1); }
                @Knot static int paths() {
                    try { return deep(0); } catch (StackOverflowError e) { throw new IllegalStateException("too deep", e); }
                }
                public static void main(String[] args) { System.out.print(Knotwork.contain(() -> paths()).reason()); }
                """);

        String reason = cluster.knotwork("run", program.jar()).await().out();

        shows(() -> assertThat(reason).isIn("", "java.lang.IllegalStateException: too deep"));
    }
}
