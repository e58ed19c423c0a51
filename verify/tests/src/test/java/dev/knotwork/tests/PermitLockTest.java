package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A door with {@code atOnce} holds the only permit and wants a lock, whose holder wants a permit. They need the same worker. */
class PermitLockTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"map", "fork in main", "fork in a function"})
    void theDeadlockIsFoundAndBothCallsEnd(String how) throws Exception {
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
            static int forked(String dir) {
                var first = Knotwork.fork(() -> position(dir, 1));
                return position(dir, 2) + first.join();
            }
            @Knot static int book(String dir) { return forked(dir); }
            public static void main(String[] args) {
                System.out.print(switch (args[1]) {
                    case "map" -> sum(Knotwork.map(List.of(1, 2), id -> position(args[0], id)));
                    case "fork in main" -> forked(args[0]);
                    default -> book(args[0]);
                });
            }
            """);

        assertThat(cluster.run(program, dir, how)).isEqualTo("3");
    }
}
