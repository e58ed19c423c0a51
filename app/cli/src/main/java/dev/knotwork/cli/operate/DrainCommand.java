package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "drain",
        header = "Empties a node, from any machine.",
        description =
                "A worker takes no more calls, finishes those it has within its own --drain limit, and exits."
                        + " A hub sends its workers and clients elsewhere. A coordinator does that and gives up its leads, but"
                        + " still votes and keeps its data. Those two stay empty until they restart. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class DrainCommand implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofMillis(250);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--undo", description = "Puts a drained hub or coordinator back to work.")
    private boolean undo;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "How long to wait for it before failing. Default: 60s.")
    private Duration wait = Duration.ofSeconds(60);

    @Parameters(paramLabel = "NAME", description = "As `knotwork status` shows it.")
    private String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String node = Status.Hub.processOf(name);
        Leaders leaders = ForgetCommand.leaders(cluster);
        try (ClusterSource source = new ClusterSource(cluster.required(), Credentials.find())) {
            boolean wasLost = source.status().lostHubs().contains(node);
            leaders.drain(node, undo);
            long start = System.nanoTime();
            Status status = source.status();
            boolean isServer = !hubsOf(node, status).isEmpty();
            for (; !(isServer ? isDone(node, status) : !isWorking(node, status)); status = source.status()) {
                if (System.nanoTime() - start > wait.toNanos()) {
                    throw new KnotworkException(
                            UserText.printable(node) + " has been told, but is not done yet. Its work"
                                    + " needs another node that is up. `knotwork status` shows what it still has.");
                }
                // A node that was between hubs, or a hub that was between leaders, has missed the order.
                remind(leaders, node);
                Thread.sleep(PAUSE);
            }
            String news = undo
                    ? " is back at work."
                    : isServer
                            ? " is empty."
                            : wasLost
                                    ? " is no longer missed."
                                    : " takes no more calls, and will exit once its last ones are saved.";
            spec.commandLine().getOut().println(UserText.printable(node) + news);
        }
        return 0;
    }

    private void remind(Leaders leaders, String node) throws IOException {
        try {
            leaders.drain(node, undo);
        } catch (KnotworkException _) {
            // It may have gone meanwhile, which the next status shows.
        }
    }

    private boolean isDone(String server, Status status) {
        boolean drained = status.sick().stream()
                .anyMatch(node -> node.name().equals(server) && node.symptom() == Status.Symptom.DRAINED);
        if (undo || !drained) {
            return undo && !drained;
        }
        return hubsOf(server, status).stream().allMatch(hub -> hub.workers() == 0)
                && !status.controlLeader().equals(server)
                && status.shards().stream()
                        .noneMatch(shard ->
                                shard.leader().isEmpty() || shard.leader().equals(server));
    }

    private static boolean isWorking(String worker, Status status) {
        return status.workers().stream().anyMatch(each -> each.name().equals(worker));
    }

    private static List<Status.Hub> hubsOf(String node, Status status) {
        return status.hubs().stream()
                .filter(hub -> Status.Hub.processOf(hub.name()).equals(node))
                .toList();
    }
}
