package dev.knotwork.coordinator;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.EpochReply;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.store.forget.ShardOrder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Hello#OPERATOR} service. A query is {@code epoch NUMBER}, or the name of an {@link ShardOrder}, a shard's number
 * and the order as JSON. It carries out one at a time, and keeps nothing between them.
 */
final class Orders implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Orders.class);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Loop loop;
    private final Map<Integer, ShardReplica> shards;
    private final LongFunction<Optional<EpochReply>> beginEpoch;
    private boolean busy;

    Orders(Loop loop, Map<Integer, ShardReplica> shards, LongFunction<Optional<EpochReply>> beginEpoch) {
        this.loop = loop;
        this.shards = shards;
        this.beginEpoch = beginEpoch;
    }

    @Override
    public void received(Link link, Message message) {
        if (!(message instanceof Query query)) {
            link.close();
        } else if (busy) {
            link.send(new Reply(query.id(), false, "it is forgetting already"), 0);
        } else {
            busy = true;
            Thread.ofPlatform().daemon().name("forget").start(() -> {
                Reply reply = reply(query);
                loop.execute(() -> {
                    busy = false;
                    link.send(reply, 0);
                });
            });
        }
    }

    private Reply reply(Query query) {
        try {
            Optional<?> answer = answer(query.verb(), query.arguments());
            return answer.isPresent()
                    ? new Reply(query.id(), true, JSON.writeValueAsString(answer.get()))
                    : new Reply(query.id(), false, "it does not lead");
        } catch (IOException | RuntimeException e) {
            LOG.warn("Stopped forgetting: {}", e.toString());
            return new Reply(query.id(), false, String.valueOf(e.getMessage()));
        }
    }

    private Optional<?> answer(String verb, List<String> arguments) throws IOException {
        if (verb.equals("epoch")) {
            return beginEpoch.apply(Long.parseLong(arguments.getFirst()));
        }
        int number = Integer.parseInt(arguments.getFirst());
        ShardReplica shard = shards.get(number);
        if (shard == null || !shard.isLeading()) {
            return Optional.empty();
        }
        ShardOrder<?> order = (ShardOrder<?>) JSON.readValue(arguments.getLast(), typeOf(verb));
        Object answer = shard.carryOut(order);
        if (answer instanceof ShardOrder.Step step) {
            LOG.info(
                    "Shard {} forgot {} results and {} bytes of content",
                    number,
                    step.results(),
                    step.freedContentBytes());
        }
        return Optional.of(answer);
    }

    private static Class<?> typeOf(String verb) throws IOException {
        for (Class<?> type : ShardOrder.class.getDeclaredClasses()) {
            if (type.getSimpleName().equals(verb) && ShardOrder.class.isAssignableFrom(type)) {
                return type;
            }
        }
        throw new IOException("there is no such order");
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
