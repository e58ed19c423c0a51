package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that only read a large result or argument share one copy of it, and all others still get their own. */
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

    @ParameterizedTest
    @ValueSource(ints = {20, 2000})
    void soDoBodiesThatAreGivenOneArgument(int rows) throws Exception {
        String printed = cluster.run(program("""
                record Market(long[][] rows, List<String> names) {}
                record Request(int id, Market market) {}

                @Knot static int reads(Request request) { return (int) request.market().rows()[1][0]; }

                @Knot static int passes(int id, Market market) { return second(id, market.rows()) + second(-id, market.rows()); }

                @Knot static int second(int id, long[][] rows) { return (int) rows[1][0]; }

                @Knot static long[] row(int id, Market market) { return market.rows()[1]; }

                @Knot static int bumps(int id, Market other, Market market) {
                    long[] row = row(id, market);
                    row[0]++;
                    int bumped = second(id, market.rows()) + 10 * second(id, other.rows());
                    row[0]--;
                    return bumped;
                }

                @Knot static int alike(int id, long[][][] both) { return count(id, both[0], both[1]); }

                @Knot static int count(int id, long[][] one, long[][] other) { return one == other ? 1 : 2; }

                static Market market(int rows) {
                    long[][] all = new long[rows][20];
                    all[1][0] = 3;
                    return new Market(all, new ArrayList<>(List.of("EUR")));
                }

                public static void main(String[] args) {
                    Market market = market(%d), like = market(market.rows().length);
                    for (int round = 0; round < 2; round++) {
                        System.out.print(Knotwork.map(upTo(60), i -> List.of(
                                reads(new Request(i, market)), passes(i, market), bumps(i, like, market), bumps(i, market, market),
                                alike(i, new long[][][] {market.rows(), like.rows()}))).stream().distinct().toList());
                        market.rows()[1][0]++;
                    }
                }
                """.formatted(rows)));

        assertThat(printed).isEqualTo("[[3, 6, 34, 44, 2]][[4, 8, 35, 55, 2]]");
    }
}
