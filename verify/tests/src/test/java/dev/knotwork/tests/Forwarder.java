package dev.knotwork.tests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Passes the connections to one loopback port on to another, until it is closed. */
final class Forwarder implements AutoCloseable {
    private final ServerSocket server;

    Forwarder(int port, int target) throws IOException {
        server = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            while (!server.isClosed()) {
                try {
                    Socket near = server.accept();
                    Thread.startVirtualThread(() -> serve(near, target));
                } catch (IOException _) {
                    // It has been closed.
                }
            }
        });
    }

    private void serve(Socket near, int target) {
        try (near;
                Socket far = new Socket(InetAddress.getLoopbackAddress(), target)) {
            Thread.startVirtualThread(() -> pump(far, near));
            pump(near, far);
        } catch (IOException _) {
            // Nothing listens there yet, and the caller will try again.
        }
    }

    private void pump(Socket from, Socket to) {
        byte[] bytes = new byte[8192];
        try (to) {
            for (int count; (count = from.getInputStream().read(bytes)) >= 0 && !server.isClosed(); ) {
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // Either end has gone.
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
