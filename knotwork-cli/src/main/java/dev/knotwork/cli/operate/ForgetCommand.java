package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.common.Span;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Forgotten;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "forget",
        header = "Frees the disk that old results take.",
        description = "A call whose result is forgotten runs again when it is next made. Runs may go on meanwhile, and"
                + " it is safe to interrupt and to repeat. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class ForgetCommand implements Callable<Integer> {
    /** Covers several elections. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration PAUSE = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--older-than",
            paramLabel = "AGE",
            required = true,
            converter = Span.class,
            description = "Forgets results saved longer ago than this, such as 7d, 12h, 30m or 0s.")
    private Duration age;

    private final List<Address> coordinators = new ArrayList<>();
    private final List<Forgotten> steps = new ArrayList<>();
    private Credentials credentials;

    @Override
    public Integer call() throws InterruptedException {
        credentials = NodeCommand.nodeCredentials();
        Status status;
        try (Session session = Replies.connect(cluster)) {
            status = Replies.ask(session, Status.class, "status");
        }
        status.coordinators().forEach(coordinator -> coordinators.add(Address.parse(coordinator.address())));
        PrintWriter out = spec.commandLine().getOut();
        for (Status.Shard shard : status.shards()) {
            do {
                steps.add(step(shard.number()));
                out.println("Shard " + shard.number() + ": "
                        + Units.count(steps.getLast().results()) + " results");
                out.flush();
            } while (!steps.getLast().last());
        }
        out.println("Forgot " + Units.count(sum(Forgotten::results)) + " results ("
                + Units.bytes(sum(Forgotten::resultBytes)) + ") saved before "
                + Instant.ofEpochMilli(steps.getLast().beforeMillis()) + ".");
        out.println("Kept " + Units.bytes(sum(Forgotten::keptContentBytes))
                + " of older code, Refs and large values, which a client, a call or a newer result may name.");
        return 0;
    }

    /** Asks each coordinator in turn, until the one that leads the shard has taken a step. */
    private Forgotten step(int shard) throws InterruptedException {
        long before =
                steps.isEmpty() ? Instant.now().toEpochMilli() : steps.getLast().beforeMillis();
        List<String> arguments = List.of("" + shard, "" + age.toMillis(), "" + before);
        Map<Address, String> refusals = new LinkedHashMap<>();
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); Thread.sleep(PAUSE)) {
            for (int i = 0; i < coordinators.size(); i++) {
                Address coordinator = coordinators.get((shard + i) % coordinators.size());
                Reply reply = Order.give(coordinator, credentials, "forget", arguments);
                if (reply.ok()) {
                    return Replies.read(reply.text(), Forgotten.class);
                }
                refusals.put(coordinator, reply.text());
            }
        }
        throw new KnotworkException("No coordinator could forget in shard " + shard + ": " + refusals
                + ". Nothing is harmed. Check `knotwork status`, and run this again.");
    }

    private long sum(ToLongFunction<Forgotten> part) {
        return steps.stream().mapToLong(part).sum();
    }
}
