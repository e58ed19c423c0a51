package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Static state that can differ between a caller and a worker although its entries and fields look alike. */
class HiddenStateTest extends OnSharedCluster {
    /** Prints a line with a value or a refusal. */
    static final String SHOW = """
            static void show(Callable<?> work) throws Exception {
                try { System.out.println(work.call()); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
            }
            """;

    @Test
    void aClientsOrderOfKeysCountsForAFunctionThatGoesThroughTheTable() throws Exception {
        UserProgram program = program(SHOW + """
                static Map<String, Integer> fill(Map<String, Integer> table, int size) {
                    table.put("Aa", 1);
                    table.put("BB", 2);
                    upTo(size).forEach(key -> table.put("" + key, key));
                    return table;
                }
                static void toEnd(Map<String, Integer> table, String key) { table.put(key, table.remove(key)); }
                static final Map<String, Integer> MOVED = fill(new HashMap<>(), 0), SHARED = fill(new ConcurrentHashMap<>(), 1),
                        OLD = fill(new Hashtable<>(), 2), RESTORED = fill(new HashMap<>(), 0), LOOKED_UP = fill(new HashMap<>(), 3);
                static Map<String, Integer> replaced = fill(new HashMap<>(), 4);
                static final Set<String> DRAWN = new HashSet<>(Set.of("AaAa", "AaBB", "BBAa", "BBBB", "gone"));
                static { DRAWN.remove("gone"); }
                @Knot static String moved() { return "" + MOVED; }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> moved()));
                        toEnd(MOVED, "Aa");
                        toEnd(SHARED, "Aa");
                        toEnd(OLD, "Aa");
                        toEnd(RESTORED, "BB");
                        toEnd(LOOKED_UP, "Aa");
                        Map<String, Integer> other = new HashMap<>();
                        other.put("BB", 2);
                        replaced = fill(other, 4);
                        show(() -> cluster.call(() -> moved()));
                        show(() -> cluster.call(() -> "" + SHARED));
                        show(() -> cluster.call(() -> "" + OLD));
                        show(() -> cluster.call(() -> "" + replaced));
                        show(() -> cluster.call(() -> RESTORED + " " + DRAWN.size() + " " + LOOKED_UP.get("Aa")));
                    }
                }
                """);

        assertThat(Snippets.client(cluster, program).await().output().lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("{Aa=1, BB=2}"),
                        line -> assertThat(line).contains("MOVED", "another order"),
                        line -> assertThat(line).contains("SHARED", "another order"),
                        line -> assertThat(line).contains("OLD", "another order"),
                        line -> assertThat(line).contains("replaced", "another order"),
                        line -> assertThat(line).isEqualTo("{Aa=1, BB=2} 4 1"));
    }

    @Test
    void aClientThatOpensALibrarysPrivateMembersIsRefused() throws Exception {
        String program = SHOW + """
                static final com.fasterxml.jackson.databind.ObjectMapper JSON = new com.fasterxml.jackson.databind.ObjectMapper();
                static class Own { private int count; }
                @SuppressWarnings("unchecked")
                static void misread(java.lang.reflect.Field tables) throws Exception {
                    ((Map<Object, Object>) tables.get(JSON)).put(JSON.constructType(Object.class),
                            com.fasterxml.jackson.databind.deser.std.StringDeserializer.instance);
                }
                static void prepare() throws Exception { %s }
                public static void main(String[] args) throws Exception {
                    prepare();
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> JSON.readValue("5", Object.class).getClass().getSimpleName()));
                        show(() -> cluster.call(() -> 6 * 7));
                    }
                }
                """;
        String opening = "var field = JSON.getClass().getDeclaredField(\"_rootDeserializers\");"
                + " field.setAccessible(true); misread(field);";
        String own = "Own.class.getDeclaredField(\"count\").setAccessible(true);";

        assertThat(Snippets.clientAlone(cluster, program(program.formatted(opening)))
                        .await()
                        .output()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("private members", "Main.prepare", "knotwork run"),
                        line -> assertThat(line).isEqualTo("42"));
        assertThat(Snippets.clientAlone(cluster, program(program.formatted(own)))
                        .await()
                        .output())
                .isEqualTo("Integer\n42\n");
    }

    @Test
    void aLibrarysCycleOfInitializersIsRefusedWhereItSpoilsAField() throws Exception {
        UserProgram library = UserProgram.ofSource("org.vendor.Rates", """
                package org.vendor;
                public class Rates {
                    static class A { static final int X = B.Y + 10; }
                    static class B { static final int Y = A.X + 100; }
                    static class Curve { static final Curve FLAT = Flat.ONLY; int level = 5; }
                    static class Flat extends Curve { static final Curve ONLY = new Flat(); }
                    static class Place { static final int ROOT = Curve.FLAT.level < 0 ? Keys.SIZE : Units.ONE; }
                    static class Units { static final Integer ONE = 1; }
                    static class Keys { static final int SIZE = Place.ROOT + 1; }
                    public static int x() { return A.X; }
                    public static int y() { return B.Y; }
                    public static int sound() { return Curve.FLAT.level + new Flat().level + Place.ROOT + Keys.SIZE; }
                }
                """);
        UserProgram program = program(library, SHOW + """
                @Knot static int x() { return org.vendor.Rates.x(); }
                @Knot static int y() { return org.vendor.Rates.y(); }
                @Knot static int sound() { return org.vendor.Rates.sound(); }
                public static void main(String[] args) throws Exception { show(() -> x()); show(() -> y()); show(() -> sound()); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().out().lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("A.X", "B.Y", "initialize each other", "caches"),
                        line -> assertThat(line).contains("B.Y", "initialize each other"),
                        line -> assertThat(line).isEqualTo("13"));
    }

    @Test
    void soIsOneThatClosesThroughAnOverrideOrALambda() throws Exception {
        UserProgram library = UserProgram.ofSource("org.vendor.Fees", """
                package org.vendor;
                public class Fees {
                    interface Source { int get(); }
                    static class OfB implements Source { public int get() { return B.Y; } }
                    static int read(Source source) { return source.get(); }
                    static class A { static final int X = read(new OfB()) + 10; }
                    static class B { static final int Y = read(() -> A.X) + 100; }
                    public static int y() { return B.Y; }
                }
                """);
        UserProgram program = program(library, SHOW + """
                @Knot static int y() { return org.vendor.Fees.y(); }
                public static void main(String[] args) throws Exception { show(() -> y()); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().out()).contains("B.Y", "initialize each other");
    }

    @Test
    void aClientsChangesInsideTheJdksObjectsAreRefused() throws Exception {
        UserProgram program = program(SHOW
                + """
                static class Cell { volatile int low = 1, high = 2; }
                static final ClassValue<int[]> COUNTS = new ClassValue<>() {
                    protected int[] computeValue(Class<?> type) { return new int[] {1}; }
                };
                static AtomicIntegerFieldUpdater<Cell> side = AtomicIntegerFieldUpdater.newUpdater(Cell.class, "low");
                static java.lang.invoke.MethodHandle pick = picking(1);
                static java.lang.invoke.MethodHandle picking(int which) {
                    return java.lang.invoke.MethodHandles.permuteArguments(java.lang.invoke.MethodHandles.identity(int.class),
                            java.lang.invoke.MethodType.methodType(int.class, int.class, int.class, int.class), which);
                }
                static final java.text.SimpleDateFormat YEAR = new java.text.SimpleDateFormat("yy");
                static Date day(int day) { return new GregorianCalendar(%d, 0, day).getTime(); }
                static { YEAR.set2DigitYearStart(day(5)); }
                static void ask(Cluster cluster) throws Exception {
                    show(() -> cluster.call(() -> side.get(new Cell())));
                    show(() -> cluster.call(() -> pick.type().parameterCount()));
                    show(() -> cluster.call(() -> YEAR.toPattern()));
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        ask(cluster);
                        side = AtomicIntegerFieldUpdater.newUpdater(Cell.class, "high");
                        pick = picking(2);
                        YEAR.set2DigitYearStart(day(9));
                        ask(cluster);
                        COUNTS.get(String.class)[0] = 7;
                        show(() -> cluster.call(() -> COUNTS.get(String.class)[0]));
                    }
                }
                """.formatted(java.time.Year.now(java.time.ZoneOffset.UTC).getValue() - 80));

        assertThat(Snippets.client(cluster, program).await().output())
                .startsWith("1\n3\nyy\n")
                .contains("Main.side, which", "Main.pick, which", "Main.YEAR, which", "Main.COUNTS, which");
    }

    @Test
    void theStatisticsOfACacheThatCallsUseAreRefused() throws Exception {
        UserProgram program = SharedCachesTest.withCache("""
                @Knot static int rate() { return RATES.get("EUR", key -> 3); }
                @Knot static long misses() { return RATES.stats().missCount(); }
                @Knot static long own() { return cache().stats().missCount(); }
                public static void main(String[] args) {
                    System.out.print(rate() + own() + SIZES.stats().missCount());
                    System.out.print(args.length == 0 ? misses() : RATES.stats().missCount());
                }
                """);

        Command.Result inFunction = cluster.knotwork("run", program.jar()).await();
        Command.Result inMain = cluster.knotwork("run", program.jar(), "main").await();

        assertThat(inFunction.out() + inMain.out()).isEqualTo("33");
        assertThat(inFunction.err()).contains("statistics", "Main.RATES");
        assertThat(inMain.err()).contains("looks into", "Main.RATES");
    }

    @Test
    void aFieldThatDependsOnWhereACycleOfInitializersBeginsIsRefused() throws Exception {
        UserProgram program = program(SHOW + """
                static class A { static final int X = B.Y + 10; static int x() { return X; } }
                static class B { static final int Y = A.x() + 100; }
                static class Table { static final List<Integer> ALL = new ArrayList<>(); static { ALL.add(Size.SEEN); } }
                static class Size { static final int SEEN = Stream.of(1).mapToInt(n -> n + Table.ALL.size()).sum(); }
                static class Rates { static final Kind FIRST = Kind.FLAT; static final Integer RATE = 5; }
                enum Kind {
                    FLAT(() -> Rates.RATE);
                    final IntSupplier rate;
                    Kind(IntSupplier rate) { this.rate = rate; }
                }
                @Knot static int x() { return A.X + Table.ALL.size(); }
                @Knot static int y() { return B.Y; }
                @Knot static int seen() { return Size.SEEN; }
                static class Curve { static final Curve FLAT = new Flat(1); int level; }
                static class Flat extends Curve {
                    static final java.util.logging.Logger LOG = java.util.logging.Logger.getLogger("curves");
                    Flat(int level) { assert level > 0; if (level > 9) LOG.warning("steep"); this.level = level; }
                }
                @Knot static int sound() { return Rates.FIRST.rate.getAsInt() * Curve.FLAT.level * new Flat(1).level; }
                public static void main(String[] args) throws Exception { show(() -> sound()); show(() -> y()); show(() -> seen()); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().out().lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("5"),
                        line -> assertThat(line).contains("A.X", "B.Y", "initialize each other"),
                        line -> assertThat(line).contains("Size.SEEN", "Table.ALL", "initialize each other"));
        assertThat(cluster.knotwork("call", program.jar(), "Main.y").await().err())
                .contains("initialize each other");
    }
}
