package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A door with {@code atOnce} holds the only permit and wants a lock, whose holder wants a permit. They need the same worker. */
class PermitLockTest extends OnSharedCluster {
    @Test
    void theDeadlockIsFoundAndBothCallsEnd() throws Exception {
        UserProgram program = program("""
            static final Object LOCK = new Object();
            @Knot(acceptFirstAnswer = true, atOnce = 1) static int read(String dir, int id) {
                mark(dir, "begun" + id);
                if (id == 1) Probe.await(dir, "locked");
                synchronized (LOCK) { return id; }
            }
            @Knot static int position(String dir, int id) {
                if (id == 1) return read(dir, 1);
                Probe.await(dir, "begun1");
                synchronized (LOCK) {
                    mark(dir, "locked");
                    return read(dir, 2);
                }
            }
            public static void main(String[] args) {
                System.out.print(sum(Knotwork.map(List.of(1, 2), id -> position(args[0], id))));
            }
            """);

        assertThat(cluster.run(program, dir)).isEqualTo("3");
    }
}
