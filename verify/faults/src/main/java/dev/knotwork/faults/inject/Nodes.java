package dev.knotwork.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.load.Target;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The processes of a cluster that the harness has started. None outlives it. */
public final class Nodes implements AutoCloseable {
    private final LocalCluster cluster;
    private final Map<String, Drive> drives = new HashMap<>();

    /** The names of those that the harness has ended since it last started them. */
    private final Set<String> ended = ConcurrentHashMap.newKeySet();

    private final Thread onExit = new Thread(this::killAll);

    private Nodes(LocalCluster cluster) {
        this.cluster = cluster;
    }

    public static Nodes start(Path dir, ClusterShape shape) throws IOException {
        Nodes nodes = new Nodes(LocalCluster.in(dir));
        nodes.cluster.up(shape);
        Runtime.getRuntime().addShutdownHook(nodes.onExit);
        return nodes;
    }

    /** Founds the cluster anew, with each coordinator on an empty drive whose images are under {@code home}. */
    public void moveToDrives(Path home) throws IOException, InterruptedException {
        long parent = ProcessHandle.current().parent().orElseThrow().pid();
        if (Files.isSameFile(Path.of("/proc/self/ns/mnt"), Path.of("/proc/" + parent + "/ns/mnt"))) {
            throw new KnotworkException("Drives need a mount namespace of their own. Run `bin/faults --drives`.");
        }
        killAll();
        for (LocalNode node : all()) {
            if (node.name().startsWith("coordinator")) {
                drives.put(node.name(), new Drive(home.resolve(node.name()), Path.of(node.dir())));
            }
        }
        // Its folders are all empty, so it is held. Nothing has been saved yet, and any later hold is still a finding.
        restartAcceptingLoss();
    }

    void restartAcceptingLoss() throws IOException, InterruptedException {
        if (!cluster.up(ClusterShape.of())) {
            requireSuccess("accept-loss");
            requireSuccess("health", "--wait=120");
        }
        restart();
    }

    Drive drive(LocalNode coordinator) {
        return requireNonNull(drives.get(coordinator.name()));
    }

    public Target target() {
        return new Target(cluster.address(), cluster.credentials());
    }

    /** Starts a {@code knotwork} command as an operator would, with its errors among its output. */
    Process command(String... arguments) throws IOException {
        return target().command(arguments).redirectErrorStream(true).start();
    }

    void requireSuccess(String... arguments) throws IOException, InterruptedException {
        Process process = command(arguments);
        String output = process.inputReader().readAllAsString();
        if (process.waitFor() != 0) {
            throw new KnotworkException(arguments[0] + " failed: " + output);
        }
    }

    /** Issues credentials, and gives the cluster as their user sees it. */
    public Target newUser(String name) throws IOException, InterruptedException {
        Path secrets = cluster.credentials().path();
        requireSuccess("credentials", "--dir=" + secrets, "--user=" + name);
        return new Target(cluster.address(), Credentials.load(secrets.resolve("users", name)));
    }

    List<LocalNode> all() {
        return cluster.nodes();
    }

    List<LocalNode> running(String role) {
        return all().stream()
                .filter(node -> node.name().startsWith(role) && node.process().isPresent())
                .toList();
    }

    /** Starts those that are down, and returns when all have joined and caught up. */
    public synchronized void restart() throws IOException {
        requireRunning();
        ended.clear();
        up(ClusterShape.of());
    }

    synchronized void gainStripes(int count) throws IOException {
        up(ClusterShape.of("--stripes=" + count));
    }

    private void up(ClusterShape shape) throws IOException {
        if (!cluster.up(shape)) {
            throw new KnotworkException(Status.HELD);
        }
    }

    /** Sends a signal to all at once. A worker's child processes are on its machine, so they get it too. */
    void signal(String signal, List<LocalNode> nodes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" -- \"$@\"", signal));
        // Each node leads a process group of its own.
        processes(nodes).forEach(process -> command.add("-" + process.pid()));
        run(command.toArray(String[]::new));
    }

    /** Returns when they have gone. */
    void end(String signal, List<LocalNode> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = processes(nodes);
        nodes.forEach(node -> ended.add(node.name()));
        signal(signal, nodes);
        processes.forEach(process -> process.onExit().join());
    }

    public void killAll() {
        kill(all()).forEach(process -> process.onExit().join());
    }

    /** Does not wait for the processes, which it returns. */
    List<ProcessHandle> kill(List<LocalNode> nodes) {
        nodes.forEach(node -> ended.add(node.name()));
        List<ProcessHandle> processes = processes(nodes).stream()
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        return processes;
    }

    /** A node that ends when nothing was done to it is a finding, which a restart would hide. */
    public void requireRunning() {
        for (LocalNode node : all()) {
            if (node.process().isEmpty() && !ended.contains(node.name())) {
                throw new KnotworkException(node.name() + " has stopped by itself. See " + node.log());
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            for (Drive drive : drives.values()) {
                drive.resume();
            }
            killAll();
            for (Drive drive : drives.values()) {
                drive.unmount();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    static List<ProcessHandle> processes(List<LocalNode> nodes) {
        return nodes.stream().flatMap(node -> node.process().stream()).toList();
    }

    static void run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = process.inputReader().lines().toList();
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }
}
