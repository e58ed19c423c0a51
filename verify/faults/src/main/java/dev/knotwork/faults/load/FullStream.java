package dev.knotwork.faults.load;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.faults.workload.SlowCalls;
import dev.knotwork.faults.workload.World;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One client's stream of slow calls, so long that the cluster always has as many as it will accept. */
public final class FullStream implements AutoCloseable {
    private static final int CALLS = 100_000;

    private final Cluster cluster;
    private final CompletableFuture<Void> ended;

    /** Returns once the first call has been answered. */
    public FullStream(Target target, Path record) {
        cluster = target.connect(_ -> {});
        World world = new World(
                new SecureRandom().nextLong(), 0, record.toAbsolutePath().toString());
        CompletableFuture<Boolean> flowing = new CompletableFuture<>();
        ended = CompletableFuture.runAsync(() -> cluster.map(
                IntStream.range(0, CALLS).boxed().toList(),
                id -> SlowCalls.slow(world, id),
                (_, _) -> flowing.complete(true)));
        CompletableFuture.anyOf(flowing, ended).join();
    }

    /** Cancels the rest. */
    @Override
    public void close() {
        if (ended.isDone()) {
            throw new KnotworkException(
                    "The stream ended before the faults did.",
                    ended.handle((_, error) -> error).join());
        }
        cluster.cancel();
        cluster.disconnect();
    }
}
