package dev.knotwork.net;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's port. It has threads of its own for handshakes, so that neither strangers nor a crowd of workers take time
 * from the node's loops. A link that passes moves to the loop that its Hello names.
 */
public final class Listener implements AutoCloseable {
    private static final int KERNEL_BACKLOG = 4096;

    private final SocketLoop loop;
    private final Address address;

    private Listener(SocketLoop loop, Address address) {
        this.loop = loop;
        this.address = address;
    }

    /** @param services the loop for each {@code Hello.service} that this node offers */
    public static Listener open(Address address, Credentials credentials, Map<Integer, SocketLoop> services) {
        Map<Integer, List<SocketLoop>> single = new HashMap<>();
        services.forEach((service, loop) -> single.put(service, List.of(loop)));
        return openShared(address, credentials, single);
    }

    /** The same, with several loops for a service. Each link goes to the one that has fewest of its role. */
    public static Listener openShared(
            Address address, Credentials credentials, Map<Integer, List<SocketLoop>> services) {
        credentials.checkMayListen(address);
        PendingHandshakes lobby = new PendingHandshakes(Map.copyOf(services));
        SocketLoop loop = SocketLoop.start("listener-" + address.port(), credentials, unused -> lobby);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.io())
                .channelFactory((ChannelFactory<ServerChannel>) Sockets::newServerSocket)
                .option(ChannelOption.SO_BACKLOG, KERNEL_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        Sockets.configure(channel);
                        lobby.enter(new Handshake(lobby, loop, channel));
                    }
                })
                .bind(new InetSocketAddress(address.host(), address.port()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            loop.close();
            throw new KnotworkException(
                    "Cannot listen on " + address + " (" + bound.cause().getMessage()
                            + "). Choose a free port, on one of this machine's addresses.",
                    bound.cause());
        }
        int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
        return new Listener(loop, new Address(address.host(), port));
    }

    /** Where it listens, with the port that the system chose if it was given 0. */
    public Address address() {
        return address;
    }

    /** Frees the port. Links that are open stay with their loops. */
    @Override
    public void close() {
        loop.close();
    }
}
