package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A first answer stands after an edit that its function cannot see, and whatever its arguments' caches hold. */
class LastingAnswersTest extends OnSharedCluster {
    private static final String FIXING = """
            static final class Index { final String name = "SOFR"; int uses = 3; }
            static final class Indices { static final Index SOFR = new Index(); }
            record Fixed(Index index, String rate) {}

            @Knot(acceptFirstAnswer = true) static Fixed fixing(Index index, String dir) throws IOException {
                return new Fixed(index, %s);
            }

            public static void main(String[] args) throws IOException {
                Fixed fixed = fixing(Indices.SOFR, args[0]);
                System.out.print(fixed.rate() + " " + (fixed.index() == Indices.SOFR));
            }
            """;

    private static final String READ = "Files.readString(Path.of(dir, index.name))";

    @ParameterizedTest
    @CsvSource({
        "META-INF/maven/org.bank/risk/pom.xml, <project><version>%d</version></project>",
        "META-INF/MANIFEST.MF, Implementation-Version: %d"
    })
    void oneThatCoversResourcesOutlivesItsJarsVersion(String file, String text) throws Exception {
        String source = FIXING.formatted("Main.class.getResource(\"absent.txt\") != null ? \"\" : " + READ);
        String line = (file.endsWith(".MF") ? "Main-Class: Main\n" : "") + text + "\n";

        assertThat(after(withResource(source, file, line.formatted(1)), withResource(source, file, line.formatted(2))))
                .isEqualTo("4.25 true");
    }

    @Test
    void oneOutlivesANewCodecForAnotherType() throws Exception {
        String source = FIXING.formatted(READ) + """
                public static final class Patterns implements Codec<java.util.regex.Pattern, String> {
                    public String encode(java.util.regex.Pattern pattern) { return pattern.pattern(); }
                    public java.util.regex.Pattern decode(String text) { return java.util.regex.Pattern.compile(text); }
                }
                """;
        UserProgram listed = withResource(source, "META-INF/services/dev.knotwork.Codec", "Main$Patterns\n");

        assertThat(after(program(source), listed)).isEqualTo("4.25 true");
    }

    @Test
    void oneOutlivesTheListingOfItsArgumentsCache() throws Exception {
        String source = FIXING.formatted(READ);

        assertThat(after(program(source), withResource(source, "META-INF/knotwork/caches", "Main$Index.uses\n")))
                .isEqualTo("4.25 true");
    }

    @Test
    void oneOutlivesTheListingOfCachesThatWereFilled() throws Exception {
        String source = FIXING.formatted(READ)
                .replace("int uses = 3;", "int uses = 3; final Map<Integer, double[]> rows = new HashMap<>();")
                .replace(
                        "Fixed fixed =", "Indices.SOFR.uses++; Indices.SOFR.rows.put(1, new double[1]); Fixed fixed =");
        String list = "Main$Index.rows\n";

        assertThat(after(program(source), withResource(source, "META-INF/knotwork/caches", list)))
                .isEqualTo("4.25 true");
        assertThat(cluster.run(withResource(source, "META-INF/knotwork/caches", list + "Main$Index.uses\n"), dir))
                .isEqualTo("4.25 true");
    }

    @Test
    void oneOutlivesTheListingOfALargeArgumentsFilledCacheAnywhereInTheList() throws Exception {
        String source = FIXING.formatted(READ)
                .replace("int uses = 3;", "int uses = 3; int looks; double[] table = new double[1 << 20];")
                .replace("Fixed fixed =", "Index index = new Index(); index.uses++; index.looks++; Fixed fixed =")
                .replace("Indices.SOFR", "index");
        String list = "Main$Index.looks\n";

        assertThat(after(
                        withResource(source, "META-INF/knotwork/caches", list),
                        withResource(source, "META-INF/knotwork/caches", "Main$Index.uses\n" + list)))
                .isEqualTo("4.25 true");
    }

    @Test
    void oneWhoseNewlyListedCacheWasEmptiedOnTheWayIsRefusedUntilNewOnesAreAllowed() throws Exception {
        String source = """
                static final class Index { int uses; }
                @Knot(acceptFirstAnswer = true) static String relisted(Index index, String dir) throws IOException {
                    return Files.readString(Path.of(dir, "SOFR"));
                }
                @Knot static String value(Index index, String dir) throws IOException { return relisted(index, dir); }
                public static void main(String[] args) throws IOException {
                    Index index = new Index();
                    index.uses++;
                    try { System.out.print(value(index, args[0]) + " true"); }
                    catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """;
        UserProgram listed = withResource(source, "META-INF/knotwork/caches", "Main$Index.uses\n");

        assertThat(after(program(source), listed)).contains("fields of Main$Index", "drop --allow-new Main.relisted");
        assertThat(cluster.knotwork("drop", "--allow-new", "Main.relisted")
                        .await()
                        .output())
                .contains("Allowed");
        assertThat(cluster.run(listed, dir)).isEqualTo("9.99 true");
        assertThat(cluster.run(program(source), dir)).isEqualTo("4.25 true");
    }

    @Test
    void oneThatCallsAnotherOutlivesANewReaderOfItsArgumentsField() throws Exception {
        String source = FIXING.formatted(READ + " + unit()")
                + "@Knot(acceptFirstAnswer = true) static String unit() { return \"\"; }";
        String reader = "static final class Report { @Knot static String title() { return Indices.SOFR.name; } }";

        assertThat(after(program(source + "static final class Report {}"), program(source + reader)))
                .isEqualTo("4.25 true");
    }

    @Test
    void oneStandsWhenItsArgumentsCachesAreFilled() throws Exception {
        String printed = cluster.run(program("""
                static final class Curve {
                    @Cache final double[] memo = new double[4];
                    @Cache final Map<Integer, double[]> rows = Collections.synchronizedMap(new HashMap<>());
                    double shift;
                    double at(int i) {
                        if (memo[i] == 0) memo[i] = rows.computeIfAbsent(i, k -> new double[] {k + 1})[0];
                        return memo[i] + shift;
                    }
                }

                static final class Rejected extends RuntimeException {
                    final double[] given;
                    Rejected(double[] given) { super("" + Math.random()); this.given = given; }
                }

                static final Curve BASE = new Curve();

                @Knot(acceptFirstAnswer = true) static List<double[]> draw(Curve curve, double[] given) {
                    return List.of(given, new double[] {curve.at(1) + Math.random()});
                }

                @Knot(acceptFirstAnswer = true) static void reject(Curve curve, double[] given) { throw new Rejected(given); }

                static String answers(Curve curve) {
                    double[] given = {7};
                    List<double[]> drawn = draw(curve, given);
                    try {
                        reject(curve, given);
                    } catch (Rejected e) {
                        if (e.given == given && drawn.getFirst() == given) return drawn.getLast()[0] + e.getMessage();
                    }
                    throw new AssertionError();
                }

                public static void main(String[] args) {
                    for (Curve curve : List.of(BASE, new Curve())) {
                        String first = answers(curve);
                        curve.at(2);
                        System.out.print(answers(curve).equals(first) + " ");
                    }
                    Curve shifted = new Curve();
                    shifted.shift = 1;
                    System.out.print(answers(shifted).equals(answers(new Curve())));
                }
                """));

        assertThat(printed).isEqualTo("true true false");
    }

    @Test
    void oneStandsWhateverTheCachesAndTheSharingInItsRefs() throws Exception {
        String printed = cluster.run(program("""
                static final class Curve { @Cache final double[] memo = new double[4]; double shift; }
                record Issuer(String name, List<String> tags) {}
                record Position(int id, Issuer issuer) {}

                @Knot(acceptFirstAnswer = true) static double draw(Object given) { return Math.random(); }

                static Issuer issuer() { return new Issuer("Norland", List.of("sovereign")); }

                static List<Position> book(Supplier<Issuer> issuers) {
                    return upTo(30_000).stream().map(id -> new Position(id, issuers.get())).toList();
                }

                static void compare(Object one, Object other) {
                    Issuer issuer = issuer();
                    List<UnaryOperator<Object>> wraps =
                            List.of(Ref::of, it -> Ref.of(List.of(Ref.of(it))), it -> List.of(book(() -> issuer), Ref.of(it)));
                    for (UnaryOperator<Object> wrap : wraps) System.out.print(draw(wrap.apply(one)) == draw(wrap.apply(other)) ? "=" : "x");
                }

                public static void main(String[] args) {
                    Curve used = new Curve(), shifted = new Curve();
                    used.memo[1] = 2;
                    shifted.shift = 1;
                    Issuer one = issuer();
                    compare(new Curve(), used);
                    compare(book(() -> one), book(Main::issuer));
                    compare(new Curve(), shifted);
                }
                """));

        assertThat(printed).isEqualTo("======xxx");
    }

    @Test
    void oneThatHoldsARefIsNotGivenToACallWithALikeConstant() throws Exception {
        String printed = cluster.run(program("""
                static final class Gaps { static final Object STALE = new Object(), MISSING = new Object(); }
                @Knot static boolean isGap(Object cell) { return cell == Gaps.STALE || cell == Gaps.MISSING; }
                @Knot(acceptFirstAnswer = true) static Object bare(Ref<Object> cell) { return cell.get(); }
                @Knot(acceptFirstAnswer = true) static Ref<Object> stored(Ref<Object> cell) { return Ref.of(cell.get()); }
                public static void main(String[] args) {
                    for (Object gap : List.of(Gaps.STALE, Gaps.MISSING)) {
                        System.out.print((bare(Ref.of(gap)) == gap) + " ");
                        try { System.out.print((stored(Ref.of(gap)).get() == gap) + " "); }
                        catch (KnotworkException e) { System.out.print(e.getMessage()); }
                    }
                }
                """));

        assertThat(printed).startsWith("true true true ").contains("tells the two calls apart");
    }

    @Test
    void aKeyInARefAndBesideItIsOneAsForAnyFunction() throws Exception {
        String printed = cluster.run(program("""
                static final class Desk { final String name = "rates"; }

                @Knot(acceptFirstAnswer = true)
                static int limit(Ref<Map<Desk, Integer>> limits, Desk desk) { return limits.get().getOrDefault(desk, 0); }

                public static void main(String[] args) {
                    Desk desk = new Desk();
                    Ref<Map<Desk, Integer>> limits = Ref.of(new LinkedHashMap<>(Map.of(desk, 250)));
                    System.out.print(limit(limits, new Desk()) + " ");
                    try { System.out.print(limit(limits, desk)); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """));

        assertThat(printed).isEqualTo("0 250");
    }

    @Test
    void anArrayInARefAndBesideItIsOneAndMakesAnotherCallThanItsClone() throws Exception {
        String printed = cluster.run(program("""
                static final double[] FIXED = {2};

                @Knot(acceptFirstAnswer = true)
                static boolean isOne(Ref<double[]> held, double[] beside) { return held.get() == beside && FIXED.length > 0; }

                public static void main(String[] args) {
                    double[] prices = {1};
                    System.out.print(isOne(Ref.of(prices), prices.clone()) + " " + isOne(Ref.of(FIXED), FIXED) + " ");
                    System.out.print(isOne(Ref.of(prices), prices));
                }
                """));

        assertThat(printed).isEqualTo("false true true");
    }

    @Test
    void aRefGoesToAFirstAnswerUnread() throws Exception {
        String printed = cluster.run(program("""
                record Samples(double[] all) { static { System.out.print("decoded "); } }

                @Knot static Ref<Samples> simulate() { return Ref.of(new Samples(new double[1 << 16])); }
                @Knot static int ordinary(Ref<Samples> samples) { return samples.get().all().length; }
                @Knot(acceptFirstAnswer = true) static int first(Ref<Samples> samples, int size) { return size; }

                public static void main(String[] args) {
                    Ref<Samples> samples = simulate();
                    int size = ordinary(samples);
                    System.out.print(size + " ");
                    System.out.print(first(samples, size));
                }
                """));

        assertThat(printed).isEqualTo("65536 65536");
    }

    private static UserProgram withResource(String source, String name, String text) throws IOException {
        return withResource(program(source), name, text);
    }

    static UserProgram withResource(UserProgram program, String name, String text) throws IOException {
        return program.withResource(name, text);
    }

    /** What the edited program prints, once the file that the first one read has changed. */
    private String after(UserProgram first, UserProgram edited) throws Exception {
        Files.writeString(dir.resolve("SOFR"), "4.25");
        assertThat(cluster.run(first, dir)).isEqualTo("4.25 true");
        Files.writeString(dir.resolve("SOFR"), "9.99");
        return cluster.run(edited, dir);
    }
}
