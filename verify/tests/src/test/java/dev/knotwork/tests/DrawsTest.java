package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An ordinary function that uses chance has one result, with which all that was made from it agrees. */
class DrawsTest extends OnSharedCluster {
    private static final String BOOKED = """
            @Knot static double draw(String name) { return Math.random(); }
            @Knot static double passed(String name) { return draw(name); }
            @Knot static double unrelated() { return Math.random(); }
            @Knot(acceptFirstAnswer = true) static double booked(String name) { return passed(java.net.URI.create(name).getPath()); }

            public static void main(String[] args) {
                try { System.out.println(booked(args[0]) == draw(args[0])); }
                catch (KnotworkException e) { System.out.println(e.getMessage()); }
                System.out.println(unrelated());
            }
            """;

    @Test
    void oneStandsWhenItsArgumentsCacheIsFilled() throws Exception {
        UserProgram program = program("""
                static final class Curve { @Cache final double[] memo = new double[1]; int day; }
                record Drawn(Curve curve, double value) {}
                @Knot static Drawn draw(Curve curve) { return new Drawn(curve, Math.random()); }
                @Knot static long took(Curve curve) { long began = System.nanoTime(); work(1); return System.nanoTime() - began; }
                @Knot static double inRef(Ref<Curve> curve) { return Math.random(); }
                @Knot static double fail(Curve curve) { throw new IllegalStateException("" + Math.random()); }

                static List<Object> all(Curve curve) {
                    Curve other = new Curve();
                    other.memo[0] = curve.memo[0];
                    try { return List.of(fail(curve)); }
                    catch (IllegalStateException e) { return List.of(draw(curve), took(curve), inRef(Ref.of(other)), e.getMessage()); }
                }

                public static void main(String[] args) {
                    Curve curve = new Curve();
                    List<Object> first = all(curve);
                    curve.memo[0] = 1;
                    System.out.print(all(curve).equals(first) ? "same" : first + " " + all(curve));
                    curve.day = 1;
                    System.out.print(" " + draw(curve).equals(first.getFirst()));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("same false");
    }

    @Test
    void oneStandsWhenItsArgumentsLazyFieldIsFilled() throws Exception {
        assertThat(cluster.run(program("""
                static final class Book {
                    final double[] sizes = {1, 2};
                    private double[] doubled;
                    double[] doubled() {
                        if (doubled == null) doubled = new double[] {2 * sizes[0], 2 * sizes[1]};
                        return doubled;
                    }
                }
                @Knot static double shock(Book book) { return Math.random(); }
                @Knot static long tick(Book book) { return System.nanoTime(); }
                @Knot(acceptFirstAnswer = true) static double quote(Book book) { return Math.random(); }

                public static void main(String[] args) {
                    Book book = new Book();
                    double shock = shock(book), quote = quote(book);
                    long tick = tick(book);
                    book.doubled();
                    System.out.print((shock(book) == shock && tick(book) == tick) + " " + (quote(book) == quote));
                }
                """))).isEqualTo("true true");
    }

    @Test
    void oneStandsWhenAnotherFunctionStartsToReadItsArgumentsField() throws Exception {
        String source = """
                static final double[] RATES = {1, 2};
                @Knot static double shocked(double[] rates) { return rates[0] + Math.random(); }
                public static void main(String[] args) { System.out.print(shocked(RATES)); }
                """;

        assertThat(cluster.run(program(source)))
                .isEqualTo(cluster.run(program(source + "@Knot static double first() { return RATES[0]; }")));
    }

    @Test
    void aCallGetsNoResultOfOneWithOtherConstants() throws Exception {
        assertThat(cluster.run(program("""
                static final class Side {}
                static final Side BUY = new Side(), SELL = new Side();
                record Order(Side side, int lots) {}
                @Knot static Order any(Ref<List<Order>> book) { return book.get().get(new Random().nextInt(1)); }
                @Knot static int position(Order order) { return order.side() == BUY ? 1 : order.side() == SELL ? -1 : 0; }

                public static void main(String[] args) {
                    for (Side side : List.of(BUY, SELL)) System.out.print(position(any(Ref.of(List.of(new Order(side, 7))))));
                }
                """))).isEqualTo("1-1");
    }

    @Test
    void aCachesUserOutlastsDrawsThatNoCacheCanHold() throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Integer, Integer> FACTORS = new ConcurrentHashMap<>();
                @Knot static double price() { return Math.random(); }
                @Knot static double book() { return price() + 1; }
                @Knot static double witness(int round) { return Math.random(); }
                @Knot static double simulate(double after) { return Math.random() * FACTORS.computeIfAbsent(1, n -> n); }

                public static void main(String[] args) {
                    double witness = args.length == 0 ? book() : witness(Integer.parseInt(args[0]));
                    if (args.length > 0) System.out.print(witness + " " + simulate(witness));
                }
                """);
        for (int gap = 4; ; gap *= 2) {
            cluster.run(program);
            long between = System.nanoTime();
            Thread.sleep(Duration.ofSeconds(gap));
            String first = cluster.run(program, gap);
            long age = Duration.ofNanos(System.nanoTime() - between).toSeconds();
            cluster.knotwork("forget", "--older-than=" + age + "s").await().output();
            String second = cluster.run(program, gap);
            // If the witness has gone, the cut fell too late.
            if (second.startsWith(first.substring(0, first.indexOf(' ')))) {
                assertThat(second).isEqualTo(first);
                return;
            }
        }
    }

    @Test
    void aCallKeepsTheResultThatMatchesItsOwnFileOrderOrConstant() throws Exception {
        UserProgram program = program("""
                static final class Curve { @Cache final double[] memo = new double[1]; }
                static final class Side {}
                static final Side BUY = new Side(), SELL = new Side();
                @Knot static String written(String dir, Curve curve) { String drawn = "" + Math.random(); save(dir, "drawn", drawn); return drawn; }
                @Knot static String listed(Set<List<Integer>> set, int[] unused) { Math.random(); return "" + set.iterator().next(); }
                @Knot static Side same(Side side, int[] unused) { Math.random(); return side; }
                @Knot static int sign(Side side) { return side == BUY ? 1 : side == SELL ? -1 : 0; }

                public static void main(String[] args) throws IOException {
                    Curve curve = new Curve();
                    for (int i = 0; i < 2; i++) {
                        curve.memo[0] = i;
                        var set = Set.of(List.of(1 + i), List.of(2 - i));
                        System.out.print(written(args[0], curve).equals(Files.readString(Path.of(args[0], "drawn"))) + " "
                                + listed(set, new int[1]).equals("" + set.iterator().next()) + " "
                                + sign(same(i == 0 ? BUY : SELL, new int[1])) + ";");
                    }
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("true true 1;true true -1;");
    }

    @Test
    @KnownBug("like-call-draws-again")
    void oneWithAMapStandsWhenItsArgumentsCacheIsFilled() throws Exception {
        String printed = cluster.run(program("""
                static final class Curve { @Cache final double[] memo = new double[1]; }
                @Knot static double draw(Curve curve, Map<String, Integer> book) { return Math.random(); }

                public static void main(String[] args) {
                    Curve curve = new Curve();
                    double first = draw(curve, Map.of("a", 1));
                    curve.memo[0] = 1;
                    System.out.print(draw(curve, Map.of("a", 1)) == first);
                }
                """));

        ExpectedFailure.shows(() -> assertThat(printed).isEqualTo("true"));
    }

    @Test
    void anotherCallsThreadsDoNotMakeAResultADraw() throws Exception {
        UserProgram program = program("""
                @Knot static double noise() { return CompletableFuture.supplyAsync(Math::random, task -> new Thread(task).start()).join(); }
                @Knot static double curve(String dir, double after) { mark(dir, "curve"); return CompletableFuture.supplyAsync(() -> 1.0).join(); }
                @Knot static double both(String dir) { return curve(dir, noise()); }
                @Knot(acceptFirstAnswer = true) static double keeper(String dir) { return curve(dir, noise()); }
                public static void main(String[] args) { both(args[0]); }
                """);
        cluster.run(program, dir);
        long runs = Snippets.marks(dir, "curve");

        forget(0);
        cluster.run(program, dir);

        assertThat(Snippets.marks(dir, "curve"))
                .as("A draw would have been kept")
                .isGreaterThan(runs);
    }

    @Test
    void aLazySingletonsGeneratorCountsForEachOfItsUsers() throws Exception {
        assertThat(agreementAfterForget("Sampler.get().random")).isEqualTo("true");
    }

    @Test
    @KnownBug("cached-generator-draws-unseen")
    void soDoesOneInACache() throws Exception {
        String printed = agreementAfterForget("GENERATORS.computeIfAbsent(1, _ -> new Random())");

        ExpectedFailure.shows(() -> assertThat(printed).isEqualTo("true"));
    }

    private String agreementAfterForget(String generator) throws Exception {
        UserProgram program = program("""
                static class Sampler {
                    private static Sampler instance;
                    final Random random = new Random();
                    static synchronized Sampler get() {
                        if (instance == null) instance = new Sampler();
                        return instance;
                    }
                }
                @Cache static final Map<Integer, Random> GENERATORS = new ConcurrentHashMap<>();
                @Knot static double path(int id) { return %s.nextDouble(); }
                static List<Double> paths() { return upTo(20).stream().map(Main::path).toList(); }
                @Knot(acceptFirstAnswer = true) static List<Double> sampled(String name) { return paths(); }
                public static void main(String[] args) { System.out.print(sampled(args[0]).equals(paths())); }
                """.formatted(generator));
        cluster.run(program, generator);
        forget(0);
        return cluster.run(program, generator);
    }

    @Test
    void oneThatAFirstAnswerCameOfOutlastsAForget() throws Exception {
        UserProgram program = program(BOOKED);
        String before = cluster.run(program, "kept");
        forget(0);

        assertThat(cluster.run(program, "kept")).startsWith("true").isNotEqualTo(before);
    }

    @Test
    void aFirstAnswerIsRefusedOnceAnotherBuildsDrawHasGone() throws Exception {
        String source = BOOKED.replace("booked", "later");
        UserProgram program = program(source);
        cluster.run(program(source.replace("(acceptFirstAnswer = true)", "")), "gone");
        assertThat(cluster.run(program, "gone")).startsWith("true");
        forget(0);

        assertThat(cluster.run(program, "gone")).contains("drop --keep Main.later");
        cluster.knotwork("drop", "--keep", "Main.later").await().output();
        forget(0);
        assertThat(cluster.run(program, "gone")).startsWith("false");
    }

    /** No age is sure to fall between two runs. So a round counts only if the newer run's first result has stayed. */
    @Test
    void aNewerParentGoesWhoeverMadeTheDraw() throws Exception {
        UserProgram library = UserProgram.ofSource("dice.Dice", """
                package dice;

                public class Dice {
                    private static final java.util.Random SHARED = new java.util.Random();
                    public static long fresh() { return new java.util.Random().nextLong(); }
                    public static long shared() { return SHARED.nextLong(); }
                    public static long seeded() { return new java.util.Random(System.nanoTime()).nextLong(); }
                }
                """);
        UserProgram program = program(library, """
                record Noisy() { public String toString() { return "" + Math.random(); } }

                @Knot static String child(int way, Noisy given, String round) {
                    return "" + switch (way) {
                        case 0 -> dice.Dice.fresh();
                        case 1, 2 -> dice.Dice.shared();
                        case 3 -> dice.Dice.seeded();
                        case 4 -> given;
                        case 5 -> { long began = System.nanoTime(); work(1); yield System.nanoTime() - began; }
                        default -> java.util.concurrent.CompletableFuture.supplyAsync(dice.Dice::fresh).join();
                    };
                }
                @Knot static String parent(int way, String round) { return child(way, new Noisy(), round); }
                @Knot static double witness(String round) { return Math.random(); }

                public static void main(String[] args) {
                    if (args.length == 1) { upTo(7).forEach(way -> child(way, new Noisy(), args[0])); return; }
                    System.out.println(witness(args[0]));
                    System.out.println(upTo(7).stream().filter(way -> !parent(way, args[0]).equals(child(way, new Noisy(), args[0]))).toList());
                }
                """);
        for (int gap = 4; ; gap *= 2) {
            cluster.run(program, gap);
            long between = System.nanoTime();
            Thread.sleep(Duration.ofSeconds(gap));
            List<String> before = cluster.run(program, gap, "parents").lines().toList();
            forget(Duration.ofNanos(System.nanoTime() - between).toSeconds());

            List<String> after = cluster.run(program, gap, "parents").lines().toList();
            assertThat(after.getLast()).isEqualTo("[]");
            if (after.equals(before)) {
                return;
            }
        }
    }

    private static void forget(long seconds) throws Exception {
        cluster.knotwork("forget", "--older-than=" + seconds + "s").await().output();
    }
}
