package sample.values;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.knotwork.KnotworkException;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class SubstituteTest {
    private static final class Weighted extends DoubleSummaryStatistics {}

    static Stream<Arguments> refused() {
        return Stream.of(
                arguments(SubstituteTest.class, "Pass an enum"),
                arguments(new Random(1), "Pass a seed"),
                arguments(Stream.of(1), "Collect it"),
                arguments(new Weighted(), "Use a record"),
                arguments(Locale.of("en", "Great Britain"), "Locale.forLanguageTag"),
                arguments(
                        new WeakHashMap<>(Map.of("a", 2)).entrySet().iterator().next(), "Copy it with Map.entry"),
                arguments(new TreeSet<>(Comparator.comparing(String::length)), "Sort by natural"),
                arguments(
                        DoubleUnaryOperator.identity(),
                        "a lambda for java.util.function.DoubleUnaryOperator is not a supported type. Use an enum"));
    }

    @ParameterizedTest
    @MethodSource("refused")
    void aRefusalSaysWhatToWrite(Object value, String advice) {
        assertThatThrownBy(() -> new Trip().encode(value))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining(advice);
    }
}
