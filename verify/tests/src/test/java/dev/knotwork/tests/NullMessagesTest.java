package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The name of a local variable counts only for the results that may show it. */
class NullMessagesTest extends OnSharedCluster {
    @Test
    void anEditElsewhereRunsNoSuchCallAgain() throws Exception {
        String source = """
                public class Main {
                    @dev.knotwork.Knot static String drawn(String trade) {
                        try { return trade.strip(); } catch (NullPointerException e) { return e + " " + Probe.random(); }
                    }
                    public static void main(String[] args) { System.out.println(drawn(null)); }
                }
                """;

        assertThat(cluster.run(UserProgram.withVariableNames("Main", source)))
                .isEqualTo(cluster.run(UserProgram.withVariableNames("Main", source.replace("args", "words"))));
    }

    @Test
    void aMessageFollowsARenamedParameter() throws Exception {
        String source = """
                import dev.knotwork.Knot;

                public class Main {
                    @Knot static String caught(String trade) {
                        try { return trade.strip(); } catch (NullPointerException e) { return "" + e; }
                    }
                    @Knot static int thrown(String trade) { return trade.length(); }
                    @Knot static String caller() { return caught(null); }
                    @Knot static double other() { return Probe.random(); }

                    public static void main(String[] args) {
                        System.out.println(caller());
                        try { thrown(null); } catch (NullPointerException e) { System.out.println(e.getMessage()); }
                        System.out.println(other());
                    }
                }
                """;
        String first = cluster.run(UserProgram.withVariableNames("Main", source));

        assertThat(first.lines().limit(2)).allMatch(line -> line.contains("because \"trade\" is null"));
        assertThat(cluster.run(UserProgram.withVariableNames("Main", source.replace("trade", "deal"))))
                .isEqualTo(first.replace("trade", "deal"));
    }
}
