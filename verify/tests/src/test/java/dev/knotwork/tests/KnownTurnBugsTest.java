package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsUnder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which work happens out of turn, or waits for work that it does not need. */
class KnownTurnBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "14.4", sometimes = true)
    void aFirstAnswerThatIsStuckInOneTimeZoneEndsInAnother() throws Exception {
        UserProgram program = program(NeighbouringRunsTest.ZONE.replace("@Knot", "@Knot(acceptFirstAnswer = true)"));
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
    @KnownBug(value = "12.8", sometimes = true)
    void theItemsOfAMapAppendInOrderIfTheyTimeThemselves() throws Exception {
        showsUnder(cluster, dir, program("""
                @Knot static int line(String dir, int i) throws IOException {
                    long began = System.nanoTime();
                    work(i == 0 ? 1000 : 0);
                    System.err.println(System.nanoTime() - began);
                    Files.writeString(Path.of(dir, "report"), "" + i, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    return i;
                }

                public static void main(String[] args) throws IOException {
                    String dir = args[0];
                    Knotwork.map(upTo(6), i -> {
                        try { return line(dir, i); } catch (IOException e) { throw new UncheckedIOException(e); }
                    });
                    System.out.print(Files.readString(Path.of(dir, "report")));
                }
                """));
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

    @Test
    @KnownBug("12.8")
    void aCallThatIsCorrectedAppendsOnce() throws Exception {
        UserProgram program = program("""
                @Knot static int line(String dir) throws IOException {
                    Files.writeString(Path.of(dir, "report"), "" + new File("override").exists(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    return 0;
                }
                public static void main(String[] args) throws IOException { line(args[0]); }
                """);
        Files.createFile(dir.resolve("override"));

        assertThat(Command.start(cluster.environment(), "env", "-C", dir, Jvm.command(), "run", program.jar(), dir)
                        .await()
                        .output())
                .isEmpty();

        String report = Files.readString(dir.resolve("report"));
        shows(() -> assertThat(report).isEqualTo("true"));
    }
}
