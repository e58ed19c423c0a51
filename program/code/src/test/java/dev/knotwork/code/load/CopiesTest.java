package dev.knotwork.code.load;

import static dev.knotwork.code.load.Sample.f;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.internal.InternalFutureFailureAccess;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.Range;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The values in {@code copies.txt} pass between two loads of one program, and must answer as their originals do. */
class CopiesTest {
    private record Row(int number, String expected, String made, String type, String question) {}

    private static Program sender;
    private static Program receiver;

    @BeforeAll
    static void compile(@TempDir Path folder) throws IOException {
        List<Path> libraries = new ArrayList<>(Stream.of(
                        ImmutableList.class,
                        InternalFutureFailureAccess.class,
                        JsonNode.class,
                        JsonParser.class,
                        JsonValue.class,
                        Range.class)
                .map(Sample::jarOf)
                .toList());
        libraries.add(Sample.compile(text("copies-library.txt")).writeJar(folder.resolve("library.jar"), 0));
        StringBuilder makers = new StringBuilder();
        StringBuilder questions = new StringBuilder();
        for (Row row : rows().map(Named::getPayload).toList()) {
            makers.append("case %d -> %s;\n".formatted(row.number, row.made));
            questions.append(
                    "case %d -> { var x = (%s) o; yield %s; }\n".formatted(row.number, row.type, row.question));
        }
        Sample sample = Sample.compileWith(libraries, """
                import com.google.common.cache.CacheBuilder; import com.google.common.collect.*; import com.google.common.graph.*;
                class Model {
                    %s
                    static Object make(int row) { return switch (row) { %s default -> null; }; }
                    static Object ask(int row, Object o) { return switch (row) { %s default -> null; }; }
                    @Knot static Object f(Object o) { return ask(0, o); }
                }""".formatted(text("copies-program.txt"), makers, questions)
                .replace("Lib.", "org.other.Model."));
        sender = sample.load(new Recorder());
        receiver = sample.load(new Recorder());
    }

    static Stream<Named<Row>> rows() throws IOException {
        List<String> lines = text("copies.txt").lines().toList();
        return IntStream.range(0, lines.size())
                .filter(i -> !lines.get(i).isEmpty() && !lines.get(i).startsWith("#"))
                .mapToObj(i -> {
                    String[] cells = lines.get(i).split(" \\| ", -1);
                    return Named.of(cells[1], new Row(i + 1, cells[0], cells[1], cells[2], cells[3]));
                });
    }

    private static String text(String name) throws IOException {
        try (InputStream in = CopiesTest.class.getResourceAsStream(name)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    @ParameterizedTest
    @MethodSource("rows")
    void aCopyAnswersAsItsOriginalOrIsRefused(Row row) throws Throwable {
        Object expected = ask(sender, row, make(row));
        if (row.expected.equals("kept")) {
            assertThat(askOfArgument(row)).as("%s", row).isEqualTo(expected);
            Object result =
                    f(receiver).signature().decodeOutcome(f(sender).signature().encodeResult(make(row)));
            assertThat(ask(receiver, row, result)).as("%s", row).isEqualTo(expected);
        } else {
            assertThatThrownBy(() -> askOfArgument(row), "%s", row)
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContaining(row.expected);
        }
    }

    @Test
    void aSavedConstantIsFoundAfterAnEditGivesItAnotherName() throws Throwable {
        String model =
                "static final class Desk { static final Desk RATES = new Desk(); } static Object test() { return Desk.RATES; }"
                        + " @Knot static Object f(Object o) { return Desk.RATES; }";
        Program before = Sample.of(model).load(new Recorder());
        Program after = Sample.of(model + " static final class A { static final Desk USUAL = Desk.RATES; }"
                        + " @Knot static Object g() { return A.USUAL; }")
                .load(new Recorder());
        for (List<Program> way : List.of(List.of(before, after), List.of(after, before))) {
            byte[] saved = f(way.get(0))
                    .signature()
                    .encodeResult(Sample.test(way.get(0).loader()));
            assertThat(f(way.get(1)).signature().decodeOutcome(saved))
                    .isSameAs(Sample.test(way.get(1).loader()));
        }
    }

    @Test
    void aNodeThatItsJvmNumbersIsRefused() throws IOException {
        Sample sample = Sample.compile("""
                package net.finmath.montecarlo.automaticdifferentiation.backward;
                public class RandomVariableDifferentiableAAD {
                    static class OperatorTreeNode { long id; }
                    final OperatorTreeNode node = new OperatorTreeNode();
                }""").linkedTo("""
                static Object test() { return new net.finmath.montecarlo.automaticdifferentiation.backward.RandomVariableDifferentiableAAD(); }
                @Knot static Object f(Object o) { return o; }""");
        assertThatThrownBy(() -> Sample.encoded(sample)).hasMessageContaining("is numbered by a counter of its JVM");
    }

    private static Object askOfArgument(Row row) throws Throwable {
        Signature here = f(sender).signature();
        Received received = f(receiver)
                .signature()
                .receive(here.pass(new Object[] {make(row)}).bytes());
        Object answer = ask(receiver, row, received.values()[0]);
        received.checkUnchanged();
        return answer;
    }

    private static Object make(Row row) throws ReflectiveOperationException {
        return Sample.method(sender.loader(), "make").invoke(null, row.number);
    }

    private static Object ask(Program program, Row row, Object value) throws ReflectiveOperationException {
        return Sample.method(program.loader(), "ask").invoke(null, row.number, value);
    }
}
