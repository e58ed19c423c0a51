package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A library's cache in a static field never gives a call the value of another question. */
class SharedCachesTest extends OnSharedCluster {
    static UserProgram withCache(String members) throws IOException {
        return program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.Cache<Object, Integer> RATES = cache(), SPREADS = cache(), SIZES = cache(), STEPS = cache();

                static com.github.benmanes.caffeine.cache.Cache<Object, Integer> cache() {
                    return com.github.benmanes.caffeine.cache.Caffeine.newBuilder().maximumSize(100).build();
                }
                """ + members);
    }

    @Test
    void aKeyThatIsComputedWithLossIsRefused() throws Exception {
        UserProgram program = withCache("""
                @Knot static int rate(int days) { return RATES.get(days / 30, month -> days); }

                public static void main(String[] args) { System.out.print(rate(Integer.parseInt(args[0]))); }
                """);

        Command.Result first = cluster.knotwork("run", program.jar(), 1).await();

        assertThat(first.out()).isEmpty();
        assertThat(first.err()).contains("RATES", "another value for the same key");
    }

    @Test
    void noCallReliesOnWhatAnotherProcessHasLoadedOrInvalidated() throws Exception {
        UserProgram program = withCache("""
                record Trade(String id, int size) {
                    public boolean equals(Object other) { return other instanceof Trade trade && trade.id.equals(id); }
                    public int hashCode() { return id.hashCode(); }
                }

                static { SPREADS.put("USD", 4); }

                @Knot static int rate() { return RATES.get("EUR", key -> 1); }

                @Knot static String peek(String currency) { return "" + SPREADS.getIfPresent(currency); }

                @Knot static int size(Trade trade) { return SIZES.get(trade, key -> trade.size()); }

                @Knot static int reset() { STEPS.invalidateAll(); return 0; }

                @Knot static String afterReset() { return STEPS.get(1, key -> 1) + " " + reset() + " " + STEPS.getIfPresent(1); }

                static void show(Supplier<Object> call) {
                    try { System.out.println(call.get()); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                }

                public static void main(String[] args) {
                    SPREADS.get("GBP", key -> 5);
                    show(() -> peek("USD"));
                    show(() -> peek("GBP"));
                    show(() -> rate());
                    show(() -> size(new Trade("a", 1)));
                    show(() -> afterReset());
                    RATES.get("EUR", key -> 5);
                }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().out().lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("4"),
                        line -> assertThat(line).contains("entries of the shared cache Main.SPREADS"),
                        line -> assertThat(line).contains("Main.RATES", "another loader than Main.main"),
                        line -> assertThat(line).contains("equals leaves out Main$Trade.size"),
                        line -> assertThat(line).contains("entries of the shared cache Main.STEPS"));
    }

    @Test
    void ordinaryUsesGivePlainJavasAnswers() throws Exception {
        UserProgram program = withCache("""
                record Position(String currency, int notional) {}

                @Knot static int length(String currency) { return currency.length(); }

                static int checked(String key) {
                    Integer known = SPREADS.getIfPresent(key);
                    if (known == null) SPREADS.put(key, known = length(key));
                    return known;
                }

                @Knot static int value(Position p) {
                    return p.notional() * RATES.get(p.currency(), key -> length(p.currency())) + checked("spread" + p.currency());
                }

                @Knot static int book(int size) {
                    int sum = Knotwork.map(upTo(size), i -> value(new Position("USD", i)) + checked("x" + i % 2) + STEPS.get(i % 3, k -> i % 3))
                            .stream().mapToInt(each -> each).sum();
                    for (int i = 0; i < size; i++) sum += value(new Position("YEN", SIZES.get(i, k -> (int) k)));
                    return sum;
                }

                public static void main(String[] args) {
                    System.out.print(Knotwork.map(upTo(200), i -> value(new Position("C" + i % 3, i)) + SIZES.get(i, k -> (int) k)));
                    System.out.print(book(20) + " " + SIZES.get(3, k -> (int) k));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void mainAndItsCallsMayShareAHelperThatChecksAndThenPuts() throws Exception {
        UserProgram program = withCache("""
                static Integer parsed(String text) {
                    Integer known = RATES.getIfPresent(text);
                    if (known == null && !text.isEmpty()) RATES.put(text, known = Integer.valueOf(text));
                    return known;
                }

                @Knot static String read(String text) {
                    try { return "" + parsed(text); } catch (NumberFormatException e) { return "bad"; }
                }

                public static void main(String[] args) { System.out.print(read("") + read("n/a") + read("3") + parsed("3")); }
                """);

        assertThat(cluster.run(program)).isEqualTo("nullbad33");
    }

    @Test
    void mainMayLookIntoACacheOnlyUntilItsCallsHaveUsedIt() throws Exception {
        UserProgram program = withCache("""
                @Knot static int load(String currency) { return RATES.get(currency, key -> 3); }

                public static void main(String[] args) {
                    System.out.print(RATES.getIfPresent("USD") + " " + RATES.estimatedSize() + " " + load("USD"));
                    System.out.print(args[0].equals("size") ? RATES.estimatedSize() : RATES.getIfPresent("USD"));
                }
                """);

        for (String look : new String[] {"size", "entry"}) {
            Command.Result result = cluster.knotwork("run", program.jar(), look).await();

            assertThat(result.out()).isEqualTo("null 0 3");
            assertThat(result.err()).contains("RATES", "lacks what its calls have loaded");
        }
    }

    @Test
    void aFunctionMayNotAskWhetherItsCalleeHasLoadedAKey() throws Exception {
        UserProgram program = withCache("""
                @Knot static int load(String currency) { return RATES.get(currency, key -> 3); }

                @Knot static String ask() { return load("USD") + " " + RATES.getIfPresent("USD"); }

                public static void main(String[] args) { System.out.print(ask()); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().err())
                .contains("RATES", "depend on the calls that its worker has run");
    }
}
