package dev.knotwork.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: the nodes of a local cluster, and how to start them again.
 *
 * @param workerHeap in megabytes, or null to leave it to the size of the machine
 */
record ClusterFile(
        int version,
        String address,
        String credentials,
        int basePort,
        int shards,
        int slots,
        @Nullable Integer workerHeap,
        List<LocalNode> nodes) {

    private static final String NAME = "cluster.json";
    private static final int VERSION = 1;
    private static final int COORDINATORS = 5;
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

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
    static ClusterFile plan(Path dir, ClusterShape shape, @Nullable ClusterFile old, Machine machine) {
        Integer heap = shape.workerHeapMegabytes();
        if (old != null) {
            requireSame(dir, "--coordinators", shape.coordinators, old.count(Role.COORDINATOR));
            requireSame(dir, "--shards", shape.shards, old.shards);
            requireSame(dir, "--base-port", shape.basePort, old.basePort);
            return layOut(
                            dir,
                            old.count(Role.COORDINATOR),
                            old.shards,
                            requireNonNullElse(shape.hubs, old.count(Role.HUB)),
                            requireNonNullElse(shape.workers, old.count(Role.WORKER)),
                            requireNonNullElse(shape.slots, old.slots),
                            heap != null ? heap : old.workerHeap,
                            old.basePort)
                    .withPidsOf(old);
        }
        int coordinators = requireNonNullElse(shape.coordinators, COORDINATORS);
        int shards = requireNonNullElse(shape.shards, machine.shards());
        int hubs = requireNonNullElse(shape.hubs, 0);
        int workers = requireNonNullElse(
                shape.workers, shape.slots == null ? machine.workers() : machine.workersWith(shape.slots));
        int slots = requireNonNullElse(shape.slots, machine.slotsFor(workers));
        int basePort = shape.basePort != null ? shape.basePort : Ports.findFree((coordinators + hubs) * Ports.PER_NODE);
        return layOut(dir, coordinators, shards, hubs, workers, slots, heap, basePort);
    }

    private static ClusterFile layOut(
            Path dir,
            int coordinators,
            int shards,
            int hubs,
            int workers,
            int slots,
            @Nullable Integer heap,
            int basePort) {
        ClusterShape.requireRange("--base-port", basePort, 1, 65_536 - (coordinators + hubs) * Ports.PER_NODE);
        List<LocalNode> nodes = new ArrayList<>();
        for (int i = 0; i < coordinators + hubs; i++) {
            String address = Ports.HOST + ":" + (basePort + i * Ports.PER_NODE);
            nodes.add(
                    i < coordinators
                            ? node(dir, Role.COORDINATOR, i + 1, address)
                            : node(dir, Role.HUB, i - coordinators + 1, address));
        }
        for (int i = 1; i <= workers; i++) {
            nodes.add(node(dir, Role.WORKER, i, null));
        }
        String address = nodes.subList(0, coordinators).stream()
                .map(node -> requireNonNull(node.address()))
                .collect(joining(","));
        return new ClusterFile(
                VERSION,
                address,
                dir.resolve("credentials").toString(),
                basePort,
                shards,
                slots,
                heap,
                List.copyOf(nodes));
    }

    private static LocalNode node(Path dir, Role role, int number, @Nullable String address) {
        String name = role + "-" + number;
        Path log = dir.resolve("logs").resolve(name + ".log");
        return new LocalNode(name, role, null, null, dir.resolve(name).toString(), log.toString(), address);
    }

    private static void requireSame(Path dir, String option, @Nullable Integer asked, int existing) {
        if (asked != null && asked != existing) {
            throw new KnotworkException(dir + " holds a cluster made with " + option + " " + existing
                    + ", which cannot change. Leave that option out, or use another --dir.");
        }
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
        return new ClusterFile(version, address, credentials, basePort, shards, slots, workerHeap, all);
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
