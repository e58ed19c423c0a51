package dev.knotwork.cli.local;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The loopback ports of a local cluster. */
public final class Ports {
    public static final String HOST = "127.0.0.1";

    /** A coordinator uses the port after its own for Raft. */
    public static final int PER_NODE = 2;

    // Below the range from which the kernel numbers outgoing connections, or one could take a stopped node's port.
    private static final int LOWEST = 20_000;
    private static final int HIGHEST = 32_000;
    private static final int TRIES = 100;
    private static final Duration RELEASE = Duration.ofSeconds(3);

    private static final List<DatagramSocket> LEASES = new CopyOnWriteArrayList<>();

    private Ports() {}

    /** The first of so many consecutive free ports, which no other process of Knotwork chooses while this one lives. */
    public static int findFree(int count) {
        return findFree(count, ThreadLocalRandom.current().ints(TRIES, LOWEST, HIGHEST - count));
    }

    static int findFree(int count, IntStream candidates) {
        return candidates
                .filter(first -> IntStream.range(first, first + count).allMatch(port -> isFree(port) && lease(port)))
                .findFirst()
                .orElseThrow(() -> new KnotworkException("Found no " + count + " free ports. Give --base-port."));
    }

    /** A node binds its port seconds after it is chosen. Until then, the UDP port of that number stands for it. */
    private static boolean lease(int port) {
        try {
            return LEASES.add(new DatagramSocket(port, InetAddress.ofLiteral(HOST)));
        } catch (SocketException e) {
            return false;
        }
    }

    /** Allows a moment for a node that has just been killed to let go of its ports. */
    static void requireFree(List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            for (int port : of(node).toArray()) {
                if (!Polling.until(RELEASE, () -> isFree(port))) {
                    throw new KnotworkException("Port " + port + ", which " + node.name() + " needs, is in use or"
                            + " not allowed. Stop what uses it, or give a new cluster another --base-port.");
                }
            }
        }
    }

    private static IntStream of(LocalNode node) {
        if (node.address() == null) {
            return IntStream.empty();
        }
        int port = Address.parse(node.address()).port();
        return node.role() == Role.COORDINATOR ? IntStream.of(port, port + 1) : IntStream.of(port);
    }

    private static boolean isFree(int port) {
        try (ServerSocket probe = new ServerSocket()) {
            probe.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
