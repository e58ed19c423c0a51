package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once {@code forget} or {@code drop} has ended, no cache gives anybody a result that it discarded. */
class DiscardedResultsTest {
    /** A repeated nested call gets into the caches of the worker and its hub, and a top-level one into the run's. */
    private static final String SOURCE = """
            @Knot static double draw() { return Probe.random(); }

            @Knot static double nested(long salt) { return draw(); }

            static String all() {
                return nested(System.nanoTime()) + " " + nested(System.nanoTime()) + " " + draw();
            }

            public static void main(String[] args) throws IOException {
                System.out.println(all());
                if (args.length > 0) {
                    mark(args[0], "drawn");
                    System.in.read();
                    System.out.println(all());
                }
            }
            """;

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOpenRunFailsIfItHasUsedADroppedFunction(boolean used) throws Exception {
        UserProgram program = program(SOURCE + "@Knot static int other() { return 1; }");
        try (TestCluster cluster = start()) {
            Command open = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "drawn", 1);

            cluster.knotwork("drop", used ? "Main.draw" : "Main.other").await().output();
            release(open);

            Command.Result result = open.await();
            assertThat(result.status() != 0).isEqualTo(used);
            assertThat(result.err().contains("dropped the results of Main.draw"))
                    .isEqualTo(used);
            assertThat(result.out().lines()).hasSize(used ? 1 : 2);
            assertThat(result.out().contains(cluster.run(program))).isNotEqualTo(used);
        }
    }

    @Test
    void aForgetOfFirstAnswersDoesNotCutThroughAnOpenRun() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static double fixing() { return Math.random(); }

                @Knot(acceptFirstAnswer = true) static double booked() { return fixing() + Math.random(); }

                public static void main(String[] args) throws IOException {
                    System.out.println(fixing() + " " + booked());
                    if (args.length > 0) {
                        mark(args[0], "booked");
                        System.in.read();
                    }
                }
                """);
        try (TestCluster cluster = start()) {
            long launched = System.nanoTime();
            Command open = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "booked", 1);
            Duration age = Duration.ofNanos(System.nanoTime() - launched)
                    .multipliedBy(3)
                    .plusSeconds(10);
            Thread.sleep(age);

            cluster.knotwork("forget", "--first-answers", "--older-than=" + age.toSeconds() + "s")
                    .await()
                    .output();

            release(open);
            assertThat(cluster.run(program)).isEqualTo(open.await().output());
        }
    }

    @Test
    void anOpenRunAgreesWithANewOneAfterAForget() throws Exception {
        UserProgram program = program(SOURCE);
        try (TestCluster cluster = start()) {
            Command open = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "drawn", 1);

            cluster.knotwork("forget", "--older-than=0s").await().output();
            String later = cluster.run(program).strip();
            release(open);

            assertThat(open.await().output().lines())
                    .satisfiesExactly(
                            before -> assertThat(before).isNotEqualTo(later),
                            after -> assertThat(after).isEqualTo(later));
        }
    }

    @Test
    void aForgetThatIsKilledBeforeItsCensusLeavesNothingInTheCaches() throws Exception {
        UserProgram stuck = program("""
                @Knot static int stuck(String dir) { mark(dir, "begun"); work(3_600_000); return 0; }

                public static void main(String[] args) { stuck(args[0]); }
                """);
        UserProgram program = program(SOURCE);
        try (TestCluster cluster = start()) {
            // The census waits for a client that has fallen silent with a call unfinished.
            try (var _ = cluster.knotwork("run", stuck.jar(), dir)) {
                awaitMarks(dir, "begun", 1);
            }
            String before = cluster.run(program).strip();

            try (Command forget = cluster.knotwork("forget", "--older-than=0s")) {
                await().atMost(Command.LIMIT).until(() -> forget.outSoFar().contains("Waiting to learn"));
            }

            assertThat(cluster.run(program).strip().split(" ")).doesNotContain(before.split(" "));
        }
    }

    @Test
    void aNewerResultDoesNotOutlastAFirstAnswerThatIsFreed() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static double fixing() { return Math.random(); }

                @Knot static double twice() { return 2 * fixing(); }

                public static void main(String[] args) {
                    System.out.print(args.length == 0 ? fixing() : twice() == 2 * fixing());
                }
                """);
        try (TestCluster cluster = start()) {
            cluster.run(program);
            long saved = System.nanoTime();
            Thread.sleep(5000);
            cluster.run(program, "both");

            long age = Duration.ofNanos(System.nanoTime() - saved).toSeconds();
            cluster.knotwork("forget", "--first-answers", "--older-than=" + age + "s")
                    .await()
                    .output();

            assertThat(cluster.run(program, "both")).isEqualTo("true");
        }
    }

    @Test
    void theOperatorDecidesAboutAFirstAnswerThatMightCallADroppedFunction() throws Exception {
        UserProgram program = program("""
                @Knot static int price() { return 1; }

                record Trade() implements Comparable<Trade> {
                    public int compareTo(Trade other) { return price(); }
                }

                @Knot(acceptFirstAnswer = true) static double fixing(Trade trade) { return Math.random(); }

                @Knot static double nested() {
                    try {
                        return fixing(new Trade());
                    } catch (RuntimeException e) {
                        return -1;
                    }
                }

                public static void main(String[] args) {
                    for (boolean nests : new boolean[] {false, true}) {
                        try {
                            System.out.println(nests ? nested() : fixing(new Trade()));
                        } catch (RuntimeException e) {
                            System.out.println(e.getMessage().contains("drop --keep Main.fixing") ? "refused" : e);
                        }
                    }
                }
                """);
        try (TestCluster cluster = start()) {
            String first = cluster.run(program);

            cluster.knotwork("drop", "Main.price").await().output();
            assertThat(cluster.run(program).lines()).containsExactly("refused", "refused");
            cluster.knotwork("drop", "--keep", "Main.fixing").await().output();
            assertThat(cluster.run(program)).isEqualTo(first);

            cluster.knotwork("drop", "Main.price").await().output();
            assertThat(cluster.run(program).lines()).containsExactly("refused", "refused");
            cluster.knotwork("drop", "Main.fixing").await().output();
            assertThat(cluster.run(program).lines().distinct())
                    .singleElement()
                    .isNotIn(first.lines().toList())
                    .satisfies(fresh -> assertThat(Double.parseDouble(fresh)).isNotNegative());
        }
    }

    @Test
    void dropTakesTheNameThatTheErrorSuggestsForALocalClass() throws Exception {
        UserProgram program = program("""
                @Knot static int price() { return 1; }

                record Trade() implements Comparable<Trade> {
                    public int compareTo(Trade other) { return price(); }
                }

                public static void main(String[] args) {
                    class Feed {
                        @Knot(acceptFirstAnswer = true) static double f(Trade trade) { return Math.random(); }
                    }
                    try {
                        System.out.println(Feed.f(new Trade()));
                    } catch (RuntimeException e) {
                        System.out.println(e.getMessage());
                    }
                }
                """);
        try (TestCluster cluster = start()) {
            String first = cluster.run(program);
            cluster.knotwork("drop", "Main.price").await().output();
            assertThat(cluster.run(program)).contains("`knotwork drop --keep Main.1Feed.f`");

            cluster.knotwork("drop", "--keep", "Main.1Feed.f").await().output();

            assertThat(cluster.run(program)).isEqualTo(first);
        }
    }

    private static TestCluster start() throws Exception {
        return TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
    }
}
