package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs about static Guava and Caffeine caches. */
class KnownCacheBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("sound-cache-use-refused")
    void mainMayPrintTheSizeOfACacheThatItsCallsHaveUsed() throws Exception {
        String printed = outputOf("3 1", """
                @Knot static int rate() { return RATES.get("EUR", key -> 3); }

                public static void main(String[] args) { System.out.print(rate() + " " + RATES.estimatedSize()); }
                """);

        shows(() -> assertThat(printed).isEqualTo("3 1"));
    }

    @Test
    @KnownBug("sound-cache-use-refused")
    void mainMayCheckAndPutBeforeACall() throws Exception {
        String printed = outputOf("3 3", """
                static int checked(String key) {
                    Integer known = RATES.getIfPresent(key);
                    if (known == null) RATES.put(key, known = key.length());
                    return known;
                }

                @Knot static int rate() { return checked("EUR"); }

                public static void main(String[] args) { System.out.print(checked("EUR") + " " + rate()); }
                """);

        shows(() -> assertThat(printed).isEqualTo("3 3"));
    }

    @Test
    @KnownBug("sound-cache-use-refused")
    void aCachedValueMayHoldSomethingThatDiffersEachTimeItIsBuilt() throws Exception {
        String printed = outputOf("4 5", """
                record Curve(int level, int tag) {}

                static final com.github.benmanes.caffeine.cache.Cache<String, Curve> CURVES =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                @Knot static int rate(int n) {
                    Curve curve = CURVES.getIfPresent("EUR");
                    if (curve == null) CURVES.put("EUR", curve = new Curve(3, new Object().hashCode()));
                    return curve.level() + n;
                }

                // The second call waits for the first. Calls that run at once may each build a curve of their own.
                public static void main(String[] args) { int first = rate(1); System.out.print(first + " " + rate(first - 2)); }
                """);

        shows(() -> assertThat(printed).isEqualTo("4 5"));
    }

    private static String outputOf(String plain, String members) throws Exception {
        UserProgram program = SharedCachesTest.withCache(members);
        assertThat(program.plainOutput()).isEqualTo(plain);
        return cluster.knotwork("run", program.jar()).await().out();
    }
}
