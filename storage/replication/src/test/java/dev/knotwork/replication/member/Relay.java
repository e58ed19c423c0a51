package dev.knotwork.replication.member;

import dev.knotwork.protocol.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;

/** Stands in front of one coordinator, and can hold back what the others send it. */
final class Relay implements AutoCloseable {
    private final ServerSocket front;
    private final Address behind = Coordinators.freshAddress();
    private volatile boolean holding;

    Relay(Coordinators cluster, int seat) throws IOException {
        Address advertised = cluster.addresses.get(seat);
        cluster.listenInstead.put(seat, behind);
        front = new ServerSocket(advertised.port() + 1, 50, InetAddress.getByName(advertised.host()));
        Thread.ofPlatform().daemon().start(this::accept);
    }

    void hold(boolean held) {
        holding = held;
    }

    private void accept() {
        while (!front.isClosed()) {
            try {
                Socket caller = front.accept();
                Thread.ofPlatform().daemon().start(() -> relay(caller));
            } catch (IOException e) {
                return;
            }
        }
    }

    private void relay(Socket caller) {
        try (caller;
                Socket callee = new Socket(behind.host(), behind.port() + 1)) {
            Thread.ofPlatform().daemon().start(() -> pump(callee, caller, () -> false));
            pump(caller, callee, () -> holding);
        } catch (IOException e) {
            // The caller sees its link close.
        }
    }

    private static void pump(Socket from, Socket to, BooleanSupplier held) {
        byte[] bytes = new byte[16 * 1024];
        try (to) {
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                while (held.getAsBoolean()) {
                    Thread.sleep(10);
                }
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException | InterruptedException e) {
            // The other end sees its link close.
        }
    }

    @Override
    public void close() throws IOException {
        holding = false;
        front.close();
    }
}
