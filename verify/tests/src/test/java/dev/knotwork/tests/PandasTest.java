package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The Python module with the system's pandas. */
class PandasTest extends OnSharedCluster {
    private static final String PYTHON = "/usr/bin/python3";

    @BeforeAll
    static void requirePandas() throws Exception {
        assumeTrue(
                Files.isExecutable(Path.of(PYTHON))
                        && Command.start(Map.of(), PYTHON, "-c", "import pandas")
                                        .await()
                                        .status()
                                == 0,
                "python3-pandas is not installed");
    }

    @Test
    void framesLoseNothing() throws Exception {
        UserProgram program = Snippets.program("""
                enum Tenors implements Comparator<String> {
                    BY_LENGTH;
                    public int compare(String a, String b) { return (a.length() + a).compareTo(b.length() + b); }
                }
                sealed interface Leg {}
                record Pay(double amount) implements Leg {}
                record Receive(double amount) implements Leg {}
                record Risk(Leg leg, Map<String, Double> delta, Object count) {}
                record Desk(String book, String currency) {}
                record Row(Long id, Double rate, String note, Boolean live, java.math.BigDecimal cash) {}
                @Knot static Risk risk(int kind) {
                    Map<String, Double> delta = kind == 0 ? new TreeMap<>(Tenors.BY_LENGTH) : new HashMap<>();
                    delta.put("1Y", Math.pow(10, kind));
                    if (kind == 2) delta.put(null, 7.0);
                    return new Risk(kind == 0 ? new Pay(1) : new Receive(1), delta, 5L);
                }
                @Knot static Row row(Row row) { return row; }
                @Knot static String show(Row row) { return "" + row; }
                @Knot static Map<String, Map<String, Long>> nested(Map<String, Map<String, Long>> map) {
                    Map<String, Map<String, Long>> copy = new LinkedHashMap<>();
                    map.forEach((key, inner) -> copy.put(key, new LinkedHashMap<>(inner)));
                    return copy;
                }
                @Knot static Map<String, String> texts(String key, String value) { return Map.of(key, value); }
                @Knot static String desks(List<Desk> desks) { return desks.stream().map(d -> d.book() + d.currency()).toList() + ""; }
                @Knot static String keys(Map<Integer, Object> map) { return "" + map.keySet(); }
                @Knot static String anything(Map<String, Object> map) { return "" + map; }
                record Result(java.math.BigDecimal cash) {}
                @Knot static java.math.BigDecimal twice(Result result) { return result.cash().add(result.cash()); }
                @Knot static double root(double variance) { return Math.sqrt(variance); }

                public static void main(String[] args) {
                    twice(new Result(new java.math.BigDecimal("123456789012345.6789")));
                    root(-4);
                }
                """);

        Command.Result result = python(program, "../../python/test_frames.py");

        assertThat(result.status()).as(result.err()).isZero();
        assertThat(result.err()).doesNotContain("Ran 0 tests");
    }

    /** Runs the program, and then Python, which gets the run, the jar, and the commands for calls and for inspect. */
    private Command.Result python(UserProgram program, String... script) throws Exception {
        String run = cluster.knotwork("run", program.jar()).await().err().replaceFirst("(?s).*?Run (\\w{16}).*", "$1");
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("PYTHONPATH", "../../python");
        return Command.start(
                        environment,
                        PYTHON,
                        "-B",
                        List.of(script),
                        run,
                        program.jar(),
                        Jvm.command().size(),
                        Jvm.command(),
                        Jvm.commandNamed("inspect"))
                .await();
    }

    @Test
    void framesGoInAndComeOutAndACellOfAJavaRunOpens() throws Exception {
        UserProgram program = Snippets.program("""
                record Trade(String id, int years, double notional, java.time.LocalDate start, String note) {}
                record Price(double pv, String id) {}
                @Knot static Price price(Trade trade) { return new Price(trade.years() * trade.notional(), trade.id()); }
                @Knot static double total(List<Trade> trades) { return trades.stream().mapToDouble(t -> price(t).pv()).sum(); }
                @Knot static String show(Trade trade) { return "" + trade; }
                @Knot static String byId(Map<String, Trade> trades) { return "" + trades.keySet(); }
                @Knot static String fixings(Map<java.time.LocalDate, Double> byDay, double[] plain, java.time.Duration lag) {
                    return byDay + " " + Arrays.toString(plain) + " " + lag;
                }
                @Knot static int count(List<Object> items) { return items.size(); }

                public static void main(String[] args) {
                    for (int years : List.of(1, 2)) {
                        total(List.of(new Trade("A" + years, years, 3, null, null), new Trade("B", years, 4, null, null)));
                    }
                }
                """);
        String script = """
                import collections, io, knotwork, pandas, sys
                run, jar, count, *words = sys.argv[1:]
                text = "id,years,notional,start,note\\nT1,2,1.5,2027-01-05,\\nT2,3,2.0,2027-02-01,late\\n"
                flat = pandas.read_csv(io.StringIO(text), parse_dates=["start"])
                trades = flat.set_index("id")
                with knotwork.Program(jar, command=words[: int(count)]) as model:
                    print(model.call("Main.total", flat), model.call("Main.total", trades), model.call("Main.byId", trades))
                    print(model.map("Main.show", trades)[0])
                    print(model.call("Main.show", flat.iloc[1]) == model.call("Main.show", list(flat.itertuples())[1]))
                    print(model.frame("Main.price", trades).to_dict())
                    rates = pandas.Series([0.1, 0.2], pandas.to_datetime(["2027-01-04", "2027-01-05"]))
                    print(model.call("Main.fixings", rates, rates, pandas.Timedelta(hours=36)))
                    print(model.call("Main.count", collections.namedtuple("Pair", "a b")(1, 2)))
                    try:
                        model.call("Main.total", flat.assign(desk="rates"))
                    except knotwork.KnotworkError as error:
                        print("desk" in str(error))
                cell = knotwork.inspect(run, having="A2", command=words[int(count) : -1])
                print(cell.path, cell.result, cell.frame()[["trade.id", "result.pv"]].values.tolist(), cell.children[0].children)
                """;

        assertThat(python(program, "-c", script).output().lines())
                .containsExactly(
                        "9.0 9.0 [T1, T2]",
                        "Trade[id=T1, years=2, notional=1.5, start=2027-01-05, note=null]",
                        "True",
                        "{'pv': {'T1': 3.0, 'T2': 6.0}, 'id': {'T1': 'T1', 'T2': 'T2'}}",
                        "{2027-01-04=0.1, 2027-01-05=0.2} [0.1, 0.2] PT36H",
                        "2",
                        "True",
                        "(1,) 14.0 [['A2', 6.0], ['B', 8.0]] []");
    }
}
