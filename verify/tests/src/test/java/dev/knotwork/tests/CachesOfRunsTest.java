package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cache by a trade's name is right in each process, although the trade is amended between two of them. */
class CachesOfRunsTest extends OnSharedCluster {
    private static final String SOURCE = Cases.IMPORTS + """
            public class Main {
                record Trade(String name, int notional) {}

                static class Flows {
                    FIELD

                    static int of(Trade trade) { return HELD.computeIfAbsent(trade.name(), name -> 3 * trade.notional()); }
                }

                @Knot static int value(Trade trade, int scenario) { return scenario * Flows.of(trade); }

                @Knot static int inPool(Trade trade, int scenario) {
                    return java.util.concurrent.CompletableFuture.supplyAsync(() -> scenario * Flows.of(trade)).join();
                }

                @Knot static int total(Trade trade, int from) {
                    return Knotwork.map(List.of(from, from + 1), each -> value(trade, each)).getLast() + inPool(trade, from);
                }

                public static void main(String[] args) throws java.io.IOException {
                    Trade trade = new Trade(args[0], Integer.parseInt(args[1]));
                    System.out.println(total(trade, 1));
                    if (args.length > 2) System.in.read();
                    System.out.println(total(trade, 10));
                }
            }
            """;

    private static final String TABLE =
            "final Map<String, Integer> table = new java.util.concurrent.ConcurrentHashMap<>();";

    @ParameterizedTest
    @CsvSource({
        "@Cache static TABLE, table, ''",
        "static final Flows ONE = new Flows(); @Cache TABLE, ONE.table, ''",
        "static TABLE, table, Main$Flows.table",
        "static TABLE, table, Main$Flows"
    })
    void aLaterRunBeginsWithAnEmptyCache(String field, String held, String listed) throws Exception {
        UserProgram program = program(field, held, listed);

        assertThat(cluster.run(program, dir, 100)).isEqualTo("900\n6300\n");
        assertThat(cluster.run(program, dir, 200)).isEqualTo("1800\n12600\n");
    }

    /** A wrapped collection and an array cannot be emptied, so they travel with what they hold. */
    @ParameterizedTest
    @ValueSource(strings = {"sharing()", "copying()", "handedOn().get()", "copyOf(ALL)", "passing()"})
    void aSavedResultBringsNothingThatAnotherRunHasCached(String flows) throws Exception {
        UserProgram program = Snippets.program("""
                record Trade(String name, int notional) {}
                static final class Flows {
                    @Cache final Map<String, Integer> held;
                    Flows(Map<String, Integer> table) { held = Collections.synchronizedMap(table); }
                    int of(Trade trade) { return held.computeIfAbsent(trade.name(), _ -> 3 * trade.notional()); }
                }
                static final Flows ALL = new Flows(new HashMap<>());

                @Knot static int value(Trade trade) { return ALL.of(trade); }
                @Knot static Flows sharing() { return new Flows(ALL.held); }
                @Knot static Flows copying() { return new Flows(new HashMap<>(ALL.held)); }
                @Knot static Flows copyOf(Flows given) { return new Flows(new HashMap<>(given.held)); }
                @Knot static Flows passing() { return copyOf(ALL); }
                @Knot static Ref<Flows> wrapped() { return Ref.of(new Flows(new HashMap<>(ALL.held))); }
                @Knot static Ref<Flows> handedOn() { return wrapped(); }
                @Knot static Flows own(String dir) { mark(dir, "own"); return new Flows(new HashMap<>(Map.of("b", 3))); }

                public static void main(String[] args) {
                    Trade trade = new Trade(args[0], Integer.parseInt(args[1]));
                    if (value(trade) > 0) System.out.print(%s.of(trade) + " " + own(args[0]).of(trade));
                }
                """.formatted(flows));

        assertThat(cluster.run(program, dir, 100)).isEqualTo("300 300");
        assertThat(cluster.run(program, dir, 200)).isEqualTo("600 600");
        assertThat(Snippets.marks(dir, "own")).isOne();
    }

    /** The calls on one worker share a Ref's content, so there must be only one. */
    @Test
    void norDoesACopyOfACacheInARefNorAListedClassThatExtendsAMap() throws Exception {
        UserProgram inRef = Snippets.program("""
                static final class Flows {
                    @Cache final Map<String, Integer> held;
                    Flows(Map<String, Integer> table) { held = Collections.synchronizedMap(new HashMap<>(table)); }
                    int of(int notional) { return held.computeIfAbsent("swap", _ -> 3 * notional); }
                }
                @Knot static int value(Ref<Flows> flows, int notional) { return flows.get().of(notional); }
                @Knot static Flows copy(Ref<Flows> flows) { return new Flows(flows.get().held); }
                public static void main(String[] args) {
                    Ref<Flows> flows = Ref.of(new Flows(Map.of()));
                    int notional = Integer.parseInt(args[0]);
                    if (value(flows, notional) > 0) System.out.print(copy(flows).of(notional));
                }
                """);
        UserProgram listed = Snippets.program("""
                        static final class Table extends HashMap<String, Integer> {}
                        static final Table FLOWS = new Table();
                        @Knot static int value(int notional) { return FLOWS.computeIfAbsent("swap", _ -> 3 * notional); }
                        public static void main(String[] args) { System.out.print(value(Integer.parseInt(args[0]))); }
                        """).withResource("META-INF/knotwork/caches", "Main$Table");
        try (TestCluster small = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            for (UserProgram program : List.of(inRef, listed)) {
                assertThat(small.run(program, 100)).isEqualTo("300");
                assertThat(small.run(program, 200)).isEqualTo("600");
            }
        }
    }

    @Test
    void runsThatOverlapEachKeepTheirOwn() throws Exception {
        UserProgram program = program("@Cache static TABLE", "table", "");
        try (Command first = cluster.knotwork("run", program.jar(), dir, 100, "waits")) {
            await().atMost(Command.LIMIT).until(() -> first.outSoFar().equals("900\n"));

            assertThat(cluster.run(program, dir, 200)).isEqualTo("1800\n12600\n");
            release(first);
            assertThat(first.await().output()).isEqualTo("900\n6300\n");
        }
    }

    /** An initializer prints once in each copy that runs it. */
    @Test
    void aCopyPassesToLaterRunsUntilOneOfThemMakesTheCache() throws Exception {
        UserProgram program = UserProgram.ofSource("Main", Cases.IMPORTS + """
                public class Main {
                    static class Rates {
                        static { System.out.println("new copy"); }

                        static int of(int notional) { return 2 * notional; }
                    }

                    static class Flows {
                        @Cache static final Map<String, Integer> HELD = new java.util.concurrent.ConcurrentHashMap<>();
                    }

                    @Knot static int value(String trade, int notional, boolean caches) {
                        return caches ? Flows.HELD.computeIfAbsent(trade, name -> Rates.of(notional)) : Rates.of(notional);
                    }

                    public static void main(String[] args) {
                        System.out.println(value(args[0], Integer.parseInt(args[1]), args.length > 2));
                    }
                }
                """);
        AtomicInteger notional = new AtomicInteger();
        assertThat(LoggedRun.of(cluster, program, dir, 0).log()).contains("new copy");
        await().atMost(Command.LIMIT)
                .until(() -> !LoggedRun.of(cluster, program, dir, notional.incrementAndGet())
                        .log()
                        .contains("new copy"));

        assertThat(cluster.run(program, dir, 100, "caches")).isEqualTo("200\n");
        assertThat(cluster.run(program, dir, 200, "caches")).isEqualTo("400\n");
    }

    /** The first run ends before it has made the cache, so its copy passes to the second. */
    @Test
    void aTaskThatAnEarlierRunHasLeftFillsNothingThatALaterOneSees() throws Exception {
        UserProgram program = Snippets.program("""
                static class Flows {
                    @Cache static final Map<String, Integer> HELD = new java.util.concurrent.ConcurrentHashMap<>();

                    static int of(String trade, int notional) { return HELD.computeIfAbsent(trade, _ -> 3 * notional); }
                }

                @Knot static int preload(String trade) {
                    java.util.concurrent.CompletableFuture.delayedExecutor(6, java.util.concurrent.TimeUnit.SECONDS)
                            .execute(() -> Flows.of(trade, 100));
                    return 0;
                }

                @Knot static int valueLater(String trade) throws InterruptedException {
                    Thread.sleep(5000);
                    return Flows.of(trade, 200);
                }

                public static void main(String[] args) throws InterruptedException {
                    System.out.print(args.length > 1 ? preload(args[0]) : valueLater(args[0]));
                }
                """);

        assertThat(LoggedRun.of(cluster, program, dir, "preloads").output()).isEqualTo("0");
        assertThat(cluster.run(program, dir)).isEqualTo("600");
    }

    /** Reflection calls no hook, and the threads that run these are the JDK's. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "java.lang.ref.Cleaner.create().register(new Object(), () -> fill(dir))",
                "new Object() { @SuppressWarnings(\"removal\") protected void finalize() { fill(dir); } }"
            })
    void norDoesWhatACollectionSetsOff(String leaving) throws Exception {
        UserProgram program = Snippets.program("""
                static class Flows {
                    @Cache static final Map<String, Integer> HELD = new java.util.concurrent.ConcurrentHashMap<>();
                }

                @SuppressWarnings("unchecked") static void fill(String dir) {
                    Probe.await(dir, "second");
                    try {
                        ((Map<String, Integer>) Flows.class.getDeclaredField("HELD").get(null)).put(dir, 300);
                    } catch (ReflectiveOperationException e) {
                        throw new IllegalStateException(e);
                    } finally {
                        mark(dir, "filled");
                    }
                }

                @Knot static int preload(String dir) {
                    %s;
                    System.gc();
                    return 0;
                }

                @Knot static int valueLater(String dir) {
                    mark(dir, "second");
                    Probe.await(dir, "filled");
                    return Flows.HELD.computeIfAbsent(dir, _ -> 600);
                }

                public static void main(String[] args) {
                    System.out.print(args.length > 1 ? preload(args[0]) : valueLater(args[0]));
                }
                """.formatted(leaving));
        try (TestCluster small = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            assertThat(small.run(program, dir, "preloads")).isEqualTo("0");
            assertThat(small.run(program, dir)).isEqualTo("600");
        }
    }

    private static UserProgram program(String field, String held, String listed) throws IOException {
        UserProgram program = UserProgram.ofSource(
                "Main", SOURCE.replace("FIELD", field.replace("TABLE", TABLE)).replace("HELD", held));
        return listed.isEmpty() ? program : program.withResource("META-INF/knotwork/caches", listed);
    }
}
