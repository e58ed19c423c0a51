package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NestedContainTest extends OnSharedCluster {
    @Test
    void theShorterLimitGetsTheFailure() throws Exception {
        UserProgram program = program("""
            @Knot static long spin(int id) { long s = 1; while (s != 0) s = s * 3 | 1; return id; }
            @Knot static boolean open(int id) { return Knotwork.contain(() -> spin(id)).failed(); }
            @Knot static boolean strict(int id) { return Knotwork.contain(() -> spin(id), java.time.Duration.ofSeconds(1)).failed(); }
            public static void main(String[] args) {
                System.out.print(Knotwork.contain(() -> open(1), java.time.Duration.ofSeconds(1)));
                System.out.print(Knotwork.contain(() -> strict(1), java.time.Duration.ofHours(1)));
            }
            """);

        assertThat(cluster.run(program))
                .isEqualTo("Failure[reason=java.util.concurrent.TimeoutException]Value[value=true]");
    }
}
