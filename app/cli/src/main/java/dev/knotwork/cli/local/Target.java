package dev.knotwork.cli.local;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster that a command's calls go to: the one that the user named, or else one started for the occasion. */
public record Target(
        List<Address> addresses,
        Credentials credentials,
        @Nullable LocalCluster temporary) implements AutoCloseable {

    public static Target open(ClusterOptions options, ClusterShape shape) throws IOException {
        Optional<List<Address>> named = options.addresses();
        if (named.isPresent()) {
            if (isGiven(shape)) {
                throw new KnotworkException("Options that size a cluster are for a temporary one, so they cannot go"
                        + " with --cluster or KNOTWORK_CLUSTER.");
            }
            return new Target(named.get(), Credentials.find(), null);
        }
        Session.STANDARD_ERROR.accept("No cluster is named, so starting a temporary one on this machine.");
        LocalCluster local = LocalCluster.temporary(shape);
        return new Target(local.addresses(), local.credentials(), local);
    }

    public static boolean isGiven(ClusterShape shape) {
        return Stream.of(
                        shape.coordinators,
                        shape.stripes,
                        shape.shards,
                        shape.hubs,
                        shape.workers,
                        shape.slots,
                        shape.workerHeap,
                        shape.basePort)
                .anyMatch(Objects::nonNull);
    }

    public Session session(String name) {
        return Session.connect(addresses, credentials, name, Session.STANDARD_ERROR);
    }

    public Cluster.Builder client(String name) {
        return Cluster.at(addresses.stream().map(Address::toString).collect(Collectors.joining(",")))
                .credentials(credentials.path())
                .name(name);
    }

    public boolean isOnThisMachine() throws UnknownHostException {
        return InetAddress.getByName(addresses.getFirst().host()).isLoopbackAddress();
    }

    @Override
    public void close() throws IOException {
        if (temporary != null) {
            temporary.close();
        }
    }
}
