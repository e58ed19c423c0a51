package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which work happens out of turn, or waits for work that it does not need. */
class KnownTurnBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "14.4", sometimes = true)
    void aFirstAnswerThatIsStuckInOneTimeZoneEndsInAnother() throws Exception {
        UserProgram program = program(NeighbouringRunsTest.ZONE);
        try (Command stuck =
                        WrongAnswers.withFlags(cluster, "-Duser.timezone=Europe/London", "run", program.jar(), dir);
                Command sound =
                        WrongAnswers.withFlags(cluster, "-Duser.timezone=Asia/Tokyo", "run", program.jar(), dir)) {
            awaitMarks(dir, "main", 2);
            Snippets.release(stuck);
            awaitMarks(dir, "begun", 1);
            Snippets.release(sound);

            shows(() -> await().atMost(Duration.ofSeconds(10))
                    .until(() -> sound.outSoFar().equals("Asia/Tokyo")));
        } finally {
            Files.createFile(dir.resolve("over"));
        }
    }

    @Test
    @KnownBug(value = "14.6", sometimes = true)
    void aLoopInMainEndsAtItsFirstException() throws Exception {
        UserProgram program = program("""
                @Knot static long value(int trade) {
                    work(trade == 0 ? 300 : 2000);
                    if (trade == 0) throw new IllegalArgumentException("no curve");
                    return trade;
                }

                public static void main(String[] args) {
                    mark(args[0], "main");
                    long total = 0;
                    try {
                        for (int trade = 0; trade < 3000; trade++) total += value(trade);
                        System.out.print(total);
                    } catch (IllegalArgumentException e) {
                        System.out.print("failed");
                    }
                }
                """);
        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=8")) {
            Command run = own.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "main", 1);

            shows(() -> await().atMost(Duration.ofSeconds(15))
                    .until(() -> !run.process().isAlive()));
            assertThat(run.await().output()).isEqualTo("failed");
        }
    }
}
