package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Knot;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What a caller has in a library's memoized supplier or cache. It needs the dist profile, which fetches Guava. */
class KeptValuesIT extends OnSharedCluster {
    private static final Path GUAVA = Path.of("../../examples/swaps/target/lib/guava-33.4.0-jre.jar")
            .toAbsolutePath()
            .normalize();

    private static final String FRAME = Cases.IMPORTS + """
            import com.google.common.base.Suppliers;
            import com.google.common.cache.*;

            public class Main {
                static void show(Callable<Object> call) throws Exception {
                    try { System.out.print(call.call() + " "); }
                    catch (KnotworkException e) { System.out.print(e.getMessage().replaceAll(".*the field ([\\\\w.]+),.*", "$1 ")); }
                }
            """;

    private String asClient(String members, String library) throws Exception {
        String path = String.join(
                        File.pathSeparator,
                        ClientLibraryConstantsIT.CLIENT.toString(),
                        ClassLocation.of(Knot.class).toString(),
                        GUAVA.toString(),
                        GUAVA.resolveSibling("failureaccess-1.0.2.jar").toString(),
                        library)
                .replaceFirst(File.pathSeparator + "$", "");
        UserProgram program = UserProgram.compile("Main", FRAME + members + "}", path);
        return Command.java(cluster.environment(), "-cp", program.jar() + File.pathSeparator + path, "Main")
                .await()
                .output();
    }

    @Test
    void aClientMayFillAMemoizedSupplierButNotChangeItsValue() throws Exception {
        assertThat(asClient("""
                static final Supplier<Map<String, Integer>> RATES = Suppliers.memoize(() -> new HashMap<>(Map.of("USD", 4)));
                static final Supplier<Integer> BASE = Suppliers.memoize(() -> twice(5));

                @Knot static int twice(int n) { return 2 * n; }

                @Knot static int rate(int n) { return RATES.get().get("USD") + BASE.get() + n; }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        rate(0);
                        show(() -> cluster.call(() -> rate(0)));
                        show(() -> cluster.map(List.of(1), Main::rate));
                        RATES.get().put("USD", 7);
                        show(() -> cluster.call(() -> rate(0)));
                    }
                }
                """, "")).isEqualTo("14 [15] Main.RATES ");
    }

    @Test
    void norThatOfAConstantWhichItPasses() throws Exception {
        assertThat(asClient("""
                static final class Model { final Supplier<List<Integer>> shocks = Suppliers.memoize(() -> new ArrayList<>(List.of(10))); }
                static class Models { static final Model BASE = new Model(); }

                @Knot static boolean isBase(Model model) { return model == Models.BASE; }
                @Knot static int count(Model model) { return model.shocks.get().size(); }

                public static void main(String[] args) throws Exception {
                    Model model = Models.BASE;
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> count(model)));
                        model.shocks.get();
                        show(() -> cluster.map(List.of(model), Main::count));
                        model.shocks.get().add(15);
                        show(() -> cluster.call(() -> count(model)));
                        show(() -> cluster.map(List.of(model), Main::count));
                    }
                }
                """, "")).matches("1 \\[1] (.*memoized supplier has another value.*){2}");
    }

    @Test
    void norAnEntryOfSuchAConstantsCache() throws Exception {
        assertThat(asClient("""
                static final class Curve {
                    final LoadingCache<Integer, double[]> points = CacheBuilder.newBuilder().build(CacheLoader.from(day -> new double[] {day}));
                }
                static class Curves { static final Curve BASE = new Curve(); }

                @Knot static boolean isBase(Curve curve) { return curve == Curves.BASE; }
                @Knot static double point(Curve curve) { return curve.points.getUnchecked(1)[0]; }

                public static void main(String[] args) throws Exception {
                    Curve curve = Curves.BASE;
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> point(curve)));
                        double[] point = curve.points.get(1);
                        show(() -> cluster.call(() -> point(curve)));
                        point[0] = 9;
                        show(() -> cluster.call(() -> point(curve)));
                    }
                }
                """, "")).matches("1.0 1.0 .*cache or memoized supplier has another value.*");
    }

    @Test
    void whatAnotherLibraryPutsInAClientsCacheIsCompared() throws Exception {
        UserProgram library = UserProgram.compile("org.vendor.Setup", """
                package org.vendor;

                public class Setup {
                    @SuppressWarnings("unchecked")
                    public static void preload(Object cache) { ((com.google.common.cache.Cache<String, Integer>) cache).put("EUR", 500); }
                }
                """, GUAVA.toString());

        assertThat(asClient("""
                static final LoadingCache<String, Integer> RATES = CacheBuilder.newBuilder().build(CacheLoader.from(String::length));

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> RATES.get("EUR") + cluster.call(() -> RATES.getUnchecked("EUR")));
                        org.vendor.Setup.preload(RATES);
                        show(() -> cluster.call(() -> RATES.getUnchecked("EUR")));
                    }
                }
                """, library.jar().toString())).isEqualTo("6 Main.RATES ");
    }

    @Test
    void aClientsChangeBehindTwoMemoizedSuppliersIsNoticed() throws Exception {
        assertThat(asClient("""
                static class Market {
                    final Supplier<int[]> rates = Suppliers.memoize(() -> new int[] {4});
                    final Supplier<Market> self = Suppliers.memoize(() -> this);
                }

                static final Supplier<Market> MARKET = Suppliers.memoize(Market::new);

                @Knot static int rate() { return MARKET.get().self.get().rates.get()[0]; }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        rate();
                        show(() -> cluster.call(() -> rate()));
                        MARKET.get().rates.get()[0] = 7;
                        show(() -> cluster.call(() -> rate()));
                    }
                }
                """, "")).isEqualTo("4 Main.MARKET ");
    }

    @Test
    void aClientMayCallAFunctionThatPutsInACache() throws Exception {
        assertThat(asClient("""
                static final com.google.common.cache.Cache<String, Integer> RATES = CacheBuilder.newBuilder().build();
                static { RATES.put("USD", 4); }

                @Knot static int rate(String name) {
                    if (RATES.getIfPresent(name) == null) RATES.put(name, name.length());
                    return RATES.getIfPresent(name);
                }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> rate("EUR")));
                        show(() -> cluster.call(() -> rate("USD")));
                        RATES.put("EUR", 7);
                        show(() -> cluster.call(() -> rate("EUR")));
                    }
                }
                """, "")).isEqualTo("3 4 Main.RATES ");
    }

    @Test
    void whatAClientPutsInAFieldThatHoldsOnlyTheViewOfACacheIsNoticed() throws Exception {
        assertThat(asClient("""
                static final Map<String, Integer> RATES = CacheBuilder.newBuilder().<String, Integer>build().asMap();

                @Knot static int rate() { return RATES.computeIfAbsent("USD", String::length); }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        RATES.size();
                        show(() -> cluster.call(() -> rate()));
                        RATES.put("USD", 7);
                        show(() -> cluster.call(() -> rate()));
                    }
                }
                """, "")).isEqualTo("3 Main.RATES ");
    }

    @Test
    void whereAJvmPutsFieldsAndBytesIsNoDifferenceButTheBytesAre() throws Exception {
        assertThat(asClient("""
                static class Cell { volatile int small; volatile long large; volatile String text; }

                static final Object[] UPDATERS = {
                    java.util.concurrent.atomic.AtomicIntegerFieldUpdater.newUpdater(Cell.class, "small"),
                    java.util.concurrent.atomic.AtomicLongFieldUpdater.newUpdater(Cell.class, "large"),
                    java.util.concurrent.atomic.AtomicReferenceFieldUpdater.newUpdater(Cell.class, String.class, "text")};
                static final java.nio.ByteBuffer BYTES = java.nio.ByteBuffer.allocate(4);
                static final java.nio.IntBuffer NUMBERS = java.nio.IntBuffer.allocate(4);

                @Knot static int sum() { return UPDATERS.length + BYTES.get(0) + NUMBERS.get(0); }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        sum();
                        show(() -> cluster.call(() -> sum()));
                        NUMBERS.put(0, 1);
                        show(() -> cluster.call(() -> sum()));
                    }
                }
                """, "")).isEqualTo("3 Main.NUMBERS ");
    }

    @Test
    void whatALibraryPutsInItsCacheForAClientIsNoticed() throws Exception {
        UserProgram firm = UserProgram.compile("org.firm.Rates", """
                package org.firm;
                import com.google.common.cache.*;

                public class Rates {
                    static final LoadingCache<String, Integer> ALL = CacheBuilder.newBuilder().build(CacheLoader.from(name -> 4));
                    public static void set(String name, int rate) { ALL.put(name, rate); }
                    public static int of(String name) { return ALL.getUnchecked(name); }
                }
                """, GUAVA.toString());

        assertThat(asClient("""
                @Knot static int rate() { return org.firm.Rates.of("USD"); }

                public static void main(String[] args) throws Exception {
                    org.firm.Rates.set("USD", 7);
                    try (Cluster cluster = Cluster.connect()) { show(() -> cluster.call(() -> rate())); }
                }
                """, firm.jar().toString())).isEqualTo("Rates.ALL ");
    }

    @Test
    void aValueThatWasMemoizedUnderAnotherDefaultIsNoticed() throws Exception {
        UserProgram program = UserProgram.using(new UserProgram(GUAVA, ""), "Main", FRAME + """
                static final Supplier<String> EARLY = Suppliers.memoize(() -> String.format("%.1f", 1.5));
                static final Supplier<String> LATE = Suppliers.memoize(() -> String.format("%.1f", 2.5));

                @Knot static String early() { return EARLY.get(); }

                @Knot static String late() { return LATE.get(); }

                public static void main(String[] args) throws Exception {
                    EARLY.get();
                    Locale.setDefault(Locale.GERMANY);
                    LATE.get();
                    show(() -> early());
                    show(() -> late());
                }
                }""");

        assertThat(cluster.run(program)).isEqualTo("Main.EARLY 2,5 ");
    }

    @Test
    void aClientMayWarmALoadingCacheButNotChangeItsValues() throws Exception {
        assertThat(asClient("""
                enum Side { BUY }
                record Name(String currency, Side side) {}

                static final LoadingCache<Name, int[]> RATES =
                        CacheBuilder.newBuilder().build(CacheLoader.from(name -> new int[] {twice(name.currency().length())}));

                @Knot static int twice(int n) { return 2 * n; }

                @Knot static int rate(String currency) { return RATES.getUnchecked(new Name(currency, Side.BUY))[0]; }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        rate("USD");
                        show(() -> cluster.call(() -> rate("USD")));
                        cluster.map(List.of("a", "gold"), Main::rate, (name, rate) -> System.out.print(rate + rate(name) + " "));
                        RATES.getUnchecked(new Name("USD", Side.BUY))[0] = 7;
                        show(() -> cluster.call(() -> rate("USD")));
                    }
                }
                """, "")).isEqualTo("6 4 16 Main.RATES ");
    }

    @Test
    void aClientsChangeToAValueInACacheWithNoLoaderIsNoticed() throws Exception {
        String printed = asClient("""
                static final com.google.common.cache.Cache<String, int[]> RATES = CacheBuilder.newBuilder().build();

                static int[] rates() throws Exception { return RATES.get("USD", () -> new int[] {4}); }

                @Knot static int rate() throws Exception { return rates()[0]; }

                public static void main(String[] args) throws Exception {
                    rates()[0] = 7;
                    try (Cluster cluster = Cluster.connect()) { show(() -> cluster.call(() -> rate())); }
                }
                """, "");

        assertThat(printed).isEqualTo("Main.RATES ");
    }

    @Test
    void anInternerMayHoldOnlyWhatIsTheSameInEveryProcess() throws Exception {
        String printed = asClient("""
                record Rate(List<Integer> levels) {}

                record Trade(String id, int size) {
                    public boolean equals(Object other) { return other instanceof Trade trade && trade.id.equals(id); }
                    public int hashCode() { return 0; }
                }

                static final com.google.common.collect.Interner<Rate> RATES = com.google.common.collect.Interners.newStrongInterner();
                static final com.google.common.collect.Interner<Trade> TRADES = com.google.common.collect.Interners.newStrongInterner();

                @Knot static int rate() { return RATES.intern(new Rate(List.of(4))).levels().getFirst(); }

                @Knot static int size() { return TRADES.intern(new Trade("a", 1)).size(); }

                public static void main(String[] args) throws Exception {
                    rate();
                    TRADES.intern(new Trade("a", 2));
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> rate()));
                        RATES.intern(new Rate(new ArrayList<>())).levels().add(7);
                        show(() -> cluster.call(() -> rate()));
                        show(() -> cluster.call(() -> size()));
                    }
                }
                """, "");

        assertThat(printed).startsWith("4 Main.RATES ").contains("equals leaves out Main$Trade.size");
    }

    @Test
    void aClientsChangeToAnObjectInALibrarysOwnTableIsNoticed() throws Exception {
        assertThat(withJackson(
                        "((Level) JSON.getSerializerProviderInstance().findValueSerializer(Rate.class)).level = 7;"))
                .isEqualTo("Main.JSON ");
    }

    @Test
    void soIsOneByALibrarysSetter() throws Exception {
        assertThat(withJackson("""
                var book = JSON.getSerializerProviderInstance().findValueSerializer(Book.class);
                ((com.fasterxml.jackson.databind.ser.BeanPropertyWriter) book.properties().next()).assignTypeSerializer(null);
                """)).isEqualTo("Main.JSON ");
    }

    @Test
    void aClientMayUseASerializerOfItsOwnThatItLeavesAlone() throws Exception {
        assertThat(
                        withJackson(
                                "JSON.readValue(JSON.writeValueAsString(new Book(1)), Book.class); JSON.writeValueAsString(new Rate());"))
                .isEqualTo("4 ");
    }

    private String withJackson(String first) throws Exception {
        String jackson = String.join(
                File.pathSeparator,
                ClassLocation.of(ObjectMapper.class).toString(),
                ClassLocation.of(JsonGenerator.class).toString(),
                ClassLocation.of(JsonValue.class).toString());
        return asClient("""
                @com.fasterxml.jackson.databind.annotation.JsonSerialize(using = Level.class)
                record Rate() {}
                public record Book(int size) {}

                static final class Level extends com.fasterxml.jackson.databind.JsonSerializer<Object> {
                    int level = 4;

                    public void serialize(Object rate, com.fasterxml.jackson.core.JsonGenerator out,
                            com.fasterxml.jackson.databind.SerializerProvider all) throws java.io.IOException { out.writeNumber(level); }
                }

                static final com.fasterxml.jackson.databind.ObjectMapper JSON = new com.fasterxml.jackson.databind.ObjectMapper();

                @Knot static String rate() throws Exception { return JSON.writeValueAsString(new Rate()); }

                public static void main(String[] args) throws Exception {
                    %s
                    try (Cluster cluster = Cluster.connect()) { show(() -> cluster.call(() -> rate())); }
                }
                """.formatted(first), jackson);
    }

    @Test
    @KnownBug("sound-cache-use-refused")
    void aClientMayWarmACacheThatItsFunctionsPutIn() throws Exception {
        String printed = asClient("""
                static final com.google.common.cache.Cache<String, Integer> RATES = CacheBuilder.newBuilder().build();

                @Knot static int rate() { return RATES.asMap().computeIfAbsent("EUR", String::length); }

                public static void main(String[] args) throws Exception {
                    rate();
                    try (Cluster cluster = Cluster.connect()) { show(() -> cluster.call(() -> rate())); }
                }
                """, "");

        shows(() -> assertThat(printed).isEqualTo("3 "));
    }

    @Test
    void aKeyedCacheThatWasFilledUnderAnotherDefaultIsNoticed() throws Exception {
        UserProgram program = Snippets.program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.LoadingCache<Double, String> TEXTS =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build(number -> String.format("%.1f", number));

                @Knot static String text() { return TEXTS.get(1.5); }

                static void show() {
                    try { System.out.print(text() + " "); }
                    catch (KnotworkException e) { System.out.print(e.getMessage().contains("TEXTS") ? "refused " : e); }
                }

                public static void main(String[] args) {
                    Locale first = Locale.getDefault();
                    TEXTS.get(1.5);
                    show();
                    Locale.setDefault(Locale.CANADA);
                    show();
                    Locale.setDefault(Locale.GERMANY);
                    show();
                    TEXTS.invalidateAll();
                    TEXTS.get(1.5);
                    show();
                    Locale.setDefault(first);
                    show();
                }
                """);

        assertThat(cluster.run(program).strip()).isEqualTo("1.5 1.5 refused 1,5 refused");
    }

    @Test
    void aCacheWithNoLoaderThatWasFilledUnderAnotherDefaultIsNoticed() throws Exception {
        UserProgram program = Snippets.program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.Cache<Double, String> TEXTS =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                static String format() { return TEXTS.get(1.5, number -> String.format("%.1f", number)); }

                @Knot static String text() { return format(); }

                public static void main(String[] args) {
                    format();
                    Locale.setDefault(Locale.GERMANY);
                    try { System.out.print(text()); } catch (KnotworkException e) { System.out.print("refused"); }
                }
                """);

        String printed = cluster.run(program);

        assertThat(printed).isEqualTo("refused");
    }

    @Test
    void aClientsEntriesAreComparedOrRefusedWhereverTheyLie() throws Exception {
        assertThat(asClient("""
                static LoadingCache<Integer, int[]> cache() { return CacheBuilder.newBuilder().build(CacheLoader.from(n -> new int[] {n})); }

                static final LoadingCache<Integer, int[]> MANY = cache();
                static final Supplier<LoadingCache<Integer, int[]>> INNER = Suppliers.memoize(() -> cache());
                static final LoadingCache<Double, String> TEXTS = CacheBuilder.newBuilder().build(CacheLoader.from(x -> String.format("%.1f", x)));

                @Knot static int many() { return MANY.getUnchecked(1)[0]; }

                @Knot static int inner() { return INNER.get().getUnchecked(1)[0]; }

                @Knot static String text() { return TEXTS.getUnchecked(1.5); }

                public static void main(String[] args) throws Exception {
                    for (int n = 0; n < 2000; n++) MANY.getUnchecked(n);
                    INNER.get().getUnchecked(1)[0] = 7;
                    text();
                    Locale.setDefault(Locale.GERMANY);
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> many()));
                        show(() -> cluster.call(() -> inner()));
                        show(() -> cluster.call(() -> text()));
                        TEXTS.invalidateAll();
                        show(() -> text() + " " + cluster.call(() -> text()));
                    }
                }
                """, "")).isEqualTo("Main.MANY Main.INNER Main.TEXTS 1,5 1,5 ");
    }

    /** The class stands in for Joda-Time's, with the same field and the same way of filling it. */
    @Test
    void jodaTimesZoneFromBeforeAChangeIsNoticed() throws Exception {
        UserProgram joda = UserProgram.compile("org.joda.time.DateTimeZone", """
                package org.joda.time;

                public record DateTimeZone(String id) {
                    private static DateTimeZone cDefault;

                    public static DateTimeZone forTimeZone(java.util.TimeZone zone) { return new DateTimeZone(zone.getID()); }

                    public static DateTimeZone getDefault() {
                        if (cDefault == null) cDefault = forTimeZone(java.util.TimeZone.getDefault());
                        return cDefault;
                    }
                }
                """, GUAVA.toString());
        UserProgram program = Snippets.program(joda, """
                @Knot static String zone() { return org.joda.time.DateTimeZone.getDefault().id(); }

                public static void main(String[] args) {
                    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
                    System.out.print(org.joda.time.DateTimeZone.getDefault().id().equals(zone()));
                    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Paris"));
                    System.out.print(zone());
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEqualTo("true");
        assertThat(result.err()).contains("cDefault", "Set defaults and properties first");
    }

    @Test
    void aLibraryMayAskAHelperHowItsJvmLaysOutArrays() throws Exception {
        UserProgram library = UserProgram.compile("org.wire.Bytes", """
                package org.wire;

                public class Bytes {
                    static class Access {
                        static long base() { return sun.misc.Unsafe.ARRAY_BYTE_BASE_OFFSET; }
                    }

                    static final long BASE = Access.base();

                    public static boolean isFast() { return BASE > 0; }
                }
                """, GUAVA.toString());

        String printed = asClient("""
                @Knot static boolean isFast() { return org.wire.Bytes.isFast(); }

                public static void main(String[] args) throws Exception {
                    isFast();
                    try (Cluster cluster = Cluster.connect()) { show(() -> cluster.call(() -> isFast())); }
                }
                """, library.jar().toString());

        assertThat(printed).isEqualTo("true ");
    }
}
