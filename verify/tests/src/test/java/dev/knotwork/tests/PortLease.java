package dev.knotwork.tests;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * A block of loopback ports that no other test takes, even while the nodes that use them are down. Listening on the
 * port just before the block is what holds it, so a lease also ends with its process.
 */
record PortLease(ServerSocket guard) implements AutoCloseable {
    // Between the ports from which `up` chooses and those that the kernel gives to outgoing connections.
    private static final int LOWEST = 32_000;
    private static final int HIGHEST = 32_768;
    private static final int BLOCK = 24;

    static PortLease take() throws IOException {
        for (int port = LOWEST; port + BLOCK <= HIGHEST; port += BLOCK) {
            try {
                return new PortLease(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
            } catch (BindException _) {
                // Another test holds this block.
            }
        }
        throw new IOException("Every block of ports from " + LOWEST + " to " + HIGHEST + " is taken.");
    }

    int first() {
        return guard.getLocalPort() + 1;
    }

    @Override
    public void close() throws IOException {
        guard.close();
    }
}
