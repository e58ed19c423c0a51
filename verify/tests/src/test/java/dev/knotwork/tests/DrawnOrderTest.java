package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A client's JVM draws the order of its {@code Set.of} and {@code Map.of} as it starts. */
class DrawnOrderTest extends OnSharedCluster {
    @Test
    void aCopyHasTheClientsOrderAlsoInARefAndInANestedCall() throws Exception {
        UserProgram program = program("""
                @Knot static String inner(List<Object> tables) { return tables.toString(); }
                @Knot static String outer(Ref<List<Object>> tables) { return inner(tables.get()); }
                public static void main(String[] args) {
                    List<Object> tables = new ArrayList<>(List.of(Set.of("a", "b"), Set.of("b", "a")));
                    Map<String, Integer> all = new TreeMap<>();
                    for (int i = 0; i < 40; i++) {
                        all.put("key" + i, i);
                        tables.add(Map.copyOf(all));
                        tables.add(Set.copyOf(all.keySet()));
                    }
                    Ref<List<Object>> ref = Ref.of(tables);
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println(tables);
                        System.out.println("" + cluster.call(() -> inner(tables)));
                        System.out.println("" + cluster.call(() -> outer(ref)));
                    }
                }
                """);

        var lines = Snippets.client(cluster, program).await().output().lines().toList();

        assertThat(lines).hasSize(3).containsOnly(lines.getFirst());
    }
}
