package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code diff --runs} and {@code inspect --run} must find what was planted between two nights, and claim nothing else. */
class PlantedChangesTest {
    private static final Random PLANTS = new Random(75);
    private static final int LARGE_TRADE = 5 + PLANTS.nextInt(15);
    private static final int NEW_ITEM = PLANTS.nextInt(1200);

    /** Its arguments are a choice of calls, the night, and the place of the planted change. */
    private static final String MODEL = """
            import dev.knotwork.*;
            import java.time.LocalDate;
            import java.util.*;
            import java.util.concurrent.ConcurrentHashMap;
            import java.util.stream.*;

            public class Nights {
                enum Desk { RATES, CREDIT, FX, EQUITY }
                record Trade(String id, double notional) {}
                record Market(LocalDate day, double rate) {}
                record Value(LocalDate day, double amount) {}
                record Report(Map<Desk, List<Trade>> fixed, int night) {}

                @Cache static final Map<String, Double> FACTORS = new ConcurrentHashMap<>();

                @Knot static Value pv(Trade trade, Market market) {
                    return new Value(market.day(), trade.notional() * market.rate());
                }

                @Knot static double book(List<Trade> trades, Market market) {
                    double total = 0;
                    for (Trade trade : trades) total += pv(trade, market).amount();
                    return total * 1.0;
                }

                @Knot static Map<String, Integer> ranking(int night) {
                    Map<String, Integer> ranked = new LinkedHashMap<>();
                    for (String name : night == 0 ? List.of("A", "B") : List.of("B", "A")) ranked.put(name, 1);
                    return ranked;
                }

                @Knot static DoubleSummaryStatistics small(int night) {
                    return DoubleStream.of(1e-9 * (1 + night)).summaryStatistics();
                }

                @Knot static double[] first(List<double[]> rows) { return rows.getFirst(); }

                @Knot static Report report(int night) {
                    Map<Desk, List<Trade>> fixed = new TreeMap<>();
                    for (Desk desk : Desk.values()) fixed.put(desk, List.of(new Trade("R", 1)));
                    return new Report(fixed, night);
                }

                @Knot static double factor(double rate) { return 1 / (1 + rate); }

                @Knot static double cached(double rate) { return 100 * FACTORS.computeIfAbsent("EUR", _ -> factor(rate)); }

                @Knot static double loss(String desk, LocalDate day) { return 17.25 * day.getDayOfMonth(); }

                @Knot static Ref<double[]> shocked(double shock) { return Ref.of(new double[] {shock * 1000 + 0.125}); }

                @Knot static int item(int number) { return 3 * number; }

                @Knot(acceptFirstAnswer = true)
                static boolean fixing(int day) { return java.nio.file.Files.exists(java.nio.file.Path.of("/fixing" + day)); }

                @Knot static int path(int trade, double[] steps) { return trade; }

                public static void main(String[] args) {
                    int night = Integer.parseInt(args[1]);
                    int planted = Integer.parseInt(args[2]);
                    LocalDate day = LocalDate.of(2027, 1, 4 + night);
                    switch (args[0]) {
                        case "book" -> book(
                                IntStream.range(0, 20).mapToObj(i -> new Trade("T" + i, i == planted ? 1e9 : 100 + i)).toList(),
                                new Market(day, 2 + night));
                        case "many" -> {
                            List<Integer> items = IntStream.range(0, 1200).boxed().collect(Collectors.toList());
                            if (night == 1) items.set(planted, 5000);
                            Collections.shuffle(items, new Random(night));
                            Knotwork.map(items, item -> item(item));
                        }
                        case "fixings" -> Knotwork.map(IntStream.range(0, 20).boxed().toList(), each -> fixing(each));
                        case "paths" -> {
                            List<Integer> seen = new ArrayList<>();
                            Knotwork.map(IntStream.range(0, 600).boxed().toList(), trade -> {
                                double[] steps = new double[2000];
                                Arrays.fill(steps, trade + 0.1);
                                return seen.add(path(trade, steps));
                            });
                        }
                        default -> {
                            ranking(night);
                            small(night);
                            first(List.of(new double[] {night}));
                            report(night);
                            cached(night == 0 ? 0.25 : 1);
                            for (int i = 0; i < 4; i++) loss("Rates", day.plusDays(i));
                            for (double shock : new double[] {0.005, 0.01, 0.0125}) shocked(shock);
                        }
                    }
                }
            }
            """;

    private static TestCluster cluster;
    private static UserProgram model;
    private static String monday;
    private static String tuesday;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
        model = UserProgram.ofSource("Nights", MODEL);
        monday = night(model, "all", 0, 0);
        tuesday = night(model, "all", 1, 0);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    private static String night(UserProgram program, String calls, int night, int planted) throws Exception {
        return PastRunsTest.idOf(cluster.knotwork("run", program.jar(), calls, night, planted));
    }

    private static String knotwork(Object... words) throws Exception {
        return cluster.knotwork(words).await().output();
    }

    @Test
    void resultsAreTheSameOnlyIfTheirBytesAre() throws Exception {
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--child", 0))
                .contains("the order of result: [A, B] -> [B, A]");
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--child", 1)).contains("has other bytes");
        // Both outcomes only name a part of the arguments.
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--child", 2)).contains("result[0]: 0.0 -> 1.0");
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--child", 3, "--part", "fixed"))
                .contains("The result is the same");
    }

    @Test
    void eachRunIsReadInItsOwnCopyOfItsProgram() throws Exception {
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--child", 4))
                .contains("result: 0.8 -> 0.5", "(guessed to be the earlier 4)")
                .doesNotContain("Only run", "ends otherwise");
    }

    @Test
    void aCallIsPairedByItsArgumentsWhenAWindowRolls() throws Exception {
        assertThat(knotwork("diff", "--runs", monday, tuesday, "--value", 17.25 * 6))
                .contains("The result is the same: 103.5", "It is the same call.")
                .doesNotContain("guess");
    }

    @Test
    void aSearchTakesAnArgumentExactlyAndOpensAReturnedRef() throws Exception {
        assertThat(knotwork("inspect", "--run", monday, "--with", "0.01"))
                .contains("with 0.01 =")
                .doesNotContain("0.005", "0.0125");
        assertThat(knotwork("inspect", "--run", monday, "--value", "12.625")).contains("with 0.0125 =");
    }

    @Test
    void theLargestMoveIsFollowedAndAnEditAboveItIsNamed() throws Exception {
        UserProgram edited = UserProgram.ofSource("Nights", MODEL.replace("total * 1.0", "total * 0.5"));

        assertThat(knotwork(
                        "diff", "--runs", night(model, "book", 0, LARGE_TRADE), night(edited, "book", 1, LARGE_TRADE)))
                .containsSubsequence(
                        "and these most:\n      0," + LARGE_TRADE + "  ",
                        "result.amount: 2.0E9 -> 3.0E9",
                        "The cause is in Nights.pv(Trade, Market), at 0," + LARGE_TRADE,
                        "The code of Nights.book(List, Market) changed");
    }

    @Test
    void aResourceThatNoCallReadsIsNotSaidToCauseReruns() throws Exception {
        String source = """
                public class Haircuts {
                    @dev.knotwork.Knot static int haircut(int trade) throws Exception {
                        try (var table = Haircuts.class.getResourceAsStream("/haircuts.txt")) { return table.read() + trade; }
                    }
                    public static void main(String[] args) throws Exception { haircut(1); haircut(2); }
                }
                """;
        List<String> runs = new ArrayList<>();
        for (String version : List.of("1.0", "1.1")) {
            UserProgram program = UserProgram.ofSource("Haircuts", source)
                    .withResource("haircuts.txt", "5")
                    .withResource("META-INF/maven/risk/model/pom.properties", "version=" + version);
            runs.add(night(program, "", 0, 0));
        }

        assertThat(knotwork("diff", "--runs", runs.getFirst(), runs.getLast()))
                .contains("0 of 2 calls differ")
                .doesNotContain("could not take");
    }

    @Test
    void aMapsFirstAnswersAreListedOnce() throws Exception {
        JsonNode calls = cluster.knotwork("inspect", "--run", night(model, "fixings", 0, 0), "--json")
                .await()
                .json()
                .get("calls");

        assertThat(calls)
                .extracting(call -> call.at("/arguments/0").asInt())
                .isEqualTo(IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void lambdasThatRunAgainLeaveNoRepeatsWhenTheirCallsAreTooLargeToWait() throws Exception {
        Map<String, String> small = new HashMap<>(cluster.environment());
        small.put("KNOTWORK_JAVA_OPTS", "-Xmx128m");
        String run = PastRunsTest.idOf(Command.knotwork(small, "run", model.jar(), "paths", 0, 0));

        assertThat(knotwork("inspect", "--run", run, "--limit", 1)).contains("has 600 top-level calls");
    }

    @Test
    void manyCallsInAnotherOrderDifferOnlyByTheNewOne() throws Exception {
        assertThat(knotwork("diff", "--runs", night(model, "many", 0, NEW_ITEM), night(model, "many", 1, NEW_ITEM)))
                .containsSubsequence(
                        "\n1 of 1,200 calls differ", "which is a guess", "result: " + 3 * NEW_ITEM + " -> 15000");
    }
}
