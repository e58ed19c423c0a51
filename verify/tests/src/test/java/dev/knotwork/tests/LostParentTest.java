package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A parent that has been lost with too many workers runs in a child process, and its loops stay parallel there. */
@Tag("heavy")
class LostParentTest {
    /** No price ends before a second has begun, and the last never ends. The loop leaves before it comes to that one. */
    private static final String LOOP = """
            @Knot static int price(String dir, int i) {
                mark(dir, "price");
                while (Probe.marks(dir, "price") < 2 || i == 5) work(20);
                if (i == 4) throw new IllegalArgumentException();
                return i;
            }

            @Knot static int firm(String dir) {
                if (Probe.isFirst(dir)) {
                    save(dir, "pid", Probe.pid());
                    mark(dir, "begun");
                    Probe.await(dir, "never");
                }
                save(dir, "pid", Probe.pid());
                int sum = 0;
                try {
                    for (int i = 0; i < 6; i++) sum += price(dir, i);
                } catch (IllegalArgumentException e) {
                    return sum;
                }
                return -1;
            }

            public static void main(String[] args) { System.out.print(firm(args[0])); }
            """;

    @Test
    void itsCallsStartEarly(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2");
                Command run = cluster.knotwork("run", Snippets.program(LOOP).jar(), dir)) {
            List<Long> workers = List.of(pidOf(cluster, "worker-1"), pidOf(cluster, "worker-2"));
            awaitMarks(dir, "begun", 1);
            cluster.kill("worker-" + (1 + workers.indexOf(parentsPid(dir))));

            assertThat(run.await().output()).isEqualTo("6");
            assertThat(parentsPid(dir)).isNotIn(workers);
        }
    }

    private static long pidOf(TestCluster cluster, String worker) {
        return cluster.node(worker).process().orElseThrow().pid();
    }

    private static long parentsPid(Path dir) throws Exception {
        return Long.parseLong(Files.readString(dir.resolve("pid")));
    }
}
