package dev.knotwork.coordinator.forget;

import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives orders to coordinators' {@link Hello#OPERATOR} service, from any number of threads. It keeps one link to each
 * coordinator, since a handshake costs far more than most orders.
 */
public final class Order implements Endpoint, AutoCloseable {
    private record Open(Link link, Query query, CompletableFuture<Reply> reply) {}

    private final Hello hello = new Hello(Hello.Role.COORDINATOR, System.getProperty("user.name"), Hello.OPERATOR);
    private final Map<Address, Link> links = new HashMap<>();
    private final Set<Link> ready = new HashSet<>();
    private final Map<Long, Open> open = new HashMap<>();
    private final CompletableFuture<Reply> broken = new CompletableFuture<>();
    private final SocketLoop loop;
    private long lastId;

    public Order(Credentials credentials) {
        loop = SocketLoop.start("order", credentials, _ -> this, broken::completeExceptionally);
    }

    /** Gives one order, on a link of its own. */
    public static Reply give(Address coordinator, Credentials credentials, String verb, List<String> arguments) {
        try (Order order = new Order(credentials)) {
            return order.give(coordinator, verb, arguments);
        }
    }

    /** Waits for the reply. A link that closes first gives one that is not ok. */
    public Reply give(Address coordinator, String verb, List<String> arguments) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            Link link = links.computeIfAbsent(coordinator, _ -> loop.connect(coordinator, hello));
            Query query = new Query(++lastId, verb, arguments);
            open.put(query.id(), new Open(link, query, reply));
            if (ready.contains(link)) {
                link.send(query, 0);
            }
        });
        return reply.applyToEither(broken, answer -> answer).join();
    }

    @Override
    public void opened(Link link) {
        ready.add(link);
        on(link).forEach(order -> link.send(order.query(), 0));
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof Reply reply) {
            end(reply);
        }
    }

    @Override
    public void closed(Link link, String reason) {
        links.values().remove(link);
        ready.remove(link);
        on(link).forEach(order -> end(new Reply(order.query().id(), false, reason)));
    }

    private List<Open> on(Link link) {
        return open.values().stream().filter(order -> order.link() == link).toList();
    }

    private void end(Reply reply) {
        Open order = open.remove(reply.id());
        if (order != null) {
            order.reply().complete(reply);
        }
    }

    @Override
    public void close() {
        loop.close();
    }

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
