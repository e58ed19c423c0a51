package dev.knotwork.cli.local;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        header = "Starts a cluster on this machine.",
        description = {
            "Starts one process a node, and returns when the cluster takes calls. Given a folder that already holds a"
                    + " cluster, it starts the nodes that are down. After a restore it returns once they wait for `accept-loss`.",
            "Standard output has only the lines that point other commands at the cluster, so this sets up a shell:",
            "  eval \"$(knotwork up --dir D)\""
        })
public final class UpCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder for data and logs.")
    Path dir = Path.of("");

    @Mixin
    ClusterShape shape = new ClusterShape();

    @Override
    public Integer call() throws IOException {
        shape.check();
        LocalCluster cluster = LocalCluster.in(dir);
        boolean takesCalls = cluster.up(shape);
        ClusterFile file = ClusterFile.require(cluster.dir());
        System.err.printf(
                "The cluster in %s is up. Coordinators: %d. Stripes: %d. Separate hubs: %d. Workers: %d. Slots in each: %d.%n",
                cluster.dir(),
                file.count(Role.COORDINATOR) / file.stripes(),
                file.stripes(),
                file.count(Role.HUB),
                file.count(Role.WORKER),
                file.slots());
        System.err.println(takesCalls ? "For a live page, run: knotwork web" : Status.HELD);
        System.out.println("export KNOTWORK_CLUSTER=" + file.address());
        System.out.println("export " + Credentials.VARIABLE + "=" + quoted(file.credentials()));
        return 0;
    }

    /** One word to a shell, whatever is in it. */
    static String quoted(String text) {
        return text.matches("[\\w/.,:@+-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
