package dev.knotwork.tests;

import static java.lang.Integer.MAX_VALUE;
import static java.lang.Integer.MIN_VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code Cluster.mapRange} gives what a loop over its indexes would. */
class MapRangeTest extends OnSharedCluster {
    private static long twice(long number) {
        return 2 * number;
    }

    private static double half(double number) {
        return number / 2;
    }

    private static <T> List<T> loop(int from, int to, IntFunction<T> function) {
        return IntStream.range(from, to).mapToObj(function).toList();
    }

    @Test
    void everyIndexHasItsResultInOrder() {
        String tag = "n";
        try (Cluster client = cluster.connect()) {
            assertThat(client.mapRange(-9000, 20_000, i -> tag.repeat(i & 15) + i))
                    .isEqualTo(loop(-9000, 20_000, i -> tag.repeat(i & 15) + i));
            assertThat(client.mapRange(MAX_VALUE - 3, MAX_VALUE, MapRangeTest::twice))
                    .isEqualTo(loop(MAX_VALUE - 3, MAX_VALUE, i -> 2L * i));
            assertThat(client.mapRange(MIN_VALUE, MIN_VALUE + 1, i -> i)).containsExactly(MIN_VALUE);
            assertThat(client.mapRange(0, 5000, MapRangeTest::half)).isEqualTo(loop(0, 5000, i -> i / 2.0));
            assertThat(client.mapRange(MAX_VALUE, MIN_VALUE, i -> i)).isEmpty();
        }
    }

    @Test
    void aLongListGoesInSpansAroundTheItemsThatMustGoSingly() throws Exception {
        UserProgram program = Snippets.program("""
                public static void main(String[] args) {
                  List<Object> items = new ArrayList<>(), seen = new ArrayList<>();
                  for (int i = 0; i < 40_000; i++) items.add(i == 17_000 ? new int[] {i} : i == 39_000 ? "long".repeat(500) : i);
                  try (Cluster cluster = Cluster.connect()) {
                    System.out.print(cluster.map(items, item -> item).equals(items));
                    items.set(16_000, Thread.currentThread());
                    cluster.map(items, item -> item, (_, result) -> seen.add(result));
                  } catch (KnotworkException e) {
                    System.out.print(" " + e.getMessage().startsWith("Cannot pass an item") + " " + seen.equals(items.subList(0, 16_000)));
                  }
                }
                """);
        assertThat(Snippets.client(cluster, program).await().output()).isEqualTo("true true true");
    }

    @Test
    void aResultThatIsPartOfWhatWasCapturedIsThatVeryObject() {
        for (int length : new int[] {1, 1000}) {
            int[][] rows = {new int[length], new int[length + 1]};
            try (Cluster client = cluster.connect()) {
                client.mapRange(
                        0, 20, i -> rows[i % 2], (i, row) -> assertThat(row).isSameAs(rows[i % 2]));
            }
        }
    }

    @Test
    void theFirstExceptionIsThrownAndTheRestOfTheRangeIsWithdrawn() throws Exception {
        List<Integer> seen = new ArrayList<>();
        try (Cluster client = cluster.connect()) {
            Cluster.ItemWork<Integer, Integer, IOException> work = i -> {
                if (i >= 3000 && i % 7 == 0) {
                    throw new IOException("at " + i);
                }
                return i;
            };
            assertThatThrownBy(() -> client.mapRange(0, MAX_VALUE, work, (_, result) -> seen.add(result)))
                    .isInstanceOf(IOException.class)
                    .hasMessage("at 3003");
            assertThat(client.mapRange(0, 3, i -> i)).containsExactly(0, 1, 2);
        }
        assertThat(seen).isEqualTo(loop(0, 3003, i -> i));
        cluster.awaitStatus(
                status -> status.runs().stream().noneMatch(run -> run.state().isOpen()));
    }

    @Test
    void aChangeByTheConsumerIsNoticedBeforeTheNextResult() throws Exception {
        UserProgram program = Snippets.program("""
                static int rate = 1;
                static void check(Cluster cluster, Cluster.ItemWork<Integer, Object, RuntimeException> work, Runnable change) {
                    int[] last = {0};
                    try {
                        cluster.mapRange(0, 100, work, (i, _) -> { if ((last[0] = i) == 5) change.run(); });
                    } catch (KnotworkException e) {
                        System.out.print(last[0] + " " + e.getMessage().contains("changed something") + ",");
                    }
                }
                public static void main(String[] args) {
                    int[] cell = {1};
                    try (Cluster cluster = Cluster.connect()) {
                        check(cluster, i -> i * cell[0], () -> cell[0]++);
                        check(cluster, i -> i * rate, () -> rate++);
                        check(cluster, i -> TimeZone.getDefault().getID(), () -> TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")));
                        check(cluster, i -> System.getProperty("desk"), () -> System.setProperty("desk", "rates"));
                        check(cluster, i -> i, () -> System.setProperty("desk", "credit"));
                        check(cluster, i -> i, () -> System.clearProperty("desk"));
                        check(cluster, i -> "%.1f".formatted(0.5), () -> Locale.setDefault(Locale.Category.FORMAT, Locale.GERMANY));
                    }
                }
                """);

        assertThat(Snippets.client(cluster, program).await().output()).isEqualTo("5 true,".repeat(7));
    }

    @Test
    void aCallThatMustWaitForItsTurnSeesWhatTheConsumerWrote() throws Exception {
        UserProgram program = Snippets.program("""
                static final String DIR = "%s";
                @Knot(acceptFirstAnswer = true) static long size(int i) { return new File(DIR, "day" + i).length(); }
                public static void main(String[] args) {
                    long[] sum = {0};
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.mapRange(0, 6000, i -> i %% 2500 == 1 ? size(i) : 0, (i, size) -> {
                            sum[0] += size;
                            if (i %% 2500 == 0) mark(DIR, "day" + (i + 1));
                        });
                    }
                    System.out.print(sum[0]);
                }
                """.formatted(dir));

        assertThat(Snippets.client(cluster, program).await().output()).isEqualTo("3");
    }
}
