package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A result that is found by way of another user's outlasts that one. */
class DerivedResultsTest {
    private static final String SOURCE = """
            static String draw() { return Probe.random() + "@" + TimeZone.getDefault().getID(); }

            @Knot static double witness(String round, String zone) { return Probe.random(); }
            @Knot static String ordinary(String round) { return draw(); }
            @Knot(acceptFirstAnswer = true) static String first(String round) { return draw(); }

            public static void main(String[] args) {
                TimeZone.setDefault(TimeZone.getTimeZone(args[1]));
                System.out.println(witness(args[0], args[1]));
                System.out.println(ordinary(args[0]));
                System.out.println(first(args[0]));
            }
            """;

    /** No age is sure to fall between two runs. So a round counts only if the call that Tokyo made first has stayed. */
    @Test
    void forgettingOneZonesOldResultKeepsAnothersNewOne() throws Exception {
        UserProgram program = program(SOURCE);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            for (int gap = 4; ; gap *= 2) {
                List<String> london = printed(cluster, program, gap, "Europe/London");
                long between = System.nanoTime();
                Thread.sleep(Duration.ofSeconds(gap));
                List<String> tokyo = printed(cluster, program, gap, "Asia/Tokyo");
                forget(cluster, Duration.ofNanos(System.nanoTime() - between).toSeconds(), "--first-answers");

                List<String> londonAgain = printed(cluster, program, gap, "Europe/London");
                List<String> tokyoAgain = printed(cluster, program, gap, "Asia/Tokyo");

                assertThat(londonAgain).doesNotContainAnyElementsOf(london);
                if (tokyoAgain.getFirst().equals(tokyo.getFirst())) {
                    assertThat(tokyoAgain).isEqualTo(tokyo);
                    forget(cluster, 0);
                    assertThat(printed(cluster, program, gap, "Asia/Tokyo"))
                            .endsWith(tokyo.getLast())
                            .doesNotContain(tokyo.get(1));
                    assertThat(printed(cluster, program, gap, "Europe/London")).endsWith(londonAgain.getLast());
                    return;
                }
            }
        }
    }

    private static List<String> printed(TestCluster cluster, UserProgram program, int round, String zone)
            throws Exception {
        return cluster.run(program, round, zone).lines().toList();
    }

    private static void forget(TestCluster cluster, long seconds, String... options) throws Exception {
        cluster.knotwork("forget", "--older-than=" + seconds + "s", options)
                .await()
                .output();
    }
}
