package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.awaitility.Awaitility.await;

import dev.knotwork.worker.slot.Slots;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The open bug in which runs do not share a worker equally. */
@Tag("heavy")
class KnownSharesBugTest {
    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "many-runs-of-long-calls", sometimes = true)
    void everyRunGetsASlotBesideOtherRunsLongCalls() throws Exception {
        UserProgram program = program("""
                @Knot static int lasting(String dir, String id) { mark(dir, "begun"); work(3_600_000); return 0; }

                public static void main(String[] args) { lasting(args[0], args[1]); }
                """);
        int served = 1 + Slots.RESERVES;
        List<Command> runs = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1")) {
            for (int id = 0; id <= served; id++) {
                runs.add(cluster.knotwork("run", program.jar(), dir, id));
                awaitMarks(dir, "begun", Math.min(id + 1, served));
            }

            shows(() -> await().atMost(Duration.ofSeconds(15)).until(() -> marks(dir, "begun") > served));
        } finally {
            runs.forEach(Command::close);
        }
    }
}
