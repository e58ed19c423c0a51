package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.CopyProgress;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "await-stripes",
        header = "Waits until new stripes have copied their keys.",
        description = "Give it the --cluster and --stripes that the new machines were started with. It only watches, so"
                + " it is safe to interrupt. It needs a node's credentials.")
public final class AwaitStripesCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--stripes", paramLabel = "N", required = true, description = "How many the cluster is to have.")
    int count;

    @Override
    public void run() {
        try (Session session = Replies.connect(cluster)) {
            Status status = Replies.ask(session, Status.class, "status");
            Stripes stripes =
                    new Stripes(cluster.required(), count, status.shards().size() / status.stripes());
            CopyProgress.await(stripes, NodeCommand.nodeCredentials(), System.out::println);
            System.out.println("The new stripes have caught up. Restart any coordinator that still lacks --stripes "
                    + count + " and this --cluster.");
        } catch (IOException e) {
            throw new KnotworkException(e.getMessage() + ". Read the new machines' logs, and run this again.", e);
        }
    }
}
