package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Open bugs in which {@code drop} or {@code forget} ends too much or too little. */
class KnownDropBugsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    @KnownBug("drop-takes-plain-namesake")
    void aFirstAnswerOutlastsTheDropOfAnOverloadThatItCannotCall() throws Exception {
        UserProgram program = program("""
                static long parse(String text) { return Long.parseLong(text); }

                @Knot static long parse(byte[] packed) { return packed.length; }

                @Knot(acceptFirstAnswer = true) static long fixing() { return parse("" + new Random().nextLong()); }

                public static void main(String[] args) { System.out.println(fixing()); }
                """);
        String first = cluster.run(program);
        cluster.knotwork("drop", "Main.parse").await().output();

        String second = cluster.run(program);
        shows(() -> assertThat(second).isEqualTo(first));
    }

    @Test
    @KnownBug("drop-misses-inherited-name")
    void aDropByASubclassTakesEffectOrIsRefused() throws Exception {
        UserProgram program = program("""
                abstract static class Feed { @Knot long price() { return new Random().nextLong(); } }

                static final class Equities extends Feed {}

                public static void main(String[] args) { System.out.println(new Equities().price()); }
                """);
        String first = cluster.run(program);
        boolean refused = cluster.knotwork("drop", "Equities.price").await().status() != 0;

        String second = cluster.run(program);
        shows(() -> assertThat(refused || !second.equals(first)).isTrue());
    }

    @Test
    @KnownBug(value = "forget-leaves-static-cache", sometimes = true)
    void noCacheOnAWorkerServesAForgottenResult() throws Exception {
        UserProgram program = program("""
                @dev.knotwork.Cache static final Map<Integer, Long> SHOCKS = new java.util.concurrent.ConcurrentHashMap<>();

                @Knot static long shock() { return new Random().nextLong(); }

                @Knot static long value(String trade) {
                    if (SHOCKS.get(0) == null) SHOCKS.put(0, shock());
                    return SHOCKS.get(0);
                }

                public static void main(String[] args) { System.out.println(shock() == value(args[0])); }
                """);
        assertThat(cluster.run(program, "first")).contains("true");
        cluster.knotwork("forget", "--older-than=0s", "--first-answers").await().output();

        String agree = cluster.run(program, "second");
        shows(() -> assertThat(agree).contains("true"));
    }
}
