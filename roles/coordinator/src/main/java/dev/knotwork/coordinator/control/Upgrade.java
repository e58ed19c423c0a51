package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Hello.Role;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Builds;
import dev.knotwork.protocol.Status;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Knows which build every process runs, and raises the cluster's {@link Level} once all of them have the next. */
public final class Upgrade {
    /** The verb of the order that does so. */
    public static final String FINALIZE = "finalize";

    static final String TABLE = "level";

    /**
     * @param level the one in force afterwards
     * @param obstacle why it was not raised, or no text if it is the newest that any process has
     */
    public record Outcome(int level, String obstacle) {}

    private final Ledger ledger;

    /** Each hub's last list, which is empty until it has answered a poll. */
    private final Map<Link, List<Status.Node>> hubs = new LinkedHashMap<>();

    /** A log that holds no level is new, or from a release that all nodes had to leave together. So it takes the newest. */
    Upgrade(Ledger ledger, LedgerWriter writer, long now) {
        this.ledger = ledger;
        if (ledger.level() == 0) {
            writer.writeLazily(row(Level.newest()), now);
        }
    }

    static Change.Row row(int level) {
        return UserTables.row(TABLE, "", level);
    }

    void opened(Link hub) {
        hubs.put(hub, List.of());
    }

    void heard(Link hub, Builds builds) {
        hubs.replace(hub, builds.nodes());
    }

    void closed(Link hub) {
        hubs.remove(hub);
    }

    int level() {
        return Math.max(ledger.level(), Level.inForce());
    }

    /** The servers and the workers, and those clients that are behind some other process. */
    List<Status.Node> nodes() {
        int newest = all().mapToInt(Status.Node::level).max().orElse(0);
        return all().filter(node -> node.role() != Role.CLIENT || node.level() < newest)
                .distinct()
                .sorted(Comparator.comparing(Status.Node::name))
                .toList();
    }

    private Stream<Status.Node> all() {
        return hubs.values().stream().flatMap(List::stream);
    }

    /**
     * Call it just after a poll. A process that joins between that and the write is turned away once it hears the level.
     *
     * @param commands those that give orders to this leader, past the hubs
     * @param write makes a change durable
     */
    CompletableFuture<Outcome> finish(
            List<Status.Coordinator> coordinators,
            List<Status.Node> commands,
            Function<Change, CompletableFuture<Boolean>> write) {
        List<Status.Node> nodes =
                Stream.concat(nodes().stream(), commands.stream()).toList();
        Optional<String> obstacle = unheard(coordinators, nodes).or(() -> Status.Node.laggards(nodes));
        if (obstacle.isPresent()) {
            return CompletableFuture.completedFuture(new Outcome(level(), obstacle.get()));
        }
        // All have this build's level. It is written even if it is in force, so that no deposed leader answers.
        return write.apply(row(Level.newest())).thenApply(_ -> new Outcome(Level.newest(), ""));
    }

    private Optional<String> unheard(List<Status.Coordinator> coordinators, List<Status.Node> nodes) {
        Stream<String> machines = coordinators.stream()
                .filter(machine -> nodes.stream()
                        .noneMatch(node ->
                                node.role() == Role.COORDINATOR && node.name().equals(machine.name())))
                .map(Status.Coordinator::label);
        Stream<String> silent = hubs.entrySet().stream()
                .filter(hub -> hub.getValue().isEmpty())
                .map(hub -> hub.getKey().hello().name());
        return Stream.concat(machines, silent)
                .findFirst()
                .map(name -> name + " does not answer, so its release is unknown. Bring it up first.");
    }
}
