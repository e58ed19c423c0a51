package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept from running in parallel is named with its cause, and nothing else is. */
class HintsTest {
    private static List<String> hints(String statement) {
        return Explanation.hints(Sample.of("""
                static final ThreadLocal<int[]> LOCAL = ThreadLocal.withInitial(() -> new int[1]); static int total;
                static int add(int n) { return total += f(n); } static int last(int n) { total++; return f(n); }
                @Knot static int f(int n) { return n; }
                static void test(List<Integer> items, int[] cells, List<Integer> list, Random random) {
                """ + statement + "}").bundle());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            changes a shared int[]        | Knotwork.map(items, i -> cells[0] += f(i));
            changes a shared Random       | Knotwork.map(items, i -> list.add(f(random.nextInt())));
            changes a shared List         | Knotwork.map(items, i -> { for (int n : cells) list.add(f(n)); return i; });
            changes the field Model.total | Knotwork.map(items, i -> add(i));
            changes the field Model.total | Knotwork.map(items, Model::add);
            changes a shared HashMap      | var memo = new HashMap<Integer, Integer>(); Knotwork.map(items, i -> memo.computeIfAbsent(i, k -> f(k)));
            reads a thread-local          | LOCAL.get()[0] = 1; Knotwork.map(items, i -> f(LOCAL.get()[0]));
            it changes a shared List      | Knotwork.fork(() -> list.add(f(1))).join();
            its parent may change         | var fork = Knotwork.fork(() -> f(cells[0]) + 1); cells[0] = 1; fork.join();
            """)
    void aSerialBranchIsNamed(String cause, String statement) {
        assertThat(hints(statement))
                .singleElement()
                .asString()
                .contains(" in Model.test(List, int[], List, Random) at line 5 ", cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Knotwork.map(items, i -> f(i) + 1);",
                "Knotwork.map(items, Model::f);",
                "Knotwork.map(items, i -> list.add(f(i)));",
                "Knotwork.map(items, i -> f(random.nextInt()));",
                "Knotwork.map(items, i -> last(i));",
                "Knotwork.map(items, list::add);",
                "Knotwork.fork(() -> f(cells[0]++)).join();"
            })
    void aParallelBranchIsNot(String statement) {
        assertThat(hints(statement)).isEmpty();
    }

    @Test
    void aFunctionWithScratchStateIsNamedWithItsField() {
        Sample sample = Sample.of("""
                static final java.text.Format TEXT = new java.text.DecimalFormat(); static final int[] PAIR = new int[2];
                @Knot static int plain() { return 1; }
                @Knot static String brief() { return TEXT.format(plain()); }
                @Knot static int kept() { PAIR[0] = plain(); PAIR[1] = plain(); return PAIR[0] + PAIR[1]; }""");
        assertThat(Explanation.hints(sample.bundle()))
                .satisfiesExactly(
                        brief -> assertThat(brief)
                                .startsWith(
                                        "Model.brief() runs one at a time on each worker, because the field Model.TEXT"),
                        kept -> assertThat(kept)
                                .startsWith("Model.kept()")
                                .contains("all that it calls", "Model.PAIR"));
    }
}
