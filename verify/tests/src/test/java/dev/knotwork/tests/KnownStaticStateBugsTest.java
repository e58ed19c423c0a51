package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.guard.jdk.ClassLocation;
import org.junit.jupiter.api.Test;

/** Open bugs about what one call, or a client, leaves in static state. */
class KnownStaticStateBugsTest extends OnSharedCluster {
    static final class Functions {
        @Knot
        static int hash(Object value) {
            return value.hashCode();
        }
    }

    @Test
    @KnownBug("unused-library-refuses")
    void aClientsOwnUseOfALibraryIsNoConcernOfACallThatNeverEntersIt() throws Exception {
        try (Cluster client = cluster.connect()) {
            Object seven = 7;
            // This fills caches of Byte Buddy's.
            assertSoftly(softly -> softly.assertThat(client.answered()).isZero());

            shows(() -> assertThatCode(() -> client.call(() -> Functions.hash(seven)))
                    .doesNotThrowAnyException());
        }
    }

    @Test
    @KnownBug("provider-seen-early")
    void aCallSeesNoProviderThatOnlyAnotherCallHasRegistered() throws Exception {
        UserProgram program = program("""
                static class Desk {
                    static final int PLACE = java.security.Security.addProvider(new java.security.Provider("Desk", "1", "") {});
                }

                @Knot static boolean register() { return Desk.PLACE > 0; }

                @Knot static boolean isRegistered() { return java.security.Security.getProvider("Desk") != null; }

                public static void main(String[] args) { System.out.print(args.length > 0 ? register() : isRegistered()); }
                """);
        assertThat(cluster.run(program, "register")).isEqualTo("true");

        String printed = cluster.run(program);

        shows(() -> assertThat(printed).isEqualTo(program.plainOutput()));
    }

    @Test
    @KnownBug("coarse-key-still-passes")
    void aCacheKeyThatIsComputedWithLossIsRefused() throws Exception {
        UserProgram program = program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.Cache<Integer, Double> RATES =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                @Knot static double rate(int days) { return RATES.get(days / 30, month -> days * 1.0); }

                public static void main(String[] args) { System.out.print(rate(Integer.parseInt(args[0]))); }
                """);
        cluster.knotwork("run", program.jar(), 1).await();

        String printed = cluster.knotwork("run", program.jar(), 2).await().out();

        shows(() -> assertThat(printed).isIn("2.0", ""));
    }

    @Test
    @KnownBug("clock-hides-static-change")
    void aChangeBehindAStaticClockIsSeenOrRefused() throws Exception {
        UserProgram program = program("""
                static class Simulated implements java.time.InstantSource {
                    long seconds;
                    public java.time.Instant instant() { return java.time.Instant.ofEpochSecond(seconds); }
                }

                static final Simulated TIME = new Simulated();
                static final java.time.Clock CLOCK = TIME.withZone(java.time.ZoneOffset.UTC);

                @Knot static long later(int seconds) { return CLOCK.instant().getEpochSecond() + seconds; }

                public static void main(String[] args) {
                    TIME.seconds = later(1);
                    System.out.print(later(2));
                }
                """);

        String printed = cluster.knotwork("run", program.jar()).await().out();

        shows(() -> assertThat(printed).isIn("3", ""));
    }

    @Test
    @KnownBug("id-counter-refused")
    void aCounterInAnArgumentsConstructorIsNoConcernOfAFunctionThatCallsALibrary() throws Exception {
        UserProgram program = program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                public static class Trade {
                    private static int next;
                    final int id = ++next;
                }

                @Knot static int value(Trade trade) {
                    return com.github.benmanes.caffeine.cache.Caffeine.newBuilder().<Integer, Integer>build().get(trade.id, id -> id);
                }

                public static void main(String[] args) { System.out.print(value(new Trade())); }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        shows(() -> assertThat(result.output()).isEqualTo("1"));
    }

    @Test
    @KnownBug("whole-cache-key-refused")
    void aCacheKeyThatHoldsAllItsValueNeedsIsAccepted() throws Exception {
        UserProgram program = program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                record Position(String currency, int notional) {}

                static final com.github.benmanes.caffeine.cache.Cache<String, Integer> RATES =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                @Knot static int rate(Position p) { return RATES.get(p.currency(), key -> p.currency().length()); }

                public static void main(String[] args) { System.out.print(rate(new Position("EUR", 100))); }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        shows(() -> assertThat(result.output()).isEqualTo("3"));
    }
}
