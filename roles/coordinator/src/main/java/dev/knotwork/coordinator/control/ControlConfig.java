package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Directory;
import java.util.List;

/**
 * @param name of the coordinator that this member is on
 * @param memoryBytes the most that accepted jobs may take
 */
public record ControlConfig(String name, List<Address> coordinators, int shards, long memoryBytes) {
    /** The directory of this cluster while it has no separate hubs. */
    Directory directory() {
        return new Directory(coordinators, coordinators, shards, 0);
    }
}
