package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Callers that only read a large result share one copy of it, and all others still get their own. */
class HotResultsTest extends OnSharedCluster {
    @Test
    void readersAndWritersOfOneResultSeeWhatPlainJavaGives() throws Exception {
        String printed = cluster.run(program("""
                record Table(long[][] rows, Map<Integer, long[]> byDay) {}

                @Knot static Table table(boolean byAccess) {
                    Map<Integer, long[]> byDay = new LinkedHashMap<>(16, 0.75f, byAccess);
                    for (int day = 0; day < 3; day++) byDay.put(day, new long[] {day});
                    return new Table(new long[100][100], byDay);
                }

                @Knot static int reads(int i) {
                    long sum = 0;
                    for (int again = 0; again < 3; again++) sum += table(false).rows()[i][0] + table(false).byDay().get(1)[0];
                    return (int) sum;
                }

                @Knot static int writes(int i) { return (int) (++table(false).rows()[i][0] + table(false).rows()[i][0]); }

                @Knot static int compares(int i) { return table(false).rows()[i] == table(false).rows()[i] ? 1 : 0; }

                @Knot static int reorders(int i) {
                    int first = table(true).byDay().keySet().iterator().next();
                    return first + (int) table(true).byDay().get(0)[0];
                }

                public static void main(String[] args) {
                    System.out.print(Knotwork.map(upTo(100), i -> List.of(reads(i), writes(i), compares(i), reorders(i))).stream().distinct().toList());
                }
                """));

        assertThat(printed).isEqualTo("[[3, 1, 0, 0]]");
    }
}
