package dev.knotwork.code.load;

import static dev.knotwork.code.load.Sample.encoded;
import static dev.knotwork.code.load.Sample.f;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Received;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A library's objects pass between two loads of a program although they hold lambdas, views or working fields. */
class LibraryObjectsTest {
    private static final Sample LIBRARY = Sample.compile("""
            package org.other;
            public class Model {
                public static final DoubleUnaryOperator TWICE = x -> 2 * x;
                public static final class Scale {
                    public final DoubleUnaryOperator step;
                    private Scale(DoubleUnaryOperator step) { this.step = step; }
                    public static Scale up(double by) { return new Scale(x -> x + by); }
                    public static Scale down(double by) { return new Scale(x -> x - by); }
                    public static Scale root() { return new Scale(Math::sqrt); }
                    public static Scale of(DoubleUnaryOperator step) { return new Scale(step); }
                }
                public static final class Row extends ArrayList<String> {
                    public int added;
                    final ThreadLocal<StringBuilder> scratch = new ThreadLocal<>();
                    public final java.nio.charset.Charset charset = java.nio.charset.StandardCharsets.UTF_8;
                    @Override public boolean add(String cell) { added++; return super.add(cell); }
                    public Row and(String cell) { add(cell); return this; }
                }
                public static final class Json extends HashMap<String, Object> {
                    public Json with(String key) { put(key, 1); keySet(); return this; }
                }
                public static final class Bag implements java.io.Serializable, Cloneable {
                    protected transient Keys keys;
                    public final class Keys {}
                    public Keys keys() { if (keys == null) { keys = new Keys(); } return keys; }
                    private void writeObject(java.io.ObjectOutputStream out) {}
                }
                public static final class Node {}
                public static final class Kind {
                    private static Kind only;
                    private Kind() {}
                    public static Kind instance() { if (only == null) { only = new Kind(); } return only; }
                }
                public static final class Tree {
                    private final List<Node> nodes = List.of(new Node(), new Node());
                    public Node node(int i) { return nodes.get(i); }
                }
                public static final class Option {
                    private double[] lastSteps;
                    private int lastCount;
                    private double guess;
                    private int calls;
                    public double value(int n) { lastSteps = new double[n]; lastSteps[0] = 2; lastCount = n; return lastSteps[0]; }
                    public double solve(boolean fresh) { if (fresh) { guess = 0; } guess++; calls++; return guess; }
                    public int getLastCount() { return lastCount; }
                    public double[] getLastSteps() { return lastSteps; }
                }
            }""");

    private static Sample sample(String made, String type, String body, String more) throws IOException {
        return LIBRARY.linkedTo(("static final Lib.Tree TREE = new Lib.Tree(); static Object test() { return " + made
                        + "; } @Knot static Object f(Object o) { var x = (" + type + ") o; return " + body + "; }"
                        + more)
                .replace("Lib.", "org.other.Model."));
    }

    private static Object call(Sample sample) throws Throwable {
        Routine function = f(sample.load(new Recorder()));
        Received received = function.signature().receive(encoded(sample));
        Object result = function.runBody(received.values());
        received.checkUnchanged();
        return result;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Lib.Scale.up(1)                    | Lib.Scale  | x.step.applyAsDouble(4) == 5
            Lib.Scale.down(1)                  | Lib.Scale  | x.step.applyAsDouble(4) == 3
            Lib.Scale.root()                   | Lib.Scale  | x.step.applyAsDouble(4) == 2
            Lib.Scale.of(Lib.TWICE)            | Lib.Scale  | x.step == Lib.TWICE
            new Lib.Row().and("a").and("b")    | Lib.Row    | x.added == 2 && x.equals(List.of("a", "b"))
            new Lib.Json().with("b").with("a") | Lib.Json   | x.keySet().toString().equals("[a, b]")
            Lib.Kind.instance()                | Lib.Kind   | x == Lib.Kind.instance()
            new Lib.Bag()                      | Lib.Bag    | x.keys() == x.keys()
            TREE.node(1)                       | Lib.Node   | x == TREE.node(1) && x != TREE.node(0)
            """)
    void aCopyBehavesAsItsOriginal(String made, String type, String check) throws Throwable {
        assertThat(call(sample(made, type, check, ""))).isEqualTo(true);
    }

    @Test
    void theAuthorsOwnLambdaIsStillRefused() {
        assertThatThrownBy(() -> encoded(sample("Lib.Scale.of(y -> y)", "Lib.Scale", "x", "")))
                .hasMessageContaining("a lambda for");
    }

    @Test
    void aWorkingFieldMayNotChangeWhetherOrNotTheProgramAsksForIt() throws Throwable {
        Sample silent = sample("new Lib.Option()", "Lib.Option", "x.value(3)", "");
        Sample asking = sample(
                "new Lib.Option()",
                "Lib.Option",
                "x.value(3)",
                "static int count(Lib.Option o) { return o.getLastCount(); }");

        assertThat(encoded(asking)).isNotEqualTo(encoded(silent));
        assertThatThrownBy(() -> call(asking)).hasMessageContainingAll("Option.lastCount", "Option.lastSteps");
        assertThatThrownBy(() -> call(silent)).hasMessageContainingAll("Option.lastCount", "Option.lastSteps");
    }

    @Test
    void oneErrorNamesEveryFieldThatChanged() {
        assertThatThrownBy(() -> call(sample("new Lib.Option()", "Lib.Option", "x.solve(true)", "")))
                .hasMessageContainingAll("Option.guess", "Option.calls");
    }
}
