package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonConstantsTest extends OnSharedCluster {
    @Test
    void aConstantInAResultIsItselfWhenItIsPassedOnUnlessItWasEdited() throws Exception {
        UserProgram program = program("""
                static final class Side {
                    static final Side BUY = new Side("buy");
                    static final List<Side> OTHERS = List.of(new Side("sell"), new Side("hold"));
                    final String name;
                    Side(String name) { this.name = name; }
                }

                @Knot static List<Side> sides() { return List.of(Side.BUY, Side.OTHERS.get(1), new Side("buy")); }

                @Knot static String describe(List<Side> sides) {
                    return sides.stream().map(side -> side.name + (side == Side.BUY || Side.OTHERS.contains(side))).toList().toString();
                }
                """);
        String sides = call(program, "Main.sides");

        assertThat(call(program, "Main.describe", sides)).contains("[buytrue, holdtrue, buyfalse]");
        assertThat(call(program, "Main.describe", sides.replace("\"buy\"", "\"lend\"")))
                .contains("[lendfalse, holdtrue, lendfalse]");
    }

    @Test
    void theOrderOfAConstantsHashTableIsNoEdit() throws Exception {
        UserProgram program = program("""
                static final class Region {
                    final Set<String> names = Set.of("a", "b", "c");
                    final Set<String> ranked = new LinkedHashSet<>(List.of("x", "y"));
                }
                static final Region ALL = new Region();

                @Knot static List<Boolean> areAll(List<Region> regions) { return regions.stream().map(each -> each == ALL).toList(); }
                """);
        String regions = """
                [{'@constant':'Main.ALL','names':['a','b','c'],'ranked':['x','y']},
                 {'@constant':'Main.ALL','names':['c','b','a'],'ranked':['x','y']},
                 {'@constant':'Main.ALL','names':['a','b','d'],'ranked':['x','y']},
                 {'@constant':'Main.ALL','names':['a','b','c'],'ranked':['y','x']}]""";

        assertThat(call(program, "Main.areAll", regions.replace('\'', '"'))).isEqualTo("[true,true,false,false]");
    }

    @Test
    void anArrayThatIsStaticOrOccursTwiceIsItselfWhenItIsPassedOn() throws Exception {
        UserProgram program = program("""
                static final int[] NONE = {};

                @Knot static List<int[]> rows() { int[] row = {1}; return List.of(row, row, NONE); }
                @Knot static boolean areKept(List<int[]> rows) { return rows.get(0) == rows.get(1) && rows.get(2) == NONE; }
                @Knot static int place(List<int[]> rows, int[] row) { return rows.indexOf(row); }
                @Knot static int[] first(List<int[]> rows) { return rows.getFirst(); }

                static final Map<String, Integer> RATES = new HashMap<>(Map.of("usd", 1));
                @Knot static List<Map<String, Integer>> maps() { var own = new HashMap<>(RATES); return List.of(own, own, RATES); }
                @Knot static boolean areMaps(List<Map<String, Integer>> all) { return all.get(0) == all.get(1) && all.get(2) == RATES; }
                """);

        assertThat(call(program, "Main.areKept", call(program, "Main.rows"))).isEqualTo("true");
        assertThat(Snippets.python(cluster, program, """
                rows, maps, own = model.call("Main.rows"), model.call("Main.maps"), [[1], [1]]
                print(rows, maps[2], model.call("Main.areKept", rows), model.call("Main.areMaps", maps), end=" ")
                print(model.map("Main.place", [own] * 3, [own[1], [1], model.call("Main.first", own)]), end=" ")
                rows[1].append(2)
                maps[2]["eur"] = 2
                print(model.call("Main.areKept", rows), model.call("Main.areMaps", maps))
                """))
                .isEqualTo("[[1], [1], []] {'usd': 1} True True [1, -1, 0] False False");
    }

    @Test
    void anArrayThatNoFunctionComparesIsPlain() throws Exception {
        UserProgram program = program("""
                static final double[] TIMES = {1};
                enum Side { BUY }
                record Curve(String name, Side side, double[] times) {}

                @Knot static List<double[]> rows() { double[] row = {2}; return List.of(row, row, TIMES); }
                @Knot static long count(List<Curve> curves) {
                    return curves.stream().filter(curve -> curve.side() == Side.BUY && Arrays.equals(curve.times(), TIMES))
                            .map(Curve::name).distinct().count()
                            + curves.stream().collect(Collectors.groupingBy(Curve::name)).get("usd").size()
                            + curves.stream().map(Curve::side).collect(Collectors.toSet()).size();
                }
                """);

        assertThat(call(program, "Main.rows")).isEqualTo("[[2.0],[2.0],[1.0]]");
    }

    @Test
    void curvesThatAreOnlyLookedUpByNameNeedNoIds() throws Exception {
        UserProgram program = program("""
                static class Market { Map<String, double[]> curves; List<String> names = List.of("usd"); }

                @Knot static long move(Market before, Market after, List<String> asked) {
                    long sum = new HashSet<>(asked).size() + before.names.stream().distinct().count() + new TreeSet<>(after.curves.keySet()).size();
                    for (var entry : before.curves.entrySet()) sum += after.curves.get(entry.getKey()).length;
                    return sum;
                }
                @Knot static boolean has(Set<int[]> all, List<int[]> asked) { return all.contains(asked.getFirst()); }
                """);
        String market = "{\"curves\":{\"usd\":[1],\"eur\":[2]},\"names\":[]}";

        assertThat(call(program, "Main.move", market, market, "[]")).isEqualTo("4");
        assertThat(cluster.knotwork("call", program.jar(), "Main.has", "[[1]]", "[[1]]")
                        .await()
                        .err())
                .contains("\"@id\"");
    }

    @Test
    void aPrintedWrapperGivesAFirstAnswerNoNewKey() throws Exception {
        UserProgram program = program("""
                static final int[] NONE = {};

                @Knot static List<int[]> rows() { int[] row = {1}; return List.of(row, row, NONE); }
                @Knot(acceptFirstAnswer = true) static long stamp(List<int[]> rows) { return System.nanoTime(); }
                @Knot(acceptFirstAnswer = true) static boolean isNone(int[] row) { return row == NONE; }
                """);

        assertThat(Snippets.python(cluster, program, """
                rows = model.call("Main.rows")
                print(model.call("Main.stamp", rows) == model.call("Main.stamp", [[1], [1], []]), end=" ")
                try:
                    model.call("Main.isNone", rows[2])
                except knotwork.KnotworkError as error:
                    print("or is static" in str(error), end=" ")
                print(model.call("Main.isNone", {"@id": "none", "@elements": rows[2]}))
                """)).isEqualTo("True True True");
    }

    private static String call(UserProgram program, String function, String... json) throws Exception {
        Object[] words = Stream.concat(Stream.of("call", program.jar(), function), Stream.of(json))
                .toArray();
        return cluster.knotwork(words).await().output().strip();
    }
}
