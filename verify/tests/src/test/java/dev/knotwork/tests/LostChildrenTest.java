package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("heavy")
class LostChildrenTest {
    @TempDir
    Path dir;

    @Test
    void aCallThatWasRunningStartsAgainAlthoughNoSlotComesFree() throws Exception {
        UserProgram program = program("""
                @Knot static int held(String dir, int i) { mark(dir, "held"); work(3_600_000); return i; }

                public static void main(String[] args) { Knotwork.map(upTo(2), i -> held(args[0], i)); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=1");
                Command _ = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "held", 2);

            cluster.kill("worker-1");

            await().atMost(Duration.ofSeconds(10)).until(() -> marks(dir, "held") >= 3);
        }
    }

    @Test
    void aLostCallsChildrenStartAgainWithinTenSecondsAndBeforeDeeperNewWork() throws Exception {
        UserProgram program = program("""
                @Knot static int held(String dir, int i) { mark(dir, "held"); work(300_000); return i; }

                @Knot static int small(String dir) { return sum(Knotwork.map(upTo(2), i -> held(dir, i))); }

                @Knot static int fresh(String dir, int i) { mark(dir, "fresh"); work(1000); return i; }

                @Knot static int large(String dir, int levels) {
                    return levels > 0 ? large(dir, levels - 1) : sum(Knotwork.map(upTo(120), i -> fresh(dir, i)));
                }

                public static void main(String[] args) throws IOException {
                    new Thread(() -> small(args[0])).start();
                    System.in.read();
                    large(args[0], 3);
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "held", 2);
            cluster.restart("--workers=2");
            release(run);
            awaitMarks(dir, "fresh", 8);
            long before = marks(dir, "held");

            cluster.kill("worker-1");

            await().atMost(Duration.ofSeconds(10)).until(() -> marks(dir, "held") >= before + 2);
            assertThat(marks(dir, "fresh")).as("new calls begun by then").isLessThan(100);
        }
    }
}
