package dev.knotwork.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.runs.RunsCommand;
import dev.knotwork.cli.text.Table;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", header = "Shows a cluster's nodes, shards, runs and load.")
public final class StatusCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Prints one line of JSON, which also has the hottest keys.")
    boolean json;

    @Override
    public void run() {
        try (Session session = Replies.connect(cluster)) {
            if (json) {
                System.out.println(Replies.json(Replies.ask(session, JsonNode.class, "status")));
            } else {
                print(
                        Replies.ask(session, Status.class, "status"),
                        new PrintWriter(System.out, true, System.out.charset()));
            }
        }
    }

    private static void print(Status status, PrintWriter out) {
        for (Table table : List.of(coordinators(status), shards(status.shards()), hubs(status), workers(status))) {
            table.print(out);
            out.println();
        }
        out.println(RetainCommand.describe(status.retentionSeconds()) + " " + disks(status.diskForecast()));
        out.println(UserText.printable(upgrade(status)));
        out.println();
        status.sick().forEach(node -> out.println(UserText.printable(node.sentence())));
        for (Status.LostWorker lost : status.lostWorkers()) {
            out.println("Lost " + UserText.printable(lost.name()) + " " + Units.time(lost.secondsAgo()) + " ago.");
        }
        if (status.runs().isEmpty()) {
            out.println("No runs are open.");
        } else {
            RunsCommand.print(status.runs(), out);
            out.println("They could use " + Units.count(status.slotsWanted()) + " slots.");
        }
        if (!status.stalled().isEmpty()) {
            out.println();
            stalls(status.stalled()).print(out);
        }
    }

    private static String upgrade(Status status) {
        String level = "The cluster is at level " + status.level() + ".";
        boolean isReady = status.nodes().stream().anyMatch(node -> node.level() > status.level());
        return Status.Node.laggards(status.nodes())
                .map(laggards -> level + " " + laggards)
                .orElse(
                        isReady
                                ? level + " Every node that is up has a newer one, so `knotwork finalize` can raise it."
                                : level);
    }

    /** Finds a worker or a server by its name. One that has not answered gets blanks. */
    private static Function<String, Status.Node> nodes(Status status, boolean workers) {
        Map<String, Status.Node> nodes = status.nodes().stream()
                .filter(node -> node.role() != Hello.Role.CLIENT && (node.role() == Hello.Role.WORKER) == workers)
                .collect(Collectors.toMap(Status.Node::name, node -> node, (first, _) -> first));
        return name -> nodes.getOrDefault(name, new Status.Node(Hello.Role.HUB, name, "", 0, "", ""));
    }

    private static String disks(Status.@Nullable DiskForecast forecast) {
        if (forecast == null) {
            return "The disks are not filling.";
        }
        if (forecast.secondsLeft() == 0) {
            return "The disk of " + forecast.coordinator() + " is too full for new calls.";
        }
        return "At the present rate of " + Units.bytes(forecast.bytesPerSecond()) + "/s, the disks will last "
                + Units.time((double) forecast.secondsLeft()) + " (" + forecast.coordinator() + " first).";
    }

    private static Table coordinators(Status status) {
        Table table = new Table("COORDINATOR", "ADDRESS", "STATE", ">FREE DISK", "ZONE", "BUILD", "JDK");
        Function<String, Status.Node> nodes = nodes(status, false);
        for (Status.Coordinator node : status.coordinators()) {
            String state = node.name().equals(status.controlLeader())
                    ? "up, leads control"
                    : node.catchingUp() ? "up, catching up" : "up";
            table.add(
                    node.name(),
                    node.address(),
                    node.up() ? state : "DOWN",
                    node.up() ? Units.bytes(node.freeDiskBytes()) : "",
                    nodes.apply(node.name()).zone(),
                    nodes.apply(node.name()).build(),
                    nodes.apply(node.name()).jdk());
        }
        return table;
    }

    private static Table shards(List<Status.Shard> shards) {
        Table table = new Table("SHARD", "LEADER", ">RESULTS", ">CLAIMS", ">REQUESTS");
        for (Status.Shard shard : shards) {
            table.add(
                    shard.number(),
                    shard.leader().isEmpty() ? "NONE" : shard.leader(),
                    shard.leader().isEmpty() ? "unknown" : Units.count(shard.results()),
                    Units.count(shard.claims()),
                    Units.count(shard.requests()));
        }
        return table;
    }

    private static Table hubs(Status status) {
        Table table =
                new Table("HUB", "ADDRESS", ">WORKERS", ">CLIENTS", ">REQUESTS", ">FORWARDED", "ZONE", "BUILD", "JDK");
        Function<String, Status.Node> nodes = nodes(status, false);
        for (Status.Hub hub : status.hubs()) {
            Status.Node node = nodes.apply(Status.Hub.processOf(hub.name()));
            table.add(
                    hub.name(),
                    hub.address(),
                    hub.workers(),
                    hub.clients(),
                    Units.count(hub.requests()),
                    Units.count(hub.forwarded()),
                    node.zone(),
                    node.build(),
                    node.jdk());
        }
        return table;
    }

    private static Table workers(Status status) {
        Table table = new Table(
                "WORKER",
                "HUB",
                ">SLOTS",
                ">LOAD",
                ">EXECUTIONS",
                ">LIVE CALLS",
                ">HEAP",
                "BUILD",
                "JDK",
                "LONGEST CALL");
        Function<String, Status.Node> nodes = nodes(status, true);
        for (Status.Worker worker : status.workers()) {
            table.add(
                    worker.name(),
                    worker.hub(),
                    worker.slots(),
                    Units.percent(worker.load()),
                    Units.count(worker.executions()),
                    Units.count(worker.liveCalls()),
                    Units.bytes(worker.heapBytes()),
                    nodes.apply(worker.name()).build(),
                    nodes.apply(worker.name()).jdk(),
                    describe(worker.longestCall()));
        }
        return table;
    }

    private static String describe(Status.@Nullable LongestCall call) {
        return call == null
                ? ""
                : call.function() + (call.arguments().isEmpty() ? "" : " with " + call.arguments()) + " of run "
                        + call.run() + ", for " + Units.time(call.seconds());
    }

    private static Table stalls(List<Status.Stall> stalls) {
        Table table = new Table("STALLED CALL", "WAITS FOR", ">SINCE", "RUN");
        for (Status.Stall stall : stalls) {
            table.add(stall.parent(), stall.child(), Units.time(stall.seconds()), stall.run());
        }
        return table;
    }
}
