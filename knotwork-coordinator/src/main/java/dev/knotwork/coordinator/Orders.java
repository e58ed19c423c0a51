package dev.knotwork.coordinator;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Forgotten;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.store.Forget;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Hello#OPERATOR} service. It carries out one order at a time, and keeps nothing between them. */
final class Orders implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Orders.class);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Loop loop;
    private final Map<Integer, ShardReplica> shards;
    private boolean busy;

    Orders(Loop loop, Map<Integer, ShardReplica> shards) {
        this.loop = loop;
        this.shards = shards;
    }

    @Override
    public void received(Link link, Message message) {
        if (!(message instanceof Query query)
                || !query.verb().equals("forget")
                || !String.join(" ", query.arguments()).matches("\\d{1,9}( \\d{1,18}){2}")) {
            link.close();
            return;
        }
        List<Long> numbers = query.arguments().stream().map(Long::valueOf).toList();
        int number = numbers.get(0).intValue();
        long before = Math.min(Instant.now().toEpochMilli() - numbers.get(1), numbers.get(2));
        ShardReplica shard = shards.get(number);
        if (busy || shard == null || !shard.isLeading()) {
            link.send(new Reply(query.id(), false, busy ? "it is forgetting already" : "it does not lead"), 0);
            return;
        }
        busy = true;
        Thread.ofPlatform().daemon().name("forget").start(() -> {
            Reply reply = forget(query.id(), number, shard, Math.max(0, before));
            loop.execute(() -> {
                busy = false;
                link.send(reply, 0);
            });
        });
    }

    private static Reply forget(long id, int number, ShardReplica shard, long before) {
        try {
            Forget.Step step = shard.forget(before);
            LOG.info("Shard {} forgot {} results from before {}", number, step.dropped(), Instant.ofEpochMilli(before));
            Forgotten done = new Forgotten(before, step.dropped(), step.droppedBytes(), step.keptBytes(), step.last());
            return new Reply(id, true, JSON.writeValueAsString(done));
        } catch (IOException | RuntimeException e) {
            LOG.warn("Shard {} stopped forgetting: {}", number, e.toString());
            return new Reply(id, false, e.toString());
        }
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link, String reason) {}

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
