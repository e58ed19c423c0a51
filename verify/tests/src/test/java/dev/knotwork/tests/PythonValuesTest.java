package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.python;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A value crosses the stream between Python and Java exactly, or its call gets an error. */
class PythonValuesTest extends OnSharedCluster {
    @Test
    void keysFloatsAndDeepCopiesStayWhatTheyAre() throws Exception {
        UserProgram program = program("""
                static class Account { int balance; }
                @Knot static int unassigned(Map<String, Integer> byDesk) { return byDesk.getOrDefault(null, 0); }
                @Knot static String text(Object value) { return "" + value; }
                @Knot static float tenth() { return 0.1f; }
                @Knot static boolean isTenth(double wide, float narrow) { return wide == 0.1f && narrow == 0.1f; }
                @Knot static List<Account> twice() { return Collections.nCopies(2, new Account()).stream().toList(); }
                @Knot static boolean same(Account one, Account other) { return one == other; }
                """);
        assertThat(python(cluster, program, """
                import copy
                print(model.call("Main.unassigned", {None: 5, "rates": 2}))
                try:
                    print(model.call("Main.unassigned", {float("nan"): 5}))
                except knotwork.KnotworkError as error:
                    print("Use None" in str(error))
                print(model.call("Main.text", {"@elements": [1]}))
                tenth = model.call("Main.tenth")
                print(model.call("Main.isTenth", tenth, tenth))
                pair = model.call("Main.twice")
                copies = copy.deepcopy(pair)
                print(*(model.call("Main.same", *two) for two in (pair, copies, (pair[0], copies[0]))))
                """).lines())
                .containsExactly("5", "True", "{@elements=[1]}", "True", "True True False");
    }

    @Test
    void aTimeArrivesWithItsOwnClockAndZoneOrIsRefused() throws Exception {
        UserProgram program = program("""
                @Knot static String zoned(java.time.ZonedDateTime time) { return "" + time.plusMonths(6); }
                @Knot static String offset(java.time.OffsetDateTime time, java.time.Instant same) { return time + " " + same; }
                """);
        assertThat(python(cluster, program, """
                from datetime import datetime, timedelta, timezone, tzinfo
                class Pytz(tzinfo):
                    zone = "Australia/Sydney"
                    def utcoffset(self, time): return timedelta(hours=11)
                class Nameless(tzinfo):
                    def utcoffset(self, time): return timedelta(hours=1 if time and 3 < time.month < 11 else 0)
                class Fixed(tzinfo):
                    def utcoffset(self, time): return timedelta(hours=2)
                for zone in Pytz(), Nameless(), Fixed(), timezone.utc:
                    time = datetime(2050, 7, 1, tzinfo=zone)
                    print(model.call("Main.offset", time, time))
                    try:
                        print(model.call("Main.zoned", time))
                    except knotwork.KnotworkError as error:
                        print("zoneinfo" in str(error))
                """).lines())
                .containsExactly(
                        "2050-07-01T00:00+11:00 2050-06-30T13:00:00Z",
                        "True",
                        "2050-07-01T00:00+01:00 2050-06-30T23:00:00Z",
                        "True",
                        "2050-07-01T00:00+02:00 2050-06-30T22:00:00Z",
                        "2051-01-01T00:00+02:00",
                        "2050-07-01T00:00Z 2050-07-01T00:00:00Z",
                        "2051-01-01T00:00Z");
    }

    @Test
    void datesAreKeysAndDurationsAndSetsAreArguments() throws Exception {
        UserProgram program = program("""
                @Knot static String fixings(Map<java.time.LocalDate, Double> fixings) { return "" + fixings; }
                @Knot static String lags(List<java.time.Duration> lags) { return "" + lags; }
                @Knot static String ids(Map<Long, Set<Integer>> ids) { return "" + ids; }
                """);
        assertThat(python(cluster, program, """
                from datetime import date, timedelta
                class NumpyInteger:
                    def tolist(self): return 7
                print(model.call("Main.fixings", {date(2027, 1, 5): 2.5}))
                print(model.call("Main.lags", [timedelta(days=2), timedelta(microseconds=-1), timedelta()]))
                print(model.call("Main.ids", {NumpyInteger(): {1}, 8: frozenset()}))
                for fixings in {date(2027, 1, 5): 1, "2027-01-05": 2}, {(1, 2): 3}:
                    try:
                        print(model.call("Main.fixings", fixings))
                    except (TypeError, ValueError) as error:
                        print(error)
                """).lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("{2027-01-05=2.5}"),
                        line -> assertThat(line).isEqualTo("[PT48H, PT-0.000001S, PT0S]"),
                        line -> assertThat(line).isEqualTo("{7=[1], 8=[]}"),
                        line -> assertThat(line).contains("would be equal"),
                        line -> assertThat(line).contains("A tuple cannot be a key"));
    }

    @Test
    void aResultWhoseTextFillsTheHeapIsStillAnswered() throws Exception {
        String out = streamOf("controls", 20_000_000);

        assertThat(out.lines().map(line -> line.substring(0, 8))).containsExactly("{\"ready\"", "{\"id\":7,");
        assertThat(out).contains("java.lang.OutOfMemoryError");
    }

    @Test
    void aResultThatFitsTheHeapIsPrinted() throws Exception {
        String answer = streamOf("paths", 1_500_000).lines().toList().getLast();

        assertThat(answer.substring(0, 100)).startsWith("{\"id\":7,\"result\":[");
        assertThat(Command.JSON.readerFor(double[].class).at("/result").<double[]>readValue(answer))
                .isEqualTo(new Random(1).doubles(1_500_000).toArray());
    }

    private String streamOf(String function, int count) throws Exception {
        UserProgram program = program("""
                @Knot static double[] paths(int count) { return new Random(1).doubles(count).toArray(); }
                @Knot static String controls(int count) { return Character.toString(1).repeat(count); }
                """);
        List<String> command = Jvm.command();
        command.add(command.indexOf("-cp"), "-Xmx160m");
        Command stream = Command.start(cluster.environment(), command, "call", "--stream", program.jar());
        try (OutputStream in = stream.process().getOutputStream()) {
            in.write("{\"id\":7,\"function\":\"Main.%s\",\"arguments\":[%s]}\n"
                    .formatted(function, count)
                    .getBytes(UTF_8));
        }
        return stream.await().out();
    }
}
