package dev.knotwork.coordinator;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import java.nio.file.Path;
import java.util.List;

/**
 * @param listen where it binds. Raft takes the next port.
 * @param advertised where others reach it, which is one of {@code coordinators}
 * @param coordinators all of them, in the same order on each
 * @param shards a key's shard follows from this, so it is the same on each, and fixed for the life of the cluster
 * @param dir where it keeps its data
 */
public record CoordinatorConfig(
        String name,
        Address listen,
        Address advertised,
        List<Address> coordinators,
        int shards,
        Path dir,
        Credentials credentials) {}
