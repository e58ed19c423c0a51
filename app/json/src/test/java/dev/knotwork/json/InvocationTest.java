package dev.knotwork.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvocationTest {
    private static final ValueJson JSON = JsonRoundTripTest.JSON;

    sealed interface Asset {}

    record Cash(BigDecimal amount) implements Asset {
        public boolean isLarge() {
            return amount.intValue() > 100;
        }
    }

    record Bond(LocalDate due, Optional<ZonedDateTime> called) implements Asset {}

    record Book(List<Asset> assets, Set<String> tags, Ref<List<Asset>> history, double risk) {}

    static final class Functions {
        @Knot
        static Book same(Book book) {
            return book;
        }

        @Knot
        static int size(int number) {
            return number;
        }

        @Knot
        static int size(long number) {
            return (int) number;
        }

        @Knot
        static int size(String text) {
            return text.length();
        }

        @Knot
        static double half(double number) {
            return number / 2;
        }

        @Knot
        static String repeat(String text, int times) {
            return text.repeat(times);
        }
    }

    interface Priced<T> {
        @Knot
        default double price(T scale) {
            return 1;
        }
    }

    record Note() implements Priced<Long> {}

    record Swap() implements Priced<Long> {
        @Knot
        @Override
        public double price(Long scale) {
            return 2;
        }
    }

    record Cap() implements Priced<Long> {
        @Override
        public double price(Long scale) {
            return 3;
        }
    }

    private static Invocation price(Class<?> type) {
        String object = "{\"@type\":\"" + type.getName() + "\"}";
        return Invocation.parse(JSON, Priced.class.getName() + ".price", List.of(object, "5"));
    }

    @Test
    void theObjectOfACallChoosesItsMethod() {
        assertThat(price(Note.class).target().getDeclaringClass()).isEqualTo(Priced.class);
        assertThat(price(Swap.class).target().getDeclaringClass()).isEqualTo(Swap.class);
        assertThat(price(Swap.class).arguments()).containsExactly(new Swap(), 5L);
        assertThatThrownBy(() -> price(Cap.class)).hasMessageContaining("no @Knot function");
    }

    @Test
    void textThatTheLocaleHasSpoiledIsRefused() {
        assertThatThrownBy(() -> Invocation.withFiles(List.of("1", "\"Z\uFFFDrich\"")))
                .hasMessageContaining("Argument 2");
    }

    private static Invocation parse(String function, String... json) {
        return Invocation.parse(JSON, "dev.knotwork.json.InvocationTest.Functions." + function, List.of(json));
    }

    @Test
    void valuesComeBackAsTheyWereWritten() throws Exception {
        String json = """
                {"assets":[{"@type":"Cash","amount":1.50},\
                {"@type":"Bond","due":"2030-01-31","called":"2028-07-01T09:00:00+01:00[Europe/London]"},\
                {"@type":"Bond","due":"2031-01-31","called":null}],\
                "tags":["z","a"],"history":[{"@type":"Cash","amount":2}],"risk":"NaN"}""";
        Invocation call = parse("same", json);
        assertThat(((Book) call.arguments()[0]).history().get()).containsExactly(new Cash(BigDecimal.TWO));
        assertThat(JSON.write(call.arguments()[0], Book.class, JsonWriter.Numbers.STANDARD))
                .isEqualTo(json);
    }

    @Test
    void statisticsAreWrittenAsTheyPrint() throws Exception {
        Type type = new TypeReference<Map.Entry<String, DoubleSummaryStatistics>>() {}.getType();
        assertThat(JSON.show(Map.entry("a", DoubleStream.of(1, 2).summaryStatistics()), type))
                .isEqualTo("""
                        {"a":{"count":2,"sum":3.0,"min":1.0,"average":1.5,"max":2.0}}""");
    }

    /** Python's json module writes them so. */
    @ParameterizedTest
    @CsvSource({"NaN", "Infinity", "-Infinity"})
    void numbersThatJsonLacksNeedNoQuotes(double number) {
        assertThat(parse("half", Double.toString(number)).arguments()).containsExactly(number);
        assertThatThrownBy(() -> parse("repeat", "\"a\"", Double.toString(number)))
                .hasMessageContaining("argument 2");
    }

    @Test
    void anOverloadIsChosenByItsArgumentsOrByName() {
        assertThat(parse("size", "\"5\"").arguments()).containsExactly("5");
        assertThat(parse("size", "5000000000").arguments()).containsExactly(5_000_000_000L);
        assertThat(parse("size(int)", "5").arguments()).containsExactly(5);
        assertThatThrownBy(() -> parse("size", "5")).hasMessageContainingAll("size(int)", "size(long)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "a" | 1.5  | argument 2
            "a" | null | argument 2
            "a" | "3"  | argument 2
            "a" | 1 2  | argument 2
            7   | 1    | argument 1
            USD | 1    | both kinds of quotes
            """)
    void nothingIsGuessed(String text, String times, String complaint) {
        assertThatThrownBy(() -> parse("repeat", text, times))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining(complaint);
    }

    @Test
    void anUnknownFunctionListsThoseThatExist() {
        assertThatThrownBy(() -> parse("sise", "1")).hasMessageContaining("repeat(String,int)");
    }
}
