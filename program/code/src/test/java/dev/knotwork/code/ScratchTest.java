package dev.knotwork.code;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.hooks.Scratch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever path leads from a static field to an object, a body that changes it runs alone, and no other body does. */
class ScratchTest {
    private static final String PRICERS = """
            interface Pricer { int price(int n); }
            static class Quick implements Pricer { int n; public int price(int m) { n = m; return 2 * n; } }
            static class Waiting implements Pricer { int n; public int price(int m) { n = m; return g(m) + n; } }
            @Knot static int g(int n) { return n; }
            """;

    private static final Sample LIBRARY = Sample.compile("""
            package org.other; public class Model {
                public static <T> Supplier<T> once(Supplier<T> make) {
                    return new Supplier<>() { T made; public synchronized T get() { return made == null ? made = make.get() : made; } };
                }
                public static class Table<V> {
                    private final Map<String, V> all;
                    public Table(V only) { all = Map.of("", only); }
                    public Set<Map.Entry<String, V>> entries() { return all.entrySet(); }
                }
                public static class Grid {
                    private final int[][] cells = {{0}};
                    public int[][] cells() { return cells; }
                    public int[] copy() { return cells[0].clone(); }
                }
                public static int twice(IntUnaryOperator f, int n) { return f.applyAsInt(f.applyAsInt(n)); }
            }""");

    private static String function(String members, String body) {
        return PRICERS + members + " @Knot static int f(int i) { " + body + " }";
    }

    @ParameterizedTest
    @CsvFileSource(resources = "scratch.txt", delimiterString = " | ")
    void everyPathIsFollowed(Scratch scratch, String members, String body) throws Exception {
        assertThat(Sample.of(function(members, body)).routine("f").scratch()).isEqualTo(scratch);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BRIEF | Supplier<Quick> X = org.other.Model.once(Quick::new) | X.get().price(i)
            NONE  | Supplier<Quick> X = org.other.Model.once(Quick::new) | X.get().n
            BRIEF | org.other.Model.Table<Quick> X = new org.other.Model.Table<>(new Quick()) | X.entries().iterator().next().getValue().price(i)
            BRIEF | org.other.Model.Grid X = new org.other.Model.Grid()  | X.cells()[0][0] += i
            NONE  | org.other.Model.Grid X = new org.other.Model.Grid()  | X.copy()[0] += i
            BRIEF | IntUnaryOperator X = new Quick()::price              | org.other.Model.twice(X, i)
            """)
    void soAreThoseThroughALibrary(Scratch scratch, String field, String result) throws Exception {
        Sample sample = LIBRARY.linkedTo(function("static final " + field + ";", "return " + result + ";"));
        assertThat(sample.routine("f").scratch()).isEqualTo(scratch);
    }

    @Test
    void aLockHolderTakesItsTurnFirstIfARacyBodyMayWantItsLock() throws Exception {
        String holder = "@Knot static synchronized int holder() { return f(1); } static final Quick X = new Quick();";
        Sample wanted =
                Sample.of(function(holder + "static synchronized Quick get() { return X; }", "return get().price(i);"));
        Sample unwanted = Sample.of(function(holder, "return X.price(i);"));
        assertThat(wanted.routine("holder").scratch()).isEqualTo(Scratch.BRIEF);
        assertThat(unwanted.routine("holder").scratch()).isEqualTo(Scratch.NONE);
    }

    @Test
    void codeThatIsTooMuchToFollowRunsAlone() {
        String kinds = IntStream.range(0, 250)
                .mapToObj(
                        "static class N%d implements Node { Node to; public Node with(Node n) { to = n.with(this); return to.with(to); } }"
                                ::formatted)
                .collect(joining());
        Sample sample = Sample.of("interface Node { Node with(Node n); }" + kinds
                + " static final int[] X = {1}; @Knot static int f(Node n) { n.with(n); return X[0]; }");
        assertThat(Explanation.hints(sample.bundle()))
                .singleElement()
                .asString()
                .startsWith("Model.f(Node) runs one at a time")
                .contains("too much of your own code");
    }
}
