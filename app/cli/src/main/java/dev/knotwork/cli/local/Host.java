package dev.knotwork.cli.local;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.OwnCluster;
import dev.knotwork.net.Preparation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The process behind {@code Cluster.local()}. It keeps the smallest cluster up until its input ends. */
final class Host {
    private Host() {}

    /** @param arguments a temporary folder, and then any flags for the worker's JVM */
    static void main(String[] arguments) throws IOException {
        Preparation.begin();
        List<String> workerFlags = List.of(arguments).subList(1, arguments.length);
        ClusterShape shape = new ClusterShape();
        shape.coordinators = 1;
        shape.shards = 1;
        shape.workers = 1;
        try (LocalCluster cluster = LocalCluster.temporary(Path.of(arguments[0]), shape, workerFlags)) {
            System.out.println(OwnCluster.READY + cluster.address());
            var _ = System.in.readAllBytes();
        } catch (KnotworkException e) {
            System.out.println(e.getMessage());
        }
        System.exit(0);
    }
}
