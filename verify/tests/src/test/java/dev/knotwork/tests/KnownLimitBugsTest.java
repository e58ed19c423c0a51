package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs of the call limit. */
class KnownLimitBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "limit-counts-http-wait", sometimes = true)
    void anInitializerOnAPoolsThreadDoesNotCount() throws Exception {
        UserProgram program = program("""
                static class Table {
                    static final int SIZE;
                    static { work(8000); SIZE = 3; }
                }
                @Knot static int size() { return CompletableFuture.supplyAsync(() -> Table.SIZE).join(); }
                public static void main(String[] args) { System.out.print(size()); }
                """);
        Command run = cluster.knotwork("run", "--call-limit=4s", program.jar());
        int status = run.await().status();

        shows(() -> assertThat(status).isZero());
    }
}
