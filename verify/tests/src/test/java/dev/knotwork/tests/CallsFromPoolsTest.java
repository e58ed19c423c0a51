package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** To its pool, a thread that waits for a call is as busy as one that computes it. */
class CallsFromPoolsTest extends OnSharedCluster {
    @Test
    void noOtherTaskOfAPoolOfOneRunsDuringACall() throws Exception {
        UserProgram program = Snippets.program("""
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect(); ForkJoinPool pool = new ForkJoinPool(1)) {
                        CompletableFuture.runAsync(() -> {
                            CompletableFuture.runAsync(() -> System.out.println("other"), pool);
                            Ref<long[]> sent = Ref.of(new long[100_000]);
                            System.out.println(cluster.call(() -> Ref.of(new long[sent.get().length + 1])).get().length);
                            System.out.println(cluster.map(List.of(new int[] {1}, new int[] {2}), item -> item[0]));
                        }, pool).join();
                    }
                }
                """);

        assertThat(Snippets.client(cluster, program).await().output().lines())
                .containsExactly("100001", "[1, 2]", "other");
    }
}
