package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedWriter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stream runs the program's own code as a loop would, although its calls are parallel. */
class StreamTurnsTest extends OnSharedCluster {
    private static final int REQUESTS = 200;

    @Test
    void constructorsAndHashCodesDoNotRunSideBySide() throws Exception {
        UserProgram program = program("""
                static final java.text.SimpleDateFormat YEAR = new java.text.SimpleDateFormat("yyyy");

                static String tidy(String year) {
                    try {
                        for (int i = 0; i < 50; i++) year = YEAR.format(YEAR.parse(year));
                        return year;
                    } catch (java.text.ParseException e) { throw new IllegalArgumentException(e); }
                }

                record Trade(String year) {
                    Trade { year = tidy(year); }
                    @Override public int hashCode() {
                        if (!tidy(year).equals(year)) throw new IllegalStateException("raced");
                        return year.hashCode();
                    }
                }

                @Knot static Set<Trade> alone(Trade trade) { return new HashSet<>(List.of(trade)); }
                """);

        assertThat(stream(program, "alone", i -> "{\"year\":\"" + (2000 + i) + "\"}")
                        .output()
                        .lines()
                        .skip(1))
                .containsExactlyInAnyOrderElementsOf(results(i -> "[{\"year\":\"" + (2000 + i) + "\"}]"));
    }

    @Test
    void argumentsAreMadeInTheOrderOfTheRequests() throws Exception {
        UserProgram program = program("""
                record Ticket(int number) { Ticket { System.err.println("ticket " + number); } }

                @Knot static int number(Ticket ticket) { return ticket.number(); }
                """);

        Command.Result result = stream(program, "number", i -> "{\"number\":" + i + "}");

        assertThat(result.err()
                        .lines()
                        .filter(line -> line.startsWith("ticket "))
                        .distinct())
                .containsExactlyElementsOf(IntStream.range(0, REQUESTS)
                        .mapToObj(i -> "ticket " + i)
                        .toList());
    }

    private static List<String> results(IntFunction<String> result) {
        return IntStream.range(0, REQUESTS)
                .mapToObj(i -> "{\"id\":" + i + ",\"result\":" + result.apply(i) + "}")
                .toList();
    }

    private static Command.Result stream(UserProgram program, String function, IntFunction<String> argument)
            throws Exception {
        Command stream = cluster.knotwork("call", "--stream", program.jar());
        try (BufferedWriter requests = stream.process().outputWriter(UTF_8)) {
            for (int i = 0; i < REQUESTS; i++) {
                requests.write("{\"id\":%d,\"function\":\"Main.%s\",\"arguments\":[%s]}\n"
                        .formatted(i, function, argument.apply(i)));
            }
        }
        return stream.await();
    }
}
