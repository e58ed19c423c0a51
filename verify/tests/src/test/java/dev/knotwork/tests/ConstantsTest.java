package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key holds all of a constant's content, and nothing of how its sender came to know it. */
class ConstantsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "final Object dates = java.time.format.DateTimeFormatter.ISO_DATE; final int size; Case(int n) { size = n; } int size() { return size; }",
                "final StringBuilder text; final Runnable task = () -> {}; Case(int n) { text = new StringBuilder().repeat(32, n); } int size() { return text.length(); }",
                "final int seed; Case(int n) { seed = Objects.hash(n); } int size() { return seed - 31; }",
                "private List<Integer> all; Case(int n) { all().add(n); } int size() { return all().getLast(); }"
                        + " List<Integer> all() { if (all == null) all = new ArrayList<>(NONE); return all; }"
            })
    void anEditToAConstantReachesACalleeThatNeverReadsItsField(String members) throws Exception {
        String source = """
                static final List<Integer> NONE = List.of();
                static final class Case { %s }
                static final class Cases { static final Case CRASH = new Case(%d); }

                @Knot static int size(Case given, String salt) { return given.size(); }
                @Knot static int worst(String salt) { return size(Cases.CRASH, salt); }

                public static void main(String[] args) { System.out.print(worst(args[0]) + " " + size(Cases.CRASH, args[0] + 1)); }
                """;

        assertThat(cluster.run(program(source.formatted(members, 10)), dir)).isEqualTo("10 10");
        assertThat(cluster.run(program(source.formatted(members, 25)), dir)).isEqualTo("25 25");
    }

    @Test
    void aLazyMapMayBeFilledButNotChangedByMain() throws Exception {
        Command.Result result = cluster.knotwork("run", program("""
                static final Map<String, Double> DEFAULTS = Map.of("EUR", 0.01);

                static final class Case {
                    private Map<String, Double> shocks;
                    Map<String, Double> shocks() { if (shocks == null) shocks = new TreeMap<>(DEFAULTS); return shocks; }
                }

                static final Case CRASH = new Case();

                @Knot static double shock(Case given, String salt) { return given.shocks().get("EUR"); }
                @Knot static double worst() { return shock(CRASH, ""); }

                public static void main(String[] args) {
                    Map<String, Double> shocks = CRASH.shocks();
                    System.out.print(shock(CRASH, args[0]));
                    shocks.put("EUR", 0.5);
                    System.out.print(" " + shock(CRASH, args[0]));
                }
                """).jar(), dir).await();

        assertThat(result.out()).isEqualTo("0.01");
        assertThat(result.err()).contains("Main.CRASH, which has another value");
    }

    @Test
    void aConstantIsFoundBehindAnyHolder() throws Exception {
        String printed = cluster.run(program("""
                static final class Curve { final double rate = 0.25; }

                static final class Market {
                    private List<Curve> all;
                    List<Curve> all() { if (all == null) all = new ArrayList<>(List.of(new Curve())); return all; }
                }

                static final Market MARKET = new Market();
                static final Map<String, Curve> BRACED = new HashMap<>() {{ put("EUR", new Curve()); }};
                static final Ref<Curve> HELD = Ref.of(new Curve());
                static final CompletableFuture<Curve> DONE = CompletableFuture.completedFuture(new Curve());
                private static Curve usual;

                static Curve usual() { if (usual == null) usual = new Curve(); return usual; }

                static Curve at(int i) {
                    return switch (i) {
                        case 0 -> MARKET.all().getFirst();
                        case 1 -> BRACED.get("EUR");
                        case 2 -> HELD.get();
                        case 3 -> DONE.join();
                        default -> usual();
                    };
                }

                @Knot static boolean isAt(Curve curve, int i, String salt) { return curve == at(i); }
                @Knot static int size(Market market) { return market.all().size(); }

                public static void main(String[] args) {
                    System.out.print(isAt(new Curve(), 1, args[0]) + " ");
                    System.out.print(upTo(5).stream().map(i -> isAt(at(i), i, args[0])).toList() + " " + size(MARKET));
                }
                """), dir);

        assertThat(printed).isEqualTo("false [true, true, true, true, true] 1");
    }

    @Test
    void aCallHasOneAnswerWhicheverAliasesOfItsConstantAreInitialized() throws Exception {
        String printed = cluster.run(program("""
                static final class Grids { static final double[] STANDARD = {1, 2}; }
                static final class Bonds { static final double[] TENORS = Grids.STANDARD; }

                @Knot static double draw(double[] grid) { return Probe.random(); }
                @Knot static boolean isStandard(double[] grid) { return grid == Bonds.TENORS; }

                public static void main(String[] args) {
                    double first = draw(Grids.STANDARD);
                    System.out.print(isStandard(Bonds.TENORS) + " " + (draw(Grids.STANDARD) == first));
                }
                """), dir);

        assertThat(printed).isEqualTo("true true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFirstAnswerStandsWhenAnotherFunctionComesToReadItsArgumentsField(boolean added) throws Exception {
        String source = """
                static final class Index { final String name = "SOFR"; }
                static final class Indices { static final Index SOFR = new Index(); }
                static final class Report { %s }

                @Knot(acceptFirstAnswer = true) static String fixing(Index index, String dir) throws IOException {
                    return Files.readString(Path.of(dir, index.name));
                }

                public static void main(String[] args) throws IOException { System.out.print(fixing(Indices.SOFR, args[0])); }
                """;
        String other = "@Knot static String title() { return Indices.SOFR.name; }";
        Files.writeString(dir.resolve("SOFR"), "4.25");
        cluster.run(program(source.formatted(added ? "" : other)), dir);
        Files.writeString(dir.resolve("SOFR"), "9.99");

        assertThat(cluster.run(program(source.formatted(added ? other : "")), dir))
                .isEqualTo("4.25");
    }

    @Test
    void aConstantInARefAndBesideItIsOneObjectForAFirstAnswer() throws Exception {
        String printed = cluster.run(program("""
                static final class Desk { final String name = "rates"; }

                static final Desk RATES = new Desk();

                @Knot static String label() { return RATES.name; }
                @Knot static int ordinary(Ref<Map<Desk, Integer>> limits, Desk desk) { return limits.get().getOrDefault(desk, 0); }

                @Knot(acceptFirstAnswer = true)
                static int first(Ref<Map<Desk, Integer>> limits, Desk desk) { return limits.get().getOrDefault(desk, 0); }

                public static void main(String[] args) {
                    Ref<Map<Desk, Integer>> limits = Ref.of(new LinkedHashMap<>(Map.of(RATES, 250)));
                    System.out.print(ordinary(limits, RATES) + " " + first(limits, RATES));
                }
                """));

        assertThat(printed).isEqualTo("250 250");
    }

    @Test
    void aFirstAnswersFunctionTellsAStaticArrayFromALikeOneWhicheverComesFirst() throws Exception {
        String printed = cluster.run(program("""
                record Market(double[] base) {}
                record Seen(boolean isFlat, double[] given, double draw) {}

                static final double[] FLAT = {1, 1};
                static final Market MARKET = new Market(new double[] {2});
                static final List<String> NONE = new ArrayList<>();

                static boolean same(Object one, Object other) { return one == other; }

                @Knot(acceptFirstAnswer = true) static Seen see(List<int[]> before, double[] curve, int edition) {
                    return new Seen(same(curve, FLAT), curve, Math.random());
                }
                @Knot(acceptFirstAnswer = true) static boolean isBase(Ref<double[]> curve) { return MARKET.base().equals(curve.get()); }
                @Knot(acceptFirstAnswer = true) static boolean isNone(List<String> names) { return names == NONE; }
                @Knot static String nested() { return isNone(new ArrayList<>()) + " " + isNone(NONE); }

                static void show(double[] curve, int edition) {
                    Seen seen = see(List.of(new int[1]), curve, edition);
                    boolean stands = seen.draw() == see(List.of(new int[1]), curve, edition).draw();
                    System.out.print(seen.given() == curve && stands ? seen.isFlat() + " " : "lost ");
                }

                public static void main(String[] args) {
                    show(FLAT, 1);
                    show(FLAT.clone(), 1);
                    show(FLAT.clone(), 2);
                    show(FLAT, 2);
                    System.out.print(isBase(Ref.of(new double[] {2})) + " " + isBase(Ref.of(MARKET.base())) + " " + nested());
                }
                """));

        assertThat(printed).isEqualTo("true false false true false true false true");
    }

    @Test
    void aFirstAnswersRefHoldsTheConstantThatItWasPassed() throws Exception {
        String printed = cluster.run(program("""
                static final class Side {
                    static final Side BUY = new Side("buy");
                    final String name;
                    Side(String name) { this.name = name; }
                }

                @Knot(acceptFirstAnswer = true) static Ref<List<Side>> load(Side side) { return Ref.of(List.of(side)); }
                @Knot static boolean isBuy(Ref<List<Side>> sides) { return sides.get().getFirst() == Side.BUY; }

                public static void main(String[] args) { System.out.print(isBuy(load(Side.BUY))); }
                """));

        assertThat(printed).isEqualTo("true");
    }

    @Test
    void anArrayOrAListInARefAndBesideItIsOneObject() throws Exception {
        String printed = cluster.run(program("""
                @Knot static int placeOf(double[] row, Ref<List<double[]>> rows) { return rows.get().indexOf(row); }
                @Knot static double[] last(Ref<List<double[]>> rows, List<double[]> beside) {
                    return rows.get() == beside ? beside.getLast() : null;
                }
                @Knot static List<Integer> places(Ref<List<double[]>> rows) {
                    return Knotwork.map(rows.get(), row -> placeOf(row, rows));
                }
                @Knot static void change(Ref<List<double[]>> rows, double[] row) { row[0]++; }

                public static void main(String[] args) {
                    List<double[]> rows = new ArrayList<>(List.of(new double[] {1}, new double[] {1}));
                    Ref<List<double[]>> ref = Ref.of(rows);
                    System.out.print(placeOf(rows.get(1), ref) + " " + placeOf(new double[] {1}, ref) + " " + places(ref));
                    try { change(ref, rows.get(0)); } catch (KnotworkException e) { System.out.print(" refused"); }
                    System.out.print(" " + (last(ref, rows) == rows.get(1)));
                }
                """));

        assertThat(printed).isEqualTo("1 -1 [0, 1] refused true");
    }

    @Test
    void mainMayFillAConstantsLazyPattern() throws Exception {
        String printed = cluster.run(program("""
                static final class Rule {
                    final String regex;
                    private java.util.regex.Pattern pattern;
                    Rule(String regex) { this.regex = regex; }
                    java.util.regex.Pattern pattern() { if (pattern == null) pattern = java.util.regex.Pattern.compile(regex); return pattern; }
                }

                static final Rule ISIN = new Rule("[A-Z]{2}[0-9]+");

                @Knot static boolean accepts(Rule rule, String id) { return (rule == ISIN) & rule.pattern().matcher(id).matches(); }
                @Knot(acceptFirstAnswer = true) static double draw(Rule rule) { return rule.pattern().flags() + Math.random(); }

                public static void main(String[] args) {
                    double first = draw(ISIN);
                    System.out.print(accepts(ISIN, "US1") + " ");
                    ISIN.pattern();
                    System.out.print(accepts(ISIN, "US2") + " " + (draw(ISIN) == first) + " " + accepts(new Rule("."), "x"));
                }
                """));

        assertThat(printed).isEqualTo("true true true false");
    }
}
