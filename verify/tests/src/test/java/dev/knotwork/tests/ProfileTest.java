package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Profile;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.TimedCall;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The slow call sleeps for seconds, and the others do nothing once a first run has loaded the program. */
class ProfileTest extends OnSharedCluster {
    @Test
    void itNamesTheSlowTradeAndThePathToItAndOutlastsItsLeader() throws Exception {
        UserProgram program = program("""
            record Trade(int id, int millis) {}
            @Knot static int pv(Trade trade) { work(trade.millis()); return trade.id(); }
            @Knot static int unwind(int levels, Trade trade) { return levels == 0 ? pv(trade) : unwind(levels - 1, trade); }
            @Knot static int book(int first, int millis) {
                return sum(Knotwork.map(upTo(20), i -> unwind(4, new Trade(first + i, first + i == 47 ? millis : 0))));
            }
            @Knot static int night(int from, int millis) {
                int total = 0;
                for (int first = from; first < from + 100; first += 20) total += book(first, millis);
                return total;
            }
            public static void main(String[] args) {
                System.out.println(night(Integer.parseInt(args[0]), 4000));
            }
            """);
        cluster.run(program, 1000);

        String err = cluster.knotwork("run", program.jar(), 0).await().err();
        String id = Pattern.compile("Run (\\w{16})")
                .matcher(err)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);

        assertThat(err)
                .contains("of 4 were used. Over time: ", "Slowest: Main.pv(Trade) with Trade[id=47, millis=4000] took")
                .containsPattern(
                        "Critical path: Main.night.* > Main.book.* > a chain of 5 calls of Main.unwind.* > Main.pv");
        assertThat(cluster.knotwork("profile", id).await().output())
                .contains("Main.book(int, int) with 40, 4000", "TIMES USUAL", "Trade[id=47, millis=4000]");
        Profile profile = cluster.query(RunSummary.class, "run", id).profile();
        assertThat(profile.busyNanos().stream().mapToLong(Long::longValue).sum())
                .isGreaterThan(3_900_000_000L);

        cluster.run(program, 1000); // The end of this run is logged after the profile of the last.
        cluster.kill("coordinator-1");
        cluster.restart();
        await().atMost(Command.LIMIT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.query(RunSummary.class, "run", id)
                                .profile()
                                .path())
                        .extracting(TimedCall::arguments)
                        .endsWith("Trade[id=47, millis=4000]"));
    }
}
