package dev.knotwork.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: the nodes of a local cluster, and how to start them again.
 *
 * @param address the coordinators of the first stripe
 * @param stripes one, if the file does not say
 * @param shards in each stripe
 * @param workerHeap in megabytes, or null to leave it to the size of the machine
 */
record ClusterFile(
        int version,
        String address,
        String credentials,
        int basePort,
        int stripes,
        int shards,
        int slots,
        @Nullable Integer workerHeap,
        List<LocalNode> nodes) {

    private static final String NAME = "cluster.json";
    private static final int VERSION = 1;
    private static final int COORDINATORS = 5;
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    ClusterFile {
        stripes = Math.max(1, stripes);
    }

    /** The file in this folder, or null if there is none. */
    static @Nullable ClusterFile read(Path dir) throws IOException {
        Path path = dir.resolve(NAME);
        if (!Files.exists(path)) {
            return null;
        }
        String problem = "it is not version " + VERSION;
        try {
            ClusterFile file = JSON.readValue(Files.readAllBytes(path), ClusterFile.class);
            if (file != null && file.version == VERSION && file.nodes != null && file.shards > 0) {
                for (LocalNode node : file.nodes) {
                    file = file.with(node.listedIn(dir));
                }
                return file;
            }
        } catch (JsonProcessingException e) {
            problem = e.getOriginalMessage();
        }
        throw new KnotworkException(
                path + " does not describe a Knotwork cluster (" + problem + "). Restore it, or use another --dir.");
    }

    static ClusterFile require(Path dir) throws IOException {
        ClusterFile file = read(dir);
        if (file == null) {
            throw new KnotworkException("There is no cluster in " + dir + ": it has no " + NAME + ".");
        }
        return file;
    }

    /** Replaces the file in one step, so that a reader never sees half of it. */
    void write(Path dir) throws IOException {
        Path draft = dir.resolve(NAME + ".new");
        String text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
        Files.writeString(draft, text, CREATE, TRUNCATE_EXISTING, SYNC);
        Files.move(draft, dir.resolve(NAME), ATOMIC_MOVE);
    }

    /** Lays out the cluster that the options ask for, keeping from the old one whatever they leave unsaid. */
    static ClusterFile plan(Path dir, ClusterShape shape, @Nullable ClusterFile old, MachineShares machine) {
        Integer heap = shape.workerHeapMegabytes();
        if (old != null) {
            int coordinators = old.count(Role.COORDINATOR) / old.stripes;
            requireSame(dir, "--coordinators", shape.coordinators, coordinators);
            if (shape.stripes != null && shape.stripes != old.stripes && !Stripes.canGrow(old.stripes, shape.stripes)) {
                throw new KnotworkException(Stripes.cannotGrow(old.stripes, shape.stripes));
            }
            requireSame(dir, "--shards", shape.shards, old.shards);
            requireSame(dir, "--base-port", shape.basePort, old.basePort);
            Counts counts = new Counts(
                    coordinators,
                    requireNonNullElse(shape.stripes, old.stripes),
                    old.shards,
                    requireNonNullElse(shape.hubs, old.count(Role.HUB)),
                    requireNonNullElse(shape.workers, old.count(Role.WORKER)),
                    requireNonNullElse(shape.slots, old.slots));
            return layOut(dir, counts, heap != null ? heap : old.workerHeap, old.basePort, old.nodes)
                    .withPidsOf(old);
        }
        int stripes = requireNonNullElse(shape.stripes, 1);
        int workers = requireNonNullElse(
                shape.workers, shape.slots == null ? machine.workers() : machine.workersWith(shape.slots));
        Counts counts = new Counts(
                requireNonNullElse(shape.coordinators, COORDINATORS),
                stripes,
                requireNonNullElse(shape.shards, Math.ceilDiv(machine.shards(), stripes)),
                requireNonNullElse(shape.hubs, 0),
                workers,
                requireNonNullElse(shape.slots, machine.slotsFor(workers)));
        int basePort = shape.basePort != null ? shape.basePort : Ports.findFree(counts.ports());
        return layOut(dir, counts, heap, basePort, List.of());
    }

    /** This file with the coordinators, stripes and shards that a restore has made. */
    ClusterFile withCoordinatorsOf(ClusterShape shape, Path dir) {
        Counts counts = new Counts(
                requireNonNull(shape.coordinators),
                requireNonNull(shape.stripes),
                requireNonNull(shape.shards),
                count(Role.HUB),
                count(Role.WORKER),
                slots);
        return layOut(dir, counts, workerHeap, basePort, nodes).withPidsOf(this);
    }

    private record Counts(int coordinators, int stripes, int shards, int hubs, int workers, int slots) {
        int ports() {
            return (coordinators * stripes + hubs) * Ports.PER_NODE;
        }
    }

    /** A node keeps the address that it had, and a new one takes the lowest that no old node has. */
    private static ClusterFile layOut(
            Path dir, Counts counts, @Nullable Integer heap, int basePort, List<LocalNode> old) {
        ClusterShape.requireRange("--base-port", basePort, 1, 65_536 - counts.ports());
        Map<String, String> had = old.stream()
                .filter(node -> node.address() != null)
                .collect(toMap(LocalNode::name, node -> requireNonNull(node.address())));
        Iterator<String> unused = Stream.iterate(basePort, port -> port + Ports.PER_NODE)
                .map(port -> Ports.HOST + ":" + port)
                .filter(address -> !had.containsValue(address))
                .iterator();
        UnaryOperator<String> addressOf = name -> had.containsKey(name) ? had.get(name) : unused.next();
        List<LocalNode> nodes = new ArrayList<>();
        for (int i = 0; i < counts.coordinators * counts.stripes; i++) {
            String name = Stripes.name(i % counts.coordinators, i / counts.coordinators);
            nodes.add(node(dir, Role.COORDINATOR, name, addressOf.apply(name)));
        }
        for (int i = 1; i <= counts.hubs; i++) {
            nodes.add(node(dir, Role.HUB, "hub-" + i, addressOf.apply("hub-" + i)));
        }
        for (int i = 1; i <= counts.workers; i++) {
            nodes.add(node(dir, Role.WORKER, "worker-" + i, null));
        }
        return new ClusterFile(
                VERSION,
                addresses(nodes.subList(0, counts.coordinators)),
                dir.resolve("credentials").toString(),
                basePort,
                counts.stripes,
                counts.shards,
                counts.slots,
                heap,
                List.copyOf(nodes));
    }

    private static LocalNode node(Path dir, Role role, String name, @Nullable String address) {
        Path log = dir.resolve("logs").resolve(name + ".log");
        return new LocalNode(name, role, null, null, dir.resolve(name).toString(), log.toString(), address);
    }

    private static String addresses(List<LocalNode> nodes) {
        return nodes.stream().map(node -> requireNonNull(node.address())).collect(joining(","));
    }

    /** The coordinators of every stripe, in the form that their own {@code --cluster} takes. */
    String machines() {
        return addresses(nodes.subList(0, count(Role.COORDINATOR)));
    }

    private static void requireSame(Path dir, String option, @Nullable Integer asked, int existing) {
        if (asked != null && asked != existing) {
            throw new KnotworkException(dir + " holds a cluster made with " + option + " " + existing
                    + ", which cannot change. Leave that option out, or use another --dir.");
        }
    }

    Stripes layout() {
        return new Stripes(Address.parseAll(machines()), stripes, shards);
    }

    int count(Role role) {
        return (int) nodes.stream().filter(node -> node.role() == role).count();
    }

    boolean lacks(LocalNode node) {
        return nodes.stream().noneMatch(node::isSameNode);
    }

    /** This file with a node in the place of the one of the same name, if there is one. */
    ClusterFile with(LocalNode changed) {
        List<LocalNode> all = nodes.stream()
                .map(node -> node.isSameNode(changed) ? changed : node)
                .toList();
        return new ClusterFile(version, address, credentials, basePort, stripes, shards, slots, workerHeap, all);
    }

    private ClusterFile withPidsOf(ClusterFile old) {
        ClusterFile file = this;
        for (LocalNode node : nodes) {
            for (LocalNode was : old.nodes) {
                if (was.isSameNode(node) && was.pid() != null) {
                    file = file.with(node.withPid(was.pid()).withSupervisor(was.supervisor()));
                }
            }
        }
        return file;
    }
}
