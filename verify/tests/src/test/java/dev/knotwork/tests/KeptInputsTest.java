package dev.knotwork.tests;

import static dev.knotwork.tests.SharedCachesTest.withCache;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a first answer has read does not stay in static state, where a later call would take it for the file. */
class KeptInputsTest extends OnSharedCluster {
    private UserProgram fixing(String expression) throws IOException {
        return withCache("""
                static final String FILE = "%s";

                static int read(Object file) {
                    try {
                        return Integer.parseInt(Files.readString(Path.of((String) file)));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                static final class Market {
                    private Integer rate;
                    private String name;

                    Integer rate() {
                        if (rate == null) rate = read(FILE);
                        return rate;
                    }

                    String name() {
                        if (name == null) name = "US".concat("D");
                        return name;
                    }
                }

                static final Market MARKET = new Market();

                @Knot(acceptFirstAnswer = true) static int fixing(String file) { return %s; }

                public static void main(String[] args) { System.out.print(fixing(FILE)); }
                """.formatted(Files.writeString(dir.resolve("rates"), "4"), expression));
    }

    @ParameterizedTest
    @ValueSource(strings = {"RATES.get(file, Main::read)", "MARKET.rate()"})
    void keepingItIsRefused(String expression) throws Exception {
        Command.Result result =
                cluster.knotwork("run", fixing(expression).jar()).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err())
                .contains("has read an input from the machine", expression.split("\\.", -1)[0]);
    }

    @Test
    void otherCachesMayBeFilledAfterTheRead() throws Exception {
        UserProgram program = fixing("read(file) + RATES.get(1, key -> 10) + MARKET.name().length()");

        assertThat(cluster.run(program)).isEqualTo("17");
    }

    private static UserProgram parsing(String expression) throws IOException {
        String jackson = ClassLocation.of(ObjectMapper.class).toUri() + " "
                + ClassLocation.of(JsonParser.class).toUri() + " "
                + ClassLocation.of(JsonProperty.class).toUri();
        return UserProgram.ofClient("Main", """
                import com.fasterxml.jackson.core.JsonParser;
                import com.fasterxml.jackson.databind.*;
                import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
                import dev.knotwork.Knot;
                import java.io.*;

                public class Main {
                    public record Trade(String id, int n) {}

                    public record Dated(@JsonDeserialize(using = Dating.class) String id, int n) {}

                    public static class Dating extends JsonDeserializer<String> {
                        private final String today = java.time.LocalDate.now().toString();

                        @Override public String deserialize(JsonParser in, DeserializationContext context) { return today; }
                    }

                    static final ObjectMapper MAPPER = new ObjectMapper();

                    @Knot(acceptFirstAnswer = true) static String load(String name, String edition) throws IOException {
                        File file = new File(name);
                        return "" + %s;
                    }

                    public static void main(String[] args) throws IOException { System.out.print(load(args[0], args[1])); }
                }
                """.formatted(expression)).withClassPath(jackson);
    }

    private Path trade(int n) throws IOException {
        return Files.writeString(
                dir.resolve("trade.json"), "{\"id\":\"%s\",\"n\":%d}".formatted("a".repeat(20_000), n));
    }

    @Test
    void jacksonMayOpenTheFileItself() throws Exception {
        UserProgram program = parsing("""
                new ObjectMapper().readValue(file, Trade.class).n()
                        + MAPPER.readValue(file, Trade.class).n()
                        + MAPPER.readTree(file).get("n")
                        + MAPPER.readerFor(java.util.Map.class).<java.util.Map<?, ?>>readValue(file).get("n")
                        + MAPPER.readerFor(Trade.class).<Trade>readValues(file).readAll().getFirst().n()""");

        assertThat(cluster.run(program, trade(1), "first")).isEqualTo("11111");
        assertThat(cluster.run(program, trade(2), "second")).isEqualTo("22222");
    }

    @Test
    void aStaticMapperMayNotKeepADeserializerThatHasReadAnInput() throws Exception {
        UserProgram program = parsing("MAPPER.readValue(file, Dated.class)");

        Command.Result result =
                cluster.knotwork("run", program.jar(), trade(1), "first").await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("has read an input from the machine");
    }
}
