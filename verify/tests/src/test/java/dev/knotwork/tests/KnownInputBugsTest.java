package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which a function sees another machine than its caller's. */
class KnownInputBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("file-questions-refused")
    void aCallMayAskAboutAnyNumberOfFiles() throws Exception {
        String printed = cluster.run(program("""
                @Knot static long found(String dir) {
                    return new Random(1).longs(12_000).filter(id -> new File(dir, "" + id).exists()).count();
                }

                public static void main(String[] args) {
                    try { System.out.print(found(args[0])); } catch (KnotworkException e) { System.out.print("refused"); }
                }
                """), dir);

        shows(() -> assertThat(printed).isEqualTo("0"));
    }

    @Test
    @KnownBug("detached-first-answer")
    void aDetachedCallGoesOnPastAFirstAnswerWhoseCalleeAsksAboutAFile() throws Exception {
        UserProgram program = program("""
                @Knot static boolean hasOverride() { return new File("override.csv").exists(); }

                @Knot(acceptFirstAnswer = true) static boolean history(String dir) {
                    mark(dir, "begun");
                    while (!new File(dir, "gone").exists()) work(20);
                    return hasOverride();
                }

                @Knot static boolean night(String dir) { boolean has = history(dir); mark(dir, "ended"); return has; }

                public static void main(String[] args) { night(args[0]); }
                """);
        Command run = cluster.knotwork("run", "--detach", program.jar(), dir);
        awaitMarks(dir, "begun", 1);
        run.process().toHandle().destroy();
        run.await();
        Files.createFile(dir.resolve("gone"));

        shows(() -> await().atMost(Duration.ofSeconds(10)).until(() -> marks(dir, "ended") > 0));
    }
}
