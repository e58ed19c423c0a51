package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedStateTest {
    private static Routine function(String members, String main, String body) throws Exception {
        return Sample.of(members + " @Knot static Object f() { " + body + " }"
                        + " public static void main(String[] args) throws Exception { " + main + " f(); }")
                .routine("f");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Model.rate | static double rate; | rate = 2; | return rate;
            Model.rate | static double rate; static double get() { return rate; } static void set(double r) { rate = r; } static { set(1); } | set(2); | return get();
            Model.rate | static double rate; static double get() { if (rate == 0) rate = 1; return rate; } | rate = 2; | return get();
            Model.rate | static double rate; static class Late { static final double TWICE = 2 * rate; } | rate = 2; | return Late.TWICE;
            Model.rate | static double rate; static final DoubleSupplier S = () -> rate; | rate = 2; | return S.getAsDouble();
            Model.rate | static double rate; @Knot static double g() { return rate; } | new Thread(() -> rate = 2).start(); | return g();
            Model.rate | static double rate; | Model.class.getDeclaredField("rate").setDouble(null, 2); | return rate;
            and @Option can | @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) @interface Option {} @Option static double rate; | '' | return rate;
            Model.n | static int n; | n++; | return n++;
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); | MAP.put("a", "b"); | return MAP.get("a");
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); | Map.of("a", "b").forEach(MAP::put); | return MAP.size();
            Model.MAP | static final Map<String, List<String>> MAP = new HashMap<>(); | var l = MAP.get("a"); l.add("b"); | return MAP.toString();
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); static void fill(Map<String, String> m) { m.put("a", "b"); } | fill(MAP); | return MAP.get("a");
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(), VIEW = Collections.unmodifiableMap(MAP); | MAP.clear(); | return VIEW.get("a");
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); static final Function<String, String> G = MAP::get; | MAP.clear(); | return G.apply("a");
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); static class Plugin { static { MAP.put("a", "b"); } } | new Plugin(); | return MAP.get("a");
            Model.MAP | static final Map<String, String> MAP = new HashMap<>(); record Loader(Map<String, String> into) { void run() { into.put("a", "b"); } } | new Loader(MAP).run(); | return MAP.get("a");
            Model.ONE | static class C { int n; } static final C ONE = new C(); record Loader(C into) { void run() { into.n = 1; } } | new Loader(ONE).run(); | return ONE.n;
            Model.X | static final double[] X = new double[2]; | X[0] = 1; | return X[0];
            Model.X | static final double[][] X = new double[2][2]; | for (double[] row : X) Arrays.fill(row, 1); | return X[0][0];
            Model.X | static final double[] X = new double[2]; | System.arraycopy(new double[2], 0, X, 0, 2); | return X.clone();
            Model.X | static final List<int[]> X = List.of(new int[1]); | X.forEach(row -> row[0] = 1); | return X.get(0)[0];
            Model.X | static final List<String> X = new ArrayList<>(); | Arrays.stream(args).collect(java.util.stream.Collectors.toCollection(() -> X)); | return X.size();
            Model.X | static final List<String> X = new ArrayList<>(); | Arrays.stream(args).collect(() -> X, List::add, List::addAll); | return X.size();
            Model.X | static final IntSummaryStatistics X = new IntSummaryStatistics(); | X.accept(3); | return X.getSum();
            Model.X | static final IntSummaryStatistics X = new IntSummaryStatistics(); | IntStream.of(3).forEach(X); | return X.getSum();
            Model.X | static final BitSet X = new BitSet(); | X.or(BitSet.valueOf(new long[] {1})); | return X.get(0);
            Model.X | static final Calendar X = new GregorianCalendar(); | X.roll(Calendar.DATE, 1); | return X.get(Calendar.DATE);
            Model.X | static final StringBuilder X = new StringBuilder("ab"); | X.reverse(); | return X.toString();
            Model.X | static final int[][] X = {{1}}; | int[][] copy = X.clone(); copy[0][0] = 2; | return X[0][0];
            Model.X | static final int[][] X = {{1}}; static int[][] copy(int[][] m) { return Arrays.copyOf(m, 1); } | copy(X)[0][0] = 2; | return X[0][0];
            Model.X | static final int[][] X = {{1}, {2}}; | Arrays.stream(X).reduce((a, b) -> { a[0] += b[0]; return a; }); | return X[0][0];
            Model.X | static final int[] X = {1}, Y = {2}; | for (int[] row : List.of(Y, X)) row[0]++; | return X[0];
            Model.X | static final Map<String, int[]> X = Map.of("a", new int[1]); | new HashMap<>(X).get("a")[0] = 2; | return X.get("a")[0];
            Model.X | static final Map<String, int[]> X = Map.of("a", new int[1]); | for (var e : new TreeMap<>(X).entrySet()) e.getValue()[0] = 2; | return X.get("a")[0];
            Model.X | static final Map<String, int[]> X = Map.of("a", new int[1]); | Optional.ofNullable(X.get("a")).ifPresent(row -> row[0] = 2); | return X.get("a")[0];
            Model.X | static class C { int n; } static final List<C> X = List.of(new C()); | var all = new ArrayList<>(X); all.sort(null); for (C c : all) c.n = 2; | return X.get(0).n;
            Model.X | static class C { int n; } static final List<C> X = List.of(new C()); | X.stream().sorted().limit(1).forEach(c -> c.n = 2); | return X.get(0).n;
            Model.X | static class C { int n; } static final List<C> X = List.of(new C()); | X.stream().skip(0).collect(Collectors.toList()).get(0).n = 2; | return X.get(0).n;
            Model.X | static final int[] X = {1}, Y = {2}; | Stream.of(X, Y).forEach(row -> row[0]++); | return X[0];
            Model.X | static final int[] X = {1}, Y = {2}; | for (int[] row : new int[][] {X, Y}) row[0]++; | return X[0];
            Model.X | static final Map<String, int[]> X = Map.of("a", new int[1]); | Stream.of("a").map(X::get).forEach(row -> row[0]++); | return X.get("a")[0];
            Model.X | static final List<List<int[]>> X = List.of(List.of(new int[1])); | X.stream().flatMap(List::stream).forEach(row -> row[0]++); | return X.get(0).get(0)[0];
            Model.X | record Box(int[] row) {} static final List<Box> X = List.of(new Box(new int[1])); | X.stream().map(Box::row).toList().get(0)[0]++; | return X.get(0).row()[0];
            Model.X | static final List<int[]> X = List.of(new int[1]); | X.stream().map(row -> row[0]++).toList(); | return X.get(0)[0];
            Model.X | static final Map<Integer, int[]> X = new ConcurrentHashMap<>(); static int[] row() { return X.computeIfAbsent(1, k -> new int[1]); } | var all = new ArrayList<int[]>(); all.add(row()); all.get(0)[0] = 2; | return row()[0];
            Model.X | static final AtomicLong X = new AtomicLong(); | X.set(4); | return X.get();
            Model.X | static final Properties X = new Properties(); | X.load(System.in); | return X.getProperty("a");
            C.ONE | static class C { static final C ONE = new C(); int n; static C get() { return ONE; } void set(int m) { n = m; } } | C.get().set(3); | return C.get().n;
            E.rate | enum E { A; double rate; } | E.valueOf(args[0]).rate = 1; | return E.A.rate;
            property rate | '' | System.setProperty("rate", "2"); | return Integer.getInteger("rate");
            property rate | '' | System.getProperties().load(System.in); | return System.getProperty("rate");
            Model.X | static final ScopedValue<Double> X = ScopedValue.newInstance(); | ScopedValue.where(X, 2.0).run(Model::f); | return X.orElse(0.0);
            which Model.g() sets | static double rate; @Knot static Object g() { rate = 2; return f(); } | g(); | return rate;
            which Model.g() sets | static double rate; static void set(double r) { rate = r; } static { set(1); } @Knot static Object g() { set(2); return f(); } | g(); | return rate;
            which Model.g() sets | static final ThreadLocal<Double> X = new ThreadLocal<>(); @Knot static Object g() { X.set(2.0); return f(); } | g(); | return X.get();
            a random generator | static final Random R = new Random(1); | '' | return R.nextInt();
            a random generator | static final Random R = new Random(1); | '' | var l = Arrays.asList(1, 2); Collections.shuffle(l, R); return l;
            Model.R | static final Random R = new Random(); | R.setSeed(1); | return R.nextInt();
            default locale | '' | Locale.setDefault(Locale.GERMANY); | return String.format("%f", 1.5);
            """)
    void stateThatMainChangesIsRefused(String named, String members, String main, String body) throws Exception {
        assertThatThrownBy(function(members, main, body)::identity)
                .isInstanceOf(KnotworkException.class)
                .hasMessageStartingWith("Model.f() reads")
                .hasMessageContaining(named);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static double rate = 2; | System.out.println(rate); | return rate;
            static final Random R = new Random(); | '' | return R.nextInt();
            static final Random R = new Random(1); | '' | R.setSeed(2); return R.nextInt();
            static double other, rate = 2; | other = 3; | return rate;
            static int[] table; static int[] table() { if (table == null) table = new int[3]; return table; } | '' | return table()[0];
            static int[] table; static int[] table() { if (table == null) table = new int[3]; return table; } | table(); | return table()[0];
            static final Map<Integer, Integer> MEMO = new ConcurrentHashMap<>(); static int g(int i) { return MEMO.computeIfAbsent(i, k -> k); } | g(1); | return g(2);
            static final Map<Integer, Integer> MEMO = new HashMap<>(); @Knot static int g() { MEMO.put(1, 1); return 1; } | g(); | return MEMO.getOrDefault(1, 1);
            static int[] table; static int[] table() { if (table == null) table = new int[3]; return table; } @Knot static int g() { return table()[1]; } | g(); | return table()[0];
            static int calls; @Knot static int g() { calls++; return 1; } | g(); | calls++; return 1;
            static final ThreadLocal<int[]> X = ThreadLocal.withInitial(() -> new int[1]); @Knot static int g() { X.get()[0] = 2; return X.get()[0]; } | g(); | return X.get().length;
            static int calls; | calls = 0; System.out.println(calls); | calls++; return 1;
            static final AtomicLong CALLS = new AtomicLong(); | System.out.println(CALLS.get()); | return CALLS.incrementAndGet();
            static final AtomicLong CALLS = new AtomicLong(); | CALLS.set(0); | CALLS.incrementAndGet(); return 1;
            static final java.util.logging.Logger LOG = java.util.logging.Logger.getLogger("m"); | LOG.setLevel(null); | LOG.info("f"); return 1;
            static final double[] X = {1}; | for (double x : X) {} double[] mine = X.clone(); mine[0] = 2; Arrays.sort(mine); | return X[0];
            static final List<String> X = List.of("a"); | var mine = new ArrayList<>(X); mine.add("b"); X.get(0).replace('a', 'b'); | return X;
            static final List<String> X = List.of("a"); static class Book { List<String> all; Book(List<String> l) { all = new ArrayList<>(l); } void add() { all.add("b"); } } | new Book(X).add(); | return X;
            static final List<String> X = List.of("a"); static class Book { List<String> all; Book(List<String> l) { all = l; } void reset() { all = null; } } | new Book(X).reset(); | return X;
            static final int[][] X = {{1}}; | int[][] deep = X.clone(); for (int i = 0; i < deep.length; i++) deep[i] = deep[i].clone(); deep[0][0] = 2; | return X[0][0];
            static final int[][] X = {{1}}; | int[] sum = Arrays.stream(X).reduce(new int[1], (a, b) -> { a[0] += b[0]; return a; }); sum[0]++; | return X[0][0];
            static final Map<String, int[]> X = Map.of("a", new int[1]); | var deep = new HashMap<>(X); deep.replaceAll((k, v) -> v.clone()); deep.get("a")[0] = 2; | return X.get("a")[0];
            static final Map<String, Integer> X = Map.of("a", 1); | var mine = new HashMap<>(X); for (var e : mine.entrySet()) e.setValue(2); mine.entrySet().forEach(e -> e.setValue(3)); | return X;
            static final List<String> X = List.of("a"); | X.stream().sorted().collect(Collectors.toList()).add("b"); X.stream().collect(Collectors.groupingBy(s -> s, Collectors.toList())).get("a").add("b"); | return X;
            static final List<String> X = List.of("a"); | Optional.of(new ArrayList<>(X)).get().add("b"); | return X;
            static final List<String> X = List.of("a"); | var mine = new ArrayList<>(X); Stream.of("b").collect(Collectors.toCollection(() -> mine)); X.iterator().forEachRemaining(s -> {}); | return X;
            static final List<String> ALL = new ArrayList<>(), X = List.copyOf(ALL); | ALL.add("a"); | return X;
            static final Consumer<String> LOG = System.out::println; static final IntConsumer SHOW = System.out::println; | LOG.accept("a"); IntStream.of(1).forEach(SHOW); | LOG.accept("b"); SHOW.accept(2); return 1;
            static class C { int n; int n() { if (n == 0) n = 2; return n; } } static final List<C> X = List.of(new C()); | X.stream().sorted().forEach(c -> System.out.println(c.n())); | return X.get(0).n();
            static final List<int[]> X = List.of(new int[1]); | X.stream().map(int[]::clone).forEach(row -> row[0]++); Object[] all = {X, X}; all[0] = null; Arrays.asList(X, X).set(0, null); | return X.get(0)[0];
            static final java.math.BigDecimal X = java.math.BigDecimal.ONE; | X.add(X); | return X;
            static final Map<String, String> MAP = new HashMap<>(); static void defaults() { MAP.put("a", "b"); } static { defaults(); } | '' | return MAP.get("a");
            static final List<String> SEEN = new ArrayList<>(); static final int N = SEEN.size(); | SEEN.add("a"); | return N;
            static class C { int rate = 1, runs; } static final C ONE = new C(); | ONE.runs++; | return ONE.rate;
            enum E { A(1); final int[] w; E(int n) { w = new int[] {n}; w[0]++; } } | E.values()[0] = null; | return E.values()[0].w[0];
            '' | System.setProperty("other", "2"); Locale.setDefault(Locale.ROOT); | return System.getProperty("rate", "%d".formatted(1));
            """)
    void soundProgramsAreNotRefused(String members, String main, String body) throws Exception {
        Sample sample = Sample.of(members + " @Knot static Object f() { " + body + " }"
                + " static Object client() { return f(); }"
                + " public static void main(String[] args) throws Exception { " + main + " f(); }");
        assertThat(sample.routine("f").identity()).isNotNull();
        assertThat(sample.routine("client").identity()).isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            de-DE | UTC        | default locale    | '' | return String.format("%.2f", 1.5);
            de-DE | UTC        | default locale    | '' | return java.time.format.DateTimeFormatter.ofPattern("MMMM");
            tr-TR | UTC        | default locale    | '' | return "i".toUpperCase();
            de-DE | UTC        | default locale    | '' | return new java.text.SimpleDateFormat("MMMM").format(0L);
            de-DE | UTC        | default locale    | '' | return java.text.Collator.getInstance().compare("a", "b");
            de-DE | UTC        |                   | '' | return new java.text.SimpleDateFormat("yyyy").format(0L).toUpperCase();
            en-US | Asia/Tokyo | default time zone | '' | return new java.sql.Date(0).toLocalDate();
            ar-EG | UTC        | default locale    | '' | return "%d".formatted(1);
            en-US | Asia/Tokyo | default time zone | '' | return java.time.ZoneId.systemDefault();
            en-US | Asia/Tokyo | default time zone | '' | return new java.text.SimpleDateFormat("d", Locale.ROOT).format(0L);
            en-US | Asia/Tokyo | default time zone | '' | return Calendar.getInstance().get(Calendar.HOUR);
            en-US | Asia/Tokyo |                   | '' | return Calendar.getInstance(TimeZone.getTimeZone("UTC")).get(Calendar.HOUR);
            en-GB | Asia/Tokyo |                   | '' | return String.format("%,.2f", 1.5);
            en-US | Etc/UTC    |                   | '' | return java.time.ZoneId.systemDefault().getRules();
            de-DE | UTC        |                   | '' | return "%s has %d".formatted("a", 1) + String.format(Locale.ROOT, "%f", 1.5);
            de-DE | UTC        |                   | '' | return java.time.format.DateTimeFormatter.ofPattern("yyyy-MM-dd");
            de-DE | UTC        |                   | Locale.setDefault(Locale.US); | return String.format("%.2f", 1.5);
            """)
    void aUsersLocaleAndZoneMustMatchTheWorkersWhereTheyShow(
            String locale, String zone, @Nullable String refused, String main, String body) {
        Sample sample = Sample.of("@Knot static Object f() { " + body + " } static void main() { " + main + " }");
        Bundle bundle = under(locale, zone, sample::bundle);
        Explanation onWorker =
                under("en-US", "UTC", () -> Explanation.of(bundle).getFirst());
        assertThat(onWorker.text()).contains(refused == null ? "Only the code" : refused);
    }

    private static <T> T under(String locale, String zone, Supplier<T> work) {
        Locale localeBefore = Locale.getDefault();
        TimeZone zoneBefore = TimeZone.getDefault();
        Locale.setDefault(Locale.forLanguageTag(locale));
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        try {
            return work.get();
        } finally {
            Locale.setDefault(localeBefore);
            TimeZone.setDefault(zoneBefore);
        }
    }

    @Test
    void aClientsLambdaIsRefusedWhenItRuns() {
        Routine lambda = Sample.of("""
                        static int rate;
                        @Knot static int f(int rate) { return rate; }
                        static void main() { rate = 2; IntSupplier sent = () -> f(rate); }""").load(new Recorder()).routine("Model.lambda$main$0()I");
        assertThatThrownBy(() -> lambda.runBody(new Object[0]))
                .hasMessageStartingWith("a lambda in Model.main reads the field Model.rate, and Model.main() can");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<Integer> SEEN = new ArrayList<>()                   | add
            IntSummaryStatistics SEEN = new IntSummaryStatistics()   | accept
            StringBuilder SEEN = new StringBuilder()                 | append
            """)
    void aFunctionThatLeavesItsResultsForMainIsRefused(String field, String method) throws Exception {
        String members = "static final " + field + ";";
        String body = "SEEN." + method + "(1); return 1;";
        assertThat(function(members, "", body).identity()).isNotNull();
        assertThatThrownBy(function(members, "System.out.println(SEEN);", body)::identity)
                .hasMessageContaining("changes the field Model.SEEN, which Model.main(String[]) reads");
    }

    @Test
    void soIsAClientsLambdaThatDoes() {
        Routine lambda = Sample.of("""
                        static final List<Integer> SEEN = new ArrayList<>();
                        static void main() { BooleanSupplier sent = () -> SEEN.add(1); }""").load(new Recorder()).routine("Model.lambda$main$0()Z");
        assertThatThrownBy(() -> lambda.runBody(new Object[0])).hasMessageContaining("changes the field Model.SEEN");
    }

    private static final Sample LIBRARY = Sample.compile("""
            package org.other; public class Model {
                static class Options { int scale = 1; void tune(int to) { rescale(to); } void rescale(int to) { scale = to; } }
                static class Home { static final Options ONE = new Options(); static Options shared() { return ONE; } }
                public static void tune(int to) { Home.shared().tune(to); }
                public static int round(int n) { return n / Home.shared().scale; }
                public static String show(double x) { return x < 0 ? String.format("%f", x) : "" + Stream.generate(Locale::getDefault).findAny().get(); }
                static String kept;
                public static String flag(String name) {
                    if (kept == null) {
                        try { kept = "" + Long.getLong("other." + name, 1L); } catch (RuntimeException e) { kept = "none"; }
                    }
                    return kept;
                }
            }""");

    private static Routine onWorker(Bundle bundle) {
        MemoryChunks chunks = new MemoryChunks();
        return Program.load(bundle.publish(chunks), chunks, new Recorder()).routine("Model.f(D)Ljava/lang/Object;");
    }

    @Test
    void aLibrarysCommandIsFollowedWhateverItsName() throws Exception {
        Sample program = LIBRARY.linkedTo(
                "@Knot static int f() { return org.other.Model.round(5); } static void main() { org.other.Model.tune(2); }");
        assertThatThrownBy(program.routine("f")::identity).hasMessageContaining("Home.ONE");
    }

    @Test
    void aLibraryGetsTheUsersLocaleOrIsStoppedWhereItWouldUseAnother() throws Throwable {
        Sample program = LIBRARY.linkedTo("@Knot static Object f(double x) { return org.other.Model.show(x); }");
        Routine german = onWorker(under("de-DE", "UTC", program::bundle));
        assertThat(german.identity())
                .isNotEqualTo(onWorker(under("en-US", "UTC", program::bundle)).identity());
        assertThat(german.runBody(new Object[] {1.0})).isEqualTo("de_DE");
        assertThat(under("en-US", "UTC", () -> catchThrowable(() -> german.runBody(new Object[] {-1.0}))))
                .hasMessageContaining("A library that a @Knot function calls uses the default locale");
    }

    @Test
    void aLibraryThatSwallowsItsRefusalIsNotTrustedAgain() throws Exception {
        Routine function = onWorker(LIBRARY.linkedTo("""
                        @Knot static Object f(double x) { return org.other.Model.flag("rate"); }
                        static void main() { System.setProperty("other.rate", "2"); }""").bundle());
        for (int call = 0; call < 2; call++) {
            assertThatThrownBy(() -> function.runBody(new Object[] {1.0}))
                    .hasMessageContaining("the system property other.rate, which Model.main() can change");
        }
    }

    @Test
    void aLibrarysSetterCountsOnlyIfTheProgramCallsIt() throws Exception {
        Sample library = Sample.compile("""
                package org.other; public class Model {
                    static int scale = 1;
                    public static void precision(int digits) { store(digits); }
                    static void store(int digits) { scale = digits; }
                    public static int round(int n) { return n / scale; }
                }""");
        String program = "@Knot static int f() { return org.other.Model.round(5); } static void main() { %s }";
        assertThat(library.linkedTo(program.formatted("")).routine("f").identity())
                .isNotNull();
        assertThatThrownBy(library.linkedTo(program.formatted("org.other.Model.precision(2);"))
                        .routine("f")::identity)
                .hasMessageContaining("Model.scale");
    }
}
