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
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One order to one coordinator's {@link Hello#OPERATOR} service, on a link of its own. */
public final class Order implements Endpoint {
    private final Query query;
    private final CompletableFuture<Reply> reply = new CompletableFuture<>();

    private Order(Query query) {
        this.query = query;
    }

    /** Waits for the reply. A link that closes first gives one that is not ok. */
    public static Reply give(Address coordinator, Credentials credentials, String verb, List<String> arguments) {
        Order order = new Order(new Query(0, verb, arguments));
        Hello hello = new Hello(Hello.Role.COORDINATOR, System.getProperty("user.name"), Hello.OPERATOR);
        try (SocketLoop loop = SocketLoop.start("order", credentials, _ -> order, order.reply::completeExceptionally)) {
            loop.execute(() -> loop.connect(coordinator, hello));
            return order.reply.join();
        }
    }

    @Override
    public void opened(Link link) {
        link.send(query, 0);
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof Reply answer) {
            reply.complete(answer);
        }
    }

    @Override
    public void closed(Link link, String reason) {
        reply.complete(new Reply(query.id(), false, reason));
    }

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
