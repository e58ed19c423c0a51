package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A contained failure that reaches a saved result only by way of a cache. */
class CachedFailuresTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"""
        @Cache static final Map<Integer, Integer> PRICES = new java.util.concurrent.ConcurrentHashMap<>();
        static int cached(int id) { return PRICES.computeIfAbsent(id, Main::orZero); }
        """, """
        @Cache static final Map<Integer, Integer> PRICES = new java.util.concurrent.ConcurrentHashMap<>();
        static int cached(int id) {
            if (!PRICES.containsKey(id)) PRICES.put(id, orZero(id));
            return PRICES.get(id);
        }
        """, """
        static final com.google.common.cache.LoadingCache<Integer, Integer> PRICES =
                com.google.common.cache.CacheBuilder.newBuilder().build(com.google.common.cache.CacheLoader.from(Main::orZero));
        static int cached(int id) { return PRICES.getUnchecked(id); }
        """})
    void aLaterRunThatUsesOnlyTheReaderListsIt(String cache) throws Exception {
        UserProgram program = program(UserProgram.library("guava"), cache + """
            @Knot static int pv(int id) { throw new IllegalArgumentException("no fixing"); }
            static int orZero(int id) {
                Contained<Integer> pv = Knotwork.contain(() -> pv(id));
                return pv.failed() ? 0 : pv.value();
            }
            @Knot static int desk(String name, int after) { return cached(7); }
            @Knot static int apart(int after) { return after; }
            public static void main(String[] args) {
                int after = args[0].equals("both") ? desk("filler", 0) : 0;
                System.out.print(args[0].equals("apart") ? apart(after) : desk("reader", after) + apart(after));
            }
            """)
                .withClassPath(UserProgram.library("failureaccess").jar().toUri() + " library.jar");

        assertThat(cluster.knotwork("run", program.jar(), "both").await().err()).contains("no fixing");
        assertThat(cluster.knotwork("run", program.jar(), "reader").await().err())
                .contains("rest on 1 contained failure", "no fixing");
        assertThat(cluster.knotwork("run", program.jar(), "apart").await().err())
                .doesNotContain("contained");
    }
}
