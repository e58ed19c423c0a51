package dev.knotwork.tests;

import static dev.knotwork.tests.HiddenStateTest.SHOW;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A {@code Cluster} client has no write barrier, so it compares the content of its {@code Ref}s. */
class ClientRefsTest extends OnSharedCluster {
    private static final String CHANGED = "content of a Ref was changed";

    @Test
    void aChangeThatNoLaterCallMeetsIsAnErrorAtClose() throws Exception {
        List<String> lines = clientLines("""
                @Knot static Ref<int[]> zeros(int desk) { return Ref.of(new int[3]); }
                static int bump(Cluster cluster, int by) {
                    List<Ref<int[]>> both = cluster.call(() -> List.of(zeros(1), zeros(2)));
                    both.getFirst().get()[0] += by;
                    return both.getLast().get()[0];
                }
                public static void main(String[] args) throws Exception {
                    for (int by : new int[] {0, 5}) {
                        show(() -> {
                            try (Cluster cluster = Cluster.connect()) {
                                int seen = bump(cluster, by);
                                System.gc();
                                return seen;
                            }
                        });
                    }
                    show(() -> {
                        try (Cluster cluster = Cluster.connect()) {
                            Ref<int[]> own = Ref.of(new int[1]);
                            Ref<int[]> again = cluster.call(() -> Ref.of(own.get()));
                            own.get()[0] = 7;
                            return again.get()[0];
                        }
                    });
                }
                """);

        assertThat(lines)
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("0"),
                        line -> assertThat(line).contains(CHANGED, "int[]"),
                        line -> assertThat(line).contains(CHANGED));
    }

    @Test
    void aChangeBehindAnUnopenedRefIsMetWhenThatIsPassed() throws Exception {
        List<String> lines = clientLines("""
                @Knot static int first(Ref<List<Ref<int[]>>> outer) { return outer.get().getFirst().get()[0]; }
                static void bumpAndRestore(Cluster cluster, Ref<int[]> inner, Ref<List<Ref<int[]>>> outer) throws Exception {
                    show(() -> cluster.call(() -> first(outer)));
                    inner.get()[0]++;
                    show(() -> cluster.call(() -> first(outer)));
                    inner.get()[0]--;
                }
                static void picked(Cluster cluster) throws Exception {
                    Ref<List<Ref<int[]>>> outer = cluster.call(() -> Ref.of(List.of(Ref.of(new int[] {1}))));
                    bumpAndRestore(cluster, cluster.call(() -> outer.get().getFirst()), outer);
                }
                static void wrapped(Cluster cluster) throws Exception {
                    Ref<int[]> inner = Ref.of(new int[] {2});
                    bumpAndRestore(cluster, inner, cluster.call(() -> Ref.of(List.of(inner))));
                }
                static void wrappedTwice(Cluster cluster) throws Exception {
                    Ref<int[]> inner = cluster.call(() -> Ref.of(new int[] {3}));
                    Ref<Ref<int[]>> middle = cluster.call(() -> Ref.of(inner));
                    bumpAndRestore(cluster, inner, cluster.call(() -> Ref.of(List.of(middle.get()))));
                }
                public static void main(String[] args) throws Exception {
                    Cluster cluster = Cluster.connect();
                    picked(cluster);
                    wrapped(cluster);
                    wrappedTwice(cluster);
                    show(() -> { cluster.disconnect(); return "left"; });
                }
                """);

        assertThat(lines.stream().map(line -> line.contains(CHANGED) ? CHANGED : line))
                .containsExactly("1", CHANGED, "2", CHANGED, "3", CHANGED, CHANGED);
    }

    private static List<String> clientLines(String members) throws Exception {
        return Snippets.clientAlone(cluster, program(SHOW + members))
                .await()
                .output()
                .lines()
                .toList();
    }
}
