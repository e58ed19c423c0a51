package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cluster;
import dev.knotwork.Ref;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/** To its pool, a thread that waits for a call is as busy as one that computes it. */
class CallsFromPoolsTest extends OnSharedCluster {
    @Test
    void noOtherTaskOfAPoolOfOneRunsDuringACall() {
        List<String> events = new CopyOnWriteArrayList<>();
        try (Cluster client = cluster.connect();
                ForkJoinPool pool = new ForkJoinPool(1)) {
            Runnable calling = () -> {
                var _ = CompletableFuture.runAsync(() -> events.add("other"), pool);
                Ref<long[]> sent = Ref.of(new long[100_000]);
                Ref<long[]> got = client.call(() -> Ref.of(new long[sent.get().length + 1]));
                events.add("got " + got.get().length);
                events.add("mapped " + client.map(List.of(new int[] {1}, new int[] {2}), item -> item[0]));
            };
            CompletableFuture.runAsync(calling, pool).join();
        }

        assertThat(events).containsExactly("got 100001", "mapped [1, 2]", "other");
    }
}
