package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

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
    @KnownBug("json-array-twins")
    void anArrayThatIsStaticOrOccursTwiceIsItselfWhenItIsPassedOn() throws Exception {
        UserProgram program = program("""
                static final int[] NONE = {};

                @Knot static List<int[]> rows() { int[] row = {1}; return List.of(row, row, NONE); }
                @Knot static boolean areKept(List<int[]> rows) { return rows.get(0) == rows.get(1) && rows.get(2) == NONE; }
                """);
        String kept = call(program, "Main.areKept", call(program, "Main.rows"));

        shows(() -> assertThat(kept).isEqualTo("true"));
    }

    private static String call(UserProgram program, String function, String... json) throws Exception {
        Command command = json.length == 0
                ? cluster.knotwork("call", program.jar(), function)
                : cluster.knotwork("call", program.jar(), function, json[0]);
        return command.await().output().strip();
    }
}
