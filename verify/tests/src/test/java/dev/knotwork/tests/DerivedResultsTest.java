package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /**
     * A failure has no date, like an earlier release's answer, which may be of any age. The first one here leaves a cache
     * half made, so the call that catches the second starts over.
     */
    @Test
    void aFirstAnswerThatStartedOverAfterAFailureIsNotTakenForOld(@TempDir Path one, @TempDir Path other)
            throws Exception {
        UserProgram program = program("""
                @Cache static final Map<String, Double> RATES = new HashMap<>();

                static double failOnce(String dir) {
                    if (isFirst(dir)) throw new UncheckedIOException(new IOException("a bad moment"));
                    return 2;
                }

                @Knot static double feed(String dir) { return failOnce(dir); }
                @Knot static double cached(String dir) { RATES.clear(); RATES.put(dir, feed(dir)); return RATES.get(dir); }
                @Knot(acceptFirstAnswer = true) static double rate(String dir) { return cached(dir); }
                @Knot(acceptFirstAnswer = true) static double quote(String dir) { return failOnce(dir); }

                @Knot(acceptFirstAnswer = true) static double booked(String one, String other) {
                    double rate = rate(one);
                    try { return rate * quote(other); } catch (RuntimeException e) { return -1; }
                }

                public static void main(String[] args) { System.out.print(booked(args[0], args[1])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            assertThat(cluster.run(program, one, other)).isEqualTo("4.0");

            forget(cluster, Duration.ofDays(1).toSeconds(), "--first-answers");

            assertThat(cluster.run(program, one, other)).isEqualTo("4.0");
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
