package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@code Cluster} client is refused, or learns when it leaves, if it works out a static value which a call would have fixed. */
class LateValuesTest extends OnSharedCluster {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OPENING.get() | spread = 75; | may be the first to work out Main.OPENING
            Fixed.OPENING | spread = 75; | may be the first to work out
            TABLED.get()  | TABLE[0] = 75; | may be the first to work out Main.TABLED
            TABLED.get()  | set(TABLE);  | worked out Main.TABLED after a call
            OPENING.get() | REPORT.add(1); | 20 closed
            Apart.OPENING | spread = 75; | 20 closed
            """)
    void onlyIfItHasChangedWhatThatComesOf(String value, String change, String expected) throws Exception {
        UserProgram program = Snippets.program(UserProgram.library("guava"), """
                static int spread = 20;
                static final Supplier<Integer> OPENING = com.google.common.base.Suppliers.memoize(() -> spread);
                static final int[] TABLE = {20};
                static final Supplier<Integer> TABLED = com.google.common.base.Suppliers.memoize(() -> TABLE[0]);
                static final List<Integer> REPORT = new ArrayList<>();
                static void set(int[] table) { table[0] = 75; }
                static class Fixed { static final int OPENING = spread; }
                static class Apart { static final int OPENING = Integer.parseInt("20"); }

                @Knot static int offer() { return %1$s + spread; }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.call(() -> offer());
                        %2$s
                        System.out.print(%1$s);
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage());
                        return;
                    }
                    System.out.print(" closed");
                }
                """.formatted(value, change));

        assertThat(Snippets.clientAlone(cluster, program).await().output()).contains(expected);
    }
}
