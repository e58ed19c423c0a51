package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.Stripes;

/**
 * @param name of the coordinator that this member is on
 * @param memoryBytes the most that accepted jobs may take
 */
public record ControlConfig(String name, Stripes stripes, long memoryBytes) {
    /** The directory of this cluster while it has no separate hubs. */
    Directory directory() {
        return Directory.of(stripes);
    }
}
