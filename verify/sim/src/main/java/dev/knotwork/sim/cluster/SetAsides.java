package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.Status;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Which nodes the hubs have been told to set aside. */
public final class SetAsides implements Network.Tap {
    /** All that ever were. */
    public final Set<String> ever = new TreeSet<>();

    private final Map<String, List<String>> byHub = new HashMap<>();
    private List<String> latest = List.of();

    /** As the last hub to hear of it has them. */
    public List<String> now() {
        return latest;
    }

    /** Whether the hub at the other end of a worker's link has set that worker aside. */
    boolean includes(SimLink workersLink) {
        return byHub.getOrDefault(workersLink.remote.name, List.of()).contains(workersLink.node.name);
    }

    @Override
    public void received(SimLink link, Message message) {
        if (message instanceof SetAside ruling && link.hello().name().equals(link.node.name)) {
            latest = ruling.nodes().stream().map(Status.Sick::name).toList();
            byHub.put(link.node.name, latest);
            ever.addAll(latest);
        }
    }
}
