package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An object in a {@code Ref} and beside it stays one, although a {@code Cluster.map} stores what its large calls capture. */
class MapBesideRefTest extends OnSharedCluster {
    @Test
    void eachCallIsAsItWouldBeAlone() throws Exception {
        UserProgram program = program("""
                static final class Desk { final String name = "x".repeat(1000); }

                static int place(Ref<? extends List<?>> all, Object one) { return all.get().indexOf(one); }

                public static void main(String[] args) {
                    List<double[]> rows = upTo(3).stream().map(i -> new Random(i).doubles(250).toArray()).toList();
                    Ref<List<double[]>> ref = Ref.of(rows);
                    double[] last = rows.getLast();
                    List<Desk> desks = List.of(new Desk(), new Desk());
                    Ref<List<Desk>> second = Ref.of(List.of(desks.get(1)));
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.print(cluster.map(rows, row -> place(ref, row)));
                        System.out.print(cluster.map(upTo(3), _ -> place(ref, last)));
                        System.out.print(cluster.map(List.of(ref, ref, ref), each -> place(each, last)));
                        System.out.print(cluster.map(desks, desk -> place(second, desk)));
                        System.out.print(cluster.map(rows.stream().map(Ref::of).toList(), row -> place(ref, row.get())));
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """);

        assertThat(client(cluster, program).await().output()).isEqualTo("[0, 1, 2][2, 2, 2][2, 2, 2][-1, 0][0, 1, 2]");
    }

    @Test
    void theRefMayLieInAnother() throws Exception {
        UserProgram program = program("""
                public static void main(String[] args) {
                    List<double[]> rows = upTo(3).stream().map(i -> new Random(i).doubles(250).toArray()).toList();
                    Ref<Ref<List<double[]>>> ref = Ref.of(Ref.of(rows));
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.print(cluster.map(rows, row -> ref.get().get().indexOf(row)));
                    }
                }
                """);

        assertThat(client(cluster, program).await().output()).isEqualTo("[0, 1, 2]");
    }
}
