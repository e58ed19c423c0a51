package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import java.nio.file.Path;
import java.util.Map;

/** New credentials, a listener on loopback with a hub and one shard behind it, and a caller with a node's rights. */
final class Node implements AutoCloseable {
    static final Hello WORKER = new Hello(Hello.Role.WORKER, "worker-1", Hello.HUB);
    static final Hello CLIENT = new Hello(Hello.Role.CLIENT, "ann", Hello.HUB);

    final Credentials credentials;
    final Credentials clientCredentials;
    final Probe hub;
    final Probe shard;
    final Probe caller;
    final Listener listener;
    final Address address;

    Node(Path dir) {
        credentials = Credentials.create(dir);
        clientCredentials = Credentials.load(dir.resolve("client"));
        hub = new Probe("hub", credentials);
        shard = new Probe("shard", credentials);
        caller = new Probe("caller", credentials);
        listener = Listener.open(new Address("127.0.0.1", 0), credentials, Map.of(Hello.HUB, hub.loop, 0, shard.loop));
        address = listener.address();
    }

    @Override
    public void close() {
        listener.close();
        caller.close();
        hub.close();
        shard.close();
        // Netty's leak detector needs a collection and a later allocation to see a leak. This count needs neither.
        assertThat(Buffers.POOL.pinnedDirectMemory() + Buffers.POOL.pinnedHeapMemory())
                .as("bytes that did not go back to the pool")
                .isZero();
    }
}
