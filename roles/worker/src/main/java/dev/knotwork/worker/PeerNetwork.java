package dev.knotwork.worker;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Loop;
import java.util.Optional;
import java.util.function.Function;

/** What a worker needs to share content with other workers: a second loop, and a port that leads to it. */
public interface PeerNetwork {
    /** Starts the loop, and returns its endpoint. */
    <E extends Endpoint> E start(Function<Loop, E> factory);

    /** Starts to listen, unless it does already, and says where. It is empty if it cannot. */
    Optional<Address> listen();
}
