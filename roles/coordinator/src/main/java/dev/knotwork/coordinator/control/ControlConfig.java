package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.Stripes;
import java.time.InstantSource;
import java.util.List;

/**
 * @param name of the coordinator that this member is on
 * @param memoryBytes the most that accepted jobs may take
 * @param clock dates runs. No duration is taken from it, since the next leader's may differ.
 */
public record ControlConfig(String name, Stripes stripes, long memoryBytes, InstantSource clock) {
    public ControlConfig(String name, Stripes stripes, long memoryBytes) {
        this(name, stripes, memoryBytes, InstantSource.system());
    }

    ControlConfig after(List<Stripes.Moved> moves) {
        return new ControlConfig(name, stripes.after(moves), memoryBytes, clock);
    }

    /** The directory of this cluster while it has no separate hubs. */
    Directory directory() {
        return Directory.of(stripes);
    }
}
