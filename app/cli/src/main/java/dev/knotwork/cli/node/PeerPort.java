package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.Listener;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Loop;
import dev.knotwork.worker.PeerNetwork;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port on which a worker serves content to others. It opens when first needed, on the address that faces the cluster. */
final class PeerPort implements PeerNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerPort.class);

    private static final int USUAL_PORT = 7420;

    /** Workers that share a machine take the next free port. */
    private static final int PORTS = 16;

    private final Credentials credentials;
    private final List<Address> cluster;
    private final int firstPort;
    private volatile @Nullable SocketLoop loop;
    private @Nullable Listener listener;

    private PeerPort(Credentials credentials, List<Address> cluster, int firstPort) {
        this.credentials = credentials;
        this.cluster = cluster;
        this.firstPort = firstPort;
    }

    /**
     * Null if the worker is to share nothing. Unless a port is given, that is so on one machine, where no network fills and
     * a peer's bytes cost the same cores as a hub's. See {@code journal/workers-as-sources.md}.
     */
    static @Nullable PeerPort of(@Nullable Integer given, Credentials credentials, List<Address> cluster) {
        boolean local = isLocal(cluster);
        int port = Objects.requireNonNullElse(given, local ? 0 : USUAL_PORT);
        return port == 0 ? null : new PeerPort(credentials, cluster, port);
    }

    @Override
    public <E extends Endpoint> E start(Function<Loop, E> factory) {
        CompletableFuture<E> made = new CompletableFuture<>();
        loop = SocketLoop.start(
                "peers",
                credentials,
                own -> {
                    made.complete(factory.apply(own));
                    return made.join();
                },
                Restart::after);
        return made.join();
    }

    @Override
    public Optional<Address> listen() {
        if (listener == null) {
            try {
                listener = open(ownHost(), firstPort);
                LOG.info("Sharing large content with other workers on {}", listener.address());
            } catch (IOException | KnotworkException e) {
                LOG.warn("All content will come through the hub, and none from other workers: {}", e.getMessage());
            }
        }
        return Optional.ofNullable(listener).map(Listener::address);
    }

    private Listener open(String host, int port) {
        try {
            return Listener.open(
                    new Address(host, port), credentials, Map.of(Hello.PEER, Objects.requireNonNull(loop)));
        } catch (KnotworkException taken) {
            if (port + 1 == firstPort + PORTS || port == 65535) {
                throw taken;
            }
            return open(host, port + 1);
        }
    }

    /** Connecting a datagram socket sends nothing, and has the system choose the address that it would send from. */
    private String ownHost() throws IOException {
        InetSocketAddress server = cluster.stream()
                .map(PeerPort::resolve)
                .filter(address -> !address.isUnresolved())
                .min(Comparator.comparing(PeerPort::isLoopback))
                .orElseThrow(() -> new IOException("no host of the cluster is known"));
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(server);
            return socket.getLocalAddress().getHostAddress();
        }
    }

    private static InetSocketAddress resolve(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    /** Whether the whole cluster is on loopback. */
    static boolean isLocal(List<Address> cluster) {
        return cluster.stream().map(PeerPort::resolve).allMatch(PeerPort::isLoopback);
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
}
