package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** No declared type leads from the static field to its cache. */
class CacheBehindLambdaTest extends OnSharedCluster {
    @Test
    void aSavedResultBringsNothingThatAnotherRunHasCached() throws Exception {
        UserProgram program = Snippets.program("""
                record Trade(String name, int notional) {}
                static final class Flows {
                    @Cache final Map<String, Integer> held;
                    Flows(Map<String, Integer> table) { held = Collections.synchronizedMap(table); }
                    int of(Trade trade) { return held.computeIfAbsent(trade.name(), _ -> 3 * trade.notional()); }
                }
                record Desk(ToIntFunction<Trade> pricer, Supplier<Map<String, Integer>> snapshot) {
                    static Desk of(Flows flows) { return new Desk(flows::of, () -> new HashMap<>(flows.held)); }
                }
                static final Desk DESK = Desk.of(new Flows(new HashMap<>()));

                @Knot static int value(Trade trade) { return DESK.pricer().applyAsInt(trade); }
                @Knot static Flows copying(String name) { return new Flows(DESK.snapshot().get()); }

                public static void main(String[] args) {
                    Trade trade = new Trade(args[0], Integer.parseInt(args[1]));
                    if (value(trade) > 0) System.out.print(copying(args[0]).of(trade));
                }
                """);

        assertThat(cluster.run(program, dir, 100)).isEqualTo("300");
        assertThat(cluster.run(program, dir, 200)).isEqualTo("600");
    }
}
