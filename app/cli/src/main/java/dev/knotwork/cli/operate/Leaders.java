package dev.knotwork.cli.operate;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Units;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.EpochReply;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Takes the orders of a {@link Forgetting} to whichever coordinators lead. */
final class Leaders implements Forgetting.Cluster {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Covers several elections. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration PAUSE = Duration.ofMillis(500);

    private final List<Address> coordinators;
    private final int shards;
    private final Credentials credentials;
    private final Duration wait;
    private final PrintWriter out;

    /** Which coordinator last answered for each group. */
    private final Map<String, Integer> latest = new HashMap<>();

    Leaders(Status status, Credentials credentials, Duration wait, PrintWriter out) {
        this.coordinators = status.coordinators().stream()
                .map(coordinator -> Address.parse(coordinator.address()))
                .toList();
        this.shards = status.shards().size();
        this.credentials = credentials;
        this.wait = wait;
        this.out = out;
    }

    @Override
    public int shards() {
        return shards;
    }

    @Override
    public <A> A give(int shard, ShardOrder<A> order) throws IOException {
        List<String> arguments = List.of("" + shard, JSON.writeValueAsString(order));
        return Replies.read(ask("shard " + shard, order.getClass().getSimpleName(), arguments), order.answerType());
    }

    /** A cluster that lists no run in the way needs only some seconds, so that is always waited for. */
    @Override
    public boolean beginEpoch(long ticket) throws IOException {
        boolean told = false;
        for (long start = System.nanoTime(); ; LockSupport.parkNanos(PAUSE.toNanos())) {
            EpochReply reply = Replies.read(ask("the control group", "epoch", List.of("" + ticket)), EpochReply.class);
            if (reply.epoch() >= ticket) {
                return reply.epoch() == ticket;
            }
            if (!told && !reply.runs().isEmpty()) {
                told = true;
                reply.runs()
                        .forEach(run -> say("Run " + run.id() + " (" + run.name() + ", " + run.user() + ") is open."));
            }
            if (since(start).compareTo(reply.runs().isEmpty() ? wait.plus(PATIENCE) : wait) >= 0) {
                return false;
            }
        }
    }

    @Override
    public void stepped(int shard, ShardOrder.Step step) {
        say("Shard " + shard + ": " + Units.count(step.results()) + " results");
    }

    /** Asks each coordinator in turn, until the one that leads the group has answered. */
    private String ask(String group, String verb, List<String> arguments) throws IOException {
        Map<Address, String> refusals = new LinkedHashMap<>();
        int first = latest.getOrDefault(group, 0);
        for (long start = System.nanoTime(); since(start).compareTo(PATIENCE) < 0; ) {
            for (int i = first; i < first + coordinators.size(); i++) {
                Address coordinator = coordinators.get(i % coordinators.size());
                Reply reply = Order.give(coordinator, credentials, verb, arguments);
                if (reply.ok()) {
                    latest.put(group, i % coordinators.size());
                    return reply.text();
                } else if (reply.text().equals(Forget.OVERTAKEN)) {
                    throw new IOException(Forget.OVERTAKEN);
                }
                refusals.put(coordinator, reply.text());
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        throw new IOException("No coordinator could forget in " + group + ": " + refusals);
    }

    private void say(String line) {
        out.println(line);
        out.flush();
    }

    private static Duration since(long start) {
        return Duration.ofNanos(System.nanoTime() - start);
    }
}
