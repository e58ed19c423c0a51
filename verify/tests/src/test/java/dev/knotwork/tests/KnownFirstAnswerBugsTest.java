package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs in which a call gets a second answer, or disagrees with its callee. */
class KnownFirstAnswerBugsTest {
    @Test
    @KnownBug(value = "worker-clock-outlasts-forget", sometimes = true)
    void aParentGoesWithADrawOfAWorkerWhoseClockIsAhead() throws Exception {
        Map<String, String> ahead = WrongClockTest.clockOffBy("+1h");
        UserProgram program = program("""
                @Knot static double draw() { return Math.random(); }
                @Knot static double drawn() { return draw(); }
                public static void main(String[] args) { System.out.print(args.length == 0 ? draw() : drawn() == draw()); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1")) {
            cluster.restartWith("worker-1", ahead);
            cluster.run(program);
            long between = System.nanoTime();
            Thread.sleep(Duration.ofSeconds(8));
            cluster.run(program, "parent");
            long age = Duration.ofNanos(System.nanoTime() - between).toSeconds();
            cluster.knotwork("forget", "--older-than=" + age + "s").await().output();

            showsOtherThan("true", cluster.knotwork("run", program.jar(), "parent"));
        }
    }
}
