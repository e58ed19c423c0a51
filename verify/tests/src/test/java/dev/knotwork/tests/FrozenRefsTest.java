package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The content of a {@code Ref} that has been passed or received is frozen, and its parts stay the caller's own. */
class FrozenRefsTest extends OnSharedCluster {
    private static final String MARKETS = """
            record Market(Ref<double[]> rates) {}

            @Knot static Ref<int[]> zeros(int desk) { return Ref.of(new int[3]); }
            @Knot static List<Ref<int[]>> both() { return List.of(zeros(1), zeros(2)); }
            @Knot static Ref<Market> market() { return Ref.of(new Market(Ref.of(new double[] {1, 2}))); }
            @Knot static Ref<Market> around(Ref<double[]> rates) { return Ref.of(new Market(rates)); }
            @Knot static Ref<double[]> rates(Ref<Market> market) { return market.get().rates(); }
            @Knot static double value(Ref<Market> market) { return market.get().rates().get()[0]; }
            @Knot static int size(Ref<?> any) { return 1; }
            """;

    @Test
    void aWriteIsRefusedWhereItIsMade() throws Exception {
        String printed = cluster.run(program(MARKETS + """
                static class Party { int limit; }
                record Paths(double[] worst, Ref<List<double[]>> all) {}
                static final double[] SHOCKS = {1, 2};

                @Knot static Paths paths() { double[] worst = {2, 1}; return new Paths(worst, Ref.of(List.of(worst))); }

                static double bumpBehind() {
                    double[] own = {1, 2};
                    Ref<Market> market = around(Ref.of(own));
                    try { own[0] += 100; } catch (RuntimeException | Error hidden) {}
                    return value(market);
                }
                @Knot static double bumpInFunction() { return bumpBehind(); }

                static void show(String name, Runnable change) {
                    try {
                        change.run();
                        System.out.println(name + " went through");
                    } catch (KnotworkException e) {
                        System.out.println(name + " " + e.getMessage().matches("(?s).*Main.java:\\\\d+.*is frozen.*"));
                    }
                }

                public static void main(String[] args) {
                    show("like", () -> both().getFirst().get()[0] = 5);
                    show("nested", () -> rates(market()).get()[0] += 100);
                    show("given", () -> Arrays.sort(paths().worst()));
                    show("field", () -> { Party party = new Party(); size(Ref.of(party)); party.limit++; });
                    show("map", () -> { var map = new HashMap<>(Map.of(1, 2)); size(Ref.of(map)); map.put(1, 3); });
                    show("view", () -> {
                        var list = new ArrayList<>(List.of(1));
                        size(Ref.of(Collections.unmodifiableList(list)));
                        list.add(2);
                    });
                    show("static", () -> { size(Ref.of(SHOCKS)); SHOCKS[0] = 7; });
                    show("lambda", () -> { int[] row = zeros(3).get(); Knotwork.map(upTo(3), i -> row[i] = size(zeros(i))); });
                    show("function", () -> bumpInFunction());
                }
                """));

        assertThat(printed.lines()).hasSize(9).allMatch(line -> line.endsWith(" true"));
    }

    @Test
    void whatChangesNothingOrComesBeforeThePassingGoesThrough() throws Exception {
        UserProgram program = program(MARKETS + """
                static final class Curve {
                    final double[] rates = {1, 2};
                    final Map<String, Integer> days = new TreeMap<>(Map.of("GBP", 365));
                    @Cache final Map<Integer, Double> memo = new HashMap<>();
                    private List<Double> doubled;
                    private int hash;

                    List<Double> doubled() {
                        if (doubled == null) {
                            doubled = new ArrayList<>();
                            for (double rate : rates) doubled.add(2 * rate);
                        }
                        return doubled;
                    }

                    public int hashCode() { if (hash == 0) hash = Arrays.hashCode(rates); return hash; }
                }

                static String use() {
                    Curve curve = new Curve();
                    Ref<Curve> ref = Ref.of(curve);
                    curve.rates[0] = 3;
                    size(ref);
                    double[] copy = curve.rates.clone();
                    copy[0]++;
                    curve.memo.put(1, 2.0);
                    return List.of(curve.doubled(), curve.hashCode(), curve.days.keySet(), copy[0], size(ref)).toString();
                }
                @Knot static String useInFunction() { return use(); }

                public static void main(String[] args) { System.out.print(use() + useInFunction()); }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void anArrayOrACollectionFromARefIsTheCallersOwn() throws Exception {
        UserProgram program = program("""
                @Knot static double[] row(Ref<double[][]> grid, int i) { return grid.get()[i]; }
                @Knot static double[] handedOn(Ref<double[][]> grid, int i) { return row(grid, i - 1); }
                @Knot static List<List<Integer>> first(Ref<List<List<Integer>>> lists) { return List.of(lists.get().getFirst()); }
                record Query(List<String> names, java.time.LocalDate day) {}
                @Knot(acceptFirstAnswer = true) static int feed(Query query, int attempt) { return 1; }
                @Knot static Ref<double[][]> made() { return Ref.of(new double[3][2]); }

                public static void main(String[] args) {
                    double[][] grid = new double[4][2];
                    Ref<double[][]> ref = Ref.of(grid), other = made();
                    List<List<Integer>> lists = List.of(new ArrayList<>(), new ArrayList<>());
                    System.out.print(List.of(Arrays.asList(grid).indexOf(handedOn(ref, 3)), Arrays.asList(grid).indexOf(row(ref, 1)),
                            row(other, 2) == other.get()[2], first(Ref.of(lists)).getFirst() == lists.getFirst()));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("[2, 1, true, true]");
    }

    @Test
    void suchAResultIsRefusedWhereItCouldChangeAFirstAnswersKey() throws Exception {
        assertThat(cluster.run(program("""
                static class Party { int[] limits = {1}; }

                @Knot(acceptFirstAnswer = true) static int feed(double[] one, double[] other) { return 1; }
                @Knot static double[] row(Ref<double[][]> grid) { return grid.get()[0]; }
                @Knot static double[] copy(Ref<double[][]> grid) { return grid.get()[0].clone(); }
                @Knot static Party party(Ref<List<Party>> book) { return book.get().getFirst(); }

                public static void main(String[] args) {
                    Ref<double[][]> grid = Ref.of(new double[2][2]);
                    Party party = new Party();
                    System.out.println(copy(grid).length + " " + (party(Ref.of(List.of(party))) == party));
                    try {
                        System.out.println(feed(row(grid), row(grid)));
                    } catch (KnotworkException e) {
                        System.out.println(e.getMessage());
                    }
                }
                """)))
                .startsWith("2 true\n")
                .contains("a double[] from the content of a Ref", "Return a copy");
    }
}
