package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;

import dev.knotwork.worker.slot.Slots;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other runs' long calls do not shut a run out of a worker. */
@Tag("heavy")
class ManyRunsTest {
    @TempDir
    Path dir;

    @Test
    void everyRunGetsASlotBesideOtherRunsLongCalls() throws Exception {
        UserProgram program = program("""
                @Knot static int lasting(String dir, String id) { mark(dir, "begun"); work(3_600_000); return 0; }

                public static void main(String[] args) { lasting(args[0], args[1]); }
                """);
        int count = 3 + Slots.FIRST_RESERVES;
        List<Command> runs = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1")) {
            for (int id = 0; id < count; id++) {
                runs.add(cluster.knotwork("run", program.jar(), dir, id));
                awaitMarks(dir, "begun", id + 1);
            }
        } finally {
            runs.forEach(Command::close);
        }
    }
}
