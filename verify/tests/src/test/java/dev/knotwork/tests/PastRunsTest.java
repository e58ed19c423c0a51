package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.protocol.RunRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code inspect --run} and {@code diff --runs}. */
class PastRunsTest {
    /** Its arguments are the GBP quote, and whether the second book has one more trade at its start. */
    private static final String MODEL = """
            import dev.knotwork.*;
            import java.util.*;

            public class Risk {
                record Trade(String id, String currency, double notional) {}
                record Market(Map<String, Double> quotes) {}

                @Knot static double curve(String currency, Market market) { return 2 * market.quotes().get(currency); }

                static double fee() { return 0; }

                @Knot static double pv(Trade trade, Market market) {
                    return trade.notional() * curve(trade.currency(), market) + fee();
                }

                @Knot static double book(String name, List<Trade> trades, Market market) {
                    return Knotwork.map(trades, trade -> pv(trade, market)).stream().mapToDouble(v -> v).sum();
                }

                @Knot static String zone() { return java.time.ZoneId.systemDefault().getId(); }

                @Knot static String label() { return "in " + zone() + TimeZone.getDefault().getID(); }

                public static void main(String[] args) {
                    Market market = new Market(new TreeMap<>(Map.of("EUR", 1.0, "GBP", Double.parseDouble(args[0]))));
                    List<Trade> second = new ArrayList<>(List.of(
                            new Trade("T2", "EUR", 20), new Trade("T3", "GBP", 30), new Trade("T4", "GBP", 400)));
                    if (args.length > 1) second.addFirst(new Trade("T9", "EUR", 5));
                    System.out.println(book("B1", List.of(new Trade("T1", "EUR", 10)), market));
                    System.out.println(book("B2", second, market));
                    System.out.println(label());
                }
            }
            """;

    private static TestCluster cluster;
    private static UserProgram model;
    private static String first;

    static final class Functions {
        @Knot
        static long square(long number) {
            return number * number;
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
        model = UserProgram.ofSource("Risk", MODEL);
        Map<String, String> tokyo = new HashMap<>(cluster.environment());
        tokyo.put("TZ", "Asia/Tokyo");
        first = idOf(Command.knotwork(tokyo, "run", model.jar(), "3"));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    static String idOf(Command run) throws InterruptedException {
        Command.Result result = run.await();
        result.output();
        return result.err().replaceFirst("(?s).*?Run (\\p{XDigit}{16}).*", "$1");
    }

    private static String knotwork(Object... words) throws Exception {
        return cluster.knotwork(words).await().output();
    }

    @Test
    void aValueLeadsToItsCallAndDownFromThereInTheRunsOwnZone() throws Exception {
        assertThat(knotwork("inspect", "--run", first, "--value", "2620"))
                .containsSubsequence(
                        "has 3 top-level calls",
                        "\n1  Risk.book(String, List, Market) with \"B2\"",
                        "  1,0  Risk.pv(Trade, Market) with Trade[id=\"T2\", currency=\"EUR\", notional=20.0], market = 40.0",
                        "  1,2  Risk.pv",
                        "Nothing had to be computed again.");
        JsonNode trade = cluster.knotwork("inspect", "--run", first, "--child", 1, "--with", "T3", "--json")
                .await()
                .json();
        assertThat(trade.at("/call/arguments/0/notional").asDouble()).isEqualTo(30);
        assertThat(trade.at("/calls/0/result").asDouble()).isEqualTo(6);
        assertThat(knotwork("inspect", "--run", first, "--child", 2))
                .contains("Risk.zone() = \"Asia/Tokyo\"", "Nothing had to be")
                .doesNotContain("ends otherwise");
    }

    @Test
    void aMoveEndsAtTheQuoteOrTheCodeThatChanged() throws Exception {
        String moved = idOf(cluster.knotwork("run", model.jar(), "4", "more"));
        assertThat(knotwork("diff", "--runs", first, moved, "--with", "B2"))
                .containsSubsequence(
                        "result: 2620.0 -> 3490.0",
                        "argument2[0]: absent -> Trade[T9, EUR, 5.0]",
                        "3 of 4 calls differ",
                        "Only run " + moved + " made it: 10.0",
                        "result: 2400.0 -> 3200.0",
                        "Risk.pv(Trade, Market) gave the same result, but could not take the saved one",
                        "The cause is in Risk.curve(String, Market), at 1,3,0:\n    market.quotes[GBP]: 3.0 -> 4.0\n");

        UserProgram edited = UserProgram.ofSource("Risk", MODEL.replace("return 0;", "return 1;"));
        assertThat(knotwork("diff", "--runs", first, idOf(cluster.knotwork("run", edited.jar(), "3"))))
                .containsSubsequence(
                        "result: 2620.0 -> 2623.0",
                        "The cause is in Risk.pv(Trade, Market)",
                        "The code of Risk.fee() changed");
    }

    @Test
    void aClientsRangeIsKeptInManyPartsAndOnlyItsOwnerOrAnOperatorReadsIt() throws Exception {
        Path secrets = cluster.local().credentials().path();
        knotwork("credentials", "--dir", secrets, "--user", "ann");
        String run;
        try (Cluster ann = Cluster.connect(cluster.local().address(), secrets.resolve("users/ann"))) {
            run = ann.runId();
            ann.call(() -> 1);
            ann.mapRange(1, 250_000, index -> index == 7 ? Functions.square(index) + 1 : -index * 1.5, (_, _) -> {});
        }
        assertThat(cluster.query(RunRecord.class, RunRecord.READ, run).calls()).isEqualTo(250_000);
        assertThat(as(secrets.resolve("users/ann"), "inspect", "--run", run, "--child", 7)
                        .output())
                .containsSubsequence("with 7 = 50.0", "7,0  Functions.square(long) with 7 = 49");
        assertThat(knotwork("inspect", "--run", run, "--value", "-374998.5")).contains("\n249999  ");

        Command.Result other = as(secrets.resolve("client"), "inspect", "--run", run);
        assertThat(other.status()).isEqualTo(1);
        assertThat(other.err()).contains("belongs to ann");
    }

    private static Command.Result as(Path credentials, Object... words) throws Exception {
        Map<String, String> variables = new HashMap<>(cluster.environment());
        variables.put("KNOTWORK_CREDENTIALS", credentials.toString());
        return Command.knotwork(variables, words).await();
    }

    @Test
    void aRecordOutlastsARestartSaysWhatWasComputedAgainAndGoesWithItsResults(@TempDir Path dir) throws Exception {
        UserProgram reader = UserProgram.ofSource("Reader", """
                import dev.knotwork.*;
                import java.nio.file.*;

                public class Reader {
                    @Knot(acceptFirstAnswer = true)
                    static String read(String file) throws Exception { return Files.readString(Path.of(file)); }

                    @Knot static int length(String text) { return text.length(); }

                    @Knot static int size(String file) throws Exception { return length(read(file)); }

                    @Knot static int fails(int depth) { if (depth == 0) throw new InternalError("x"); return fails(0); }

                    public static void main(String[] args) throws Exception {
                        System.out.println(size(args[0]));
                        try { fails(1); } catch (InternalError e) {}
                    }
                }
                """);
        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1")) {
            Path file = Files.writeString(dir.resolve("quotes"), "old");
            String run = idOf(own.knotwork("run", reader.jar(), file));
            Files.writeString(file, "newer");
            own.killAll();
            own.restart();

            assertThat(own.knotwork("inspect", "--run", run, "--child", 0)
                            .await()
                            .output())
                    .containsSubsequence("= 3", "= \"old\"", "Nothing had to be computed again.");
            // A failure is never saved.
            assertThat(own.knotwork("inspect", "--run", run, "--child", 1)
                            .await()
                            .output())
                    .containsSubsequence(
                            "1,0  Reader.fails(int) with 0 threw", "computed again: ", " of Reader.fails(int).");
            assertThat(own.knotwork("runs", "--all").await().output()).contains(run);

            own.knotwork("forget", "--older-than=0s", "--wait=5m").await().output();
            Command.Result gone = own.knotwork("inspect", "--run", run).await();
            assertThat(gone.status()).isEqualTo(1);
            assertThat(gone.err()).contains("forgotten");
        }
    }

    @Test
    void aSubmittedRunIsKnownByItsOwnId() throws Exception {
        String run = knotwork("submit", model.jar(), "3").strip();
        knotwork("attach", run);

        assertThat(knotwork("inspect", "--run", run, "--with", "B1")).contains("0,0  Risk.pv", "= 20.0");
        assertThat(knotwork("runs", "--all").lines())
                .filteredOn(line -> line.startsWith(run.substring(0, 12)))
                .hasSize(1);
    }

    @Test
    void mistakesGetClearErrors() throws Exception {
        for (List<String> mistake : List.of(
                List.of("none is number 3", "inspect", "--run", first, "--child", "3"),
                List.of("No top-level call", "inspect", "--run", first, "--with", "B"),
                List.of("has no calls of run", "diff", "--runs", first, "abc"),
                List.of("need --run", "inspect", "--with", "B1", "a.jar", "f"))) {
            Command.Result result =
                    cluster.knotwork(mistake.subList(1, mistake.size())).await();
            assertThat(result.status()).isNotZero();
            assertThat(result.err()).contains(mistake.getFirst()).doesNotContain("\tat ");
        }
    }
}
