package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Copies;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.Elsewhere;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.Status;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries out at one hub what the control leader has ruled about sick nodes.
 *
 * <p>A worker that is set aside counts as late, so it is dealt and granted nothing, and what it has goes to others as well.
 * The calls that it has begun go on, and whichever copy commits first wins.
 */
final class Quarantine {
    private final HubConfig config;
    private final Upstream control;
    private final Workers workers;
    private final Clients clients;
    private final Consumer<Link> relieve;
    private List<Status.Sick> aside = List.of();
    private boolean drained;
    private volatile boolean own;

    /** @param relieve gives a worker's claims and top-level calls to others */
    Quarantine(HubConfig config, Upstream control, Workers workers, Clients clients, Consumer<Link> relieve) {
        this.config = config;
        this.control = control;
        this.workers = workers;
        this.clients = clients;
        this.relieve = relieve;
    }

    /** Whether this hub's process is set aside. Any thread may ask. */
    boolean isSetAside() {
        return own;
    }

    boolean isDrained() {
        return drained;
    }

    void heard(SetAside ruling) {
        aside = ruling.nodes();
        own = aside.stream().anyMatch(node -> node.role() != Status.Role.WORKER && isOwn(node.name()));
        workers.setAside(aside.stream()
                .filter(node -> node.role() == Status.Role.WORKER)
                .map(Status.Sick::name)
                .collect(Collectors.toSet()));
    }

    void heard(Vacate order) {
        if (isOwn(order.node())) {
            drained = !order.undo();
        } else if (!order.undo()) {
            workers.named(order.node()).forEach(worker -> worker.send(order, 0));
        }
    }

    void newControlLeader() {
        if (!aside.isEmpty()) {
            control.send(new SetAside(aside), 0);
        }
    }

    /** Call it each second, since a worker that comes from another hub brings its claims along. */
    void enforce(@Nullable Directory directory) {
        if (aside.stream().anyMatch(node -> node.role() == Status.Role.WORKER)) {
            workers.staying().forEach(worker -> worker.send(new Copies(workers.isSetAside(worker)), 0));
        }
        workers.setAside().forEach(relieve);
        if (own && directory != null) {
            List<Address> others = directory.hubs().stream()
                    .filter(hub -> !hub.equals(config.address()))
                    .toList();
            clients.tellAll(new Elsewhere(others));
        }
    }

    private boolean isOwn(String process) {
        return Status.Hub.processOf(config.name()).equals(process);
    }
}
