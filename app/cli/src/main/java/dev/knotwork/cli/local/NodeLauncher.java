package dev.knotwork.cli.local;

import static java.util.Objects.requireNonNull;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts and stops the processes of a local cluster. */
final class NodeLauncher {
    private static final Duration TO_DRAIN = Duration.ofSeconds(10);
    private static final Duration TO_STOP = TO_DRAIN.plusSeconds(5);

    /** Runs its arguments once it has read a line. If the launcher dies first, the input ends, and so does this. */
    private static final List<String> GATE = List.of("bash", "--norc", "-c", "read -r && exec \"$@\"", "knotwork-node");

    private final MachineShares machine;
    private final boolean temporary;
    private final List<String> workerFlags;
    private final Map<String, Process> children = new HashMap<>();

    /** @param temporary the nodes end with this process, and their data is of no further use */
    NodeLauncher(MachineShares machine, boolean temporary, List<String> workerFlags) {
        this.workerFlags = workerFlags;
        this.machine = machine;
        this.temporary = temporary;
    }

    /** Returns the node with its new process id. The process does nothing until {@link #release}. */
    LocalNode start(LocalNode node, ClusterFile cluster) throws IOException {
        // In a session of its own, a node is spared the signals meant for the terminal or script that started it.
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(GATE);
        if (node.role() == Role.WORKER) {
            command.addAll(Jvm.supervisor());
            // The listed process leads its own group, so that one signal can reach its children too.
            command.add("setsid");
        }
        command.addAll(Jvm.command(node.role(), flags(node, cluster)));
        if (node.role() == Role.WORKER && cluster.workerHeap() != null) {
            Jvm.override(command, "-Xmx" + cluster.workerHeap() + "m");
        }
        command.addAll(arguments(node, cluster));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(new File(node.dir()).getParentFile())
                .redirectOutput(Redirect.appendTo(new File(node.log())))
                .redirectErrorStream(true);
        Credentials all = Credentials.load(Path.of(cluster.credentials()));
        Credentials own = node.role() == Role.WORKER ? all.forWorker() : all;
        builder.environment().put(Credentials.VARIABLE, own.path().toString());
        Process process = builder.start();
        children.put(node.name(), process);
        return node.withPid(process.pid()).withSupervisor(node.role() == Role.WORKER ? process.pid() : null);
    }

    /** Lets a node that has been started run. A temporary one goes on watching its input. */
    void release(LocalNode node) throws IOException {
        OutputStream input = requireNonNull(children.get(node.name())).getOutputStream();
        input.write('\n');
        input.flush();
        if (!temporary) {
            input.close();
        }
    }

    /** A child counts from its first moment, when its command line may not yet show what it is. */
    boolean isRunning(LocalNode node) {
        Process child = children.get(node.name());
        return (child != null && child.isAlive())
                || node.supervisorProcess().isPresent()
                || node.process().isPresent();
    }

    /** Returns when the nodes have gone. One that does not stop when asked is killed. */
    void stop(List<LocalNode> nodes) {
        Map<LocalNode, Long> workers = new HashMap<>();
        nodes.stream()
                .filter(node -> node.role() == Role.WORKER)
                .forEach(node -> node.process().ifPresent(jvm -> workers.put(node, jvm.pid())));
        stopJvms(nodes);
        // A spare child that is still starting would notice only seconds later that its worker has gone.
        workers.forEach((node, jvm) -> Polling.until(TO_STOP, () -> {
            List<ProcessHandle> left = node.childrenLeftBy(jvm);
            left.forEach(ProcessHandle::destroyForcibly);
            return left.isEmpty();
        }));
    }

    private void stopJvms(List<LocalNode> nodes) {
        if (temporary || !signal(nodes, false)) {
            if (!signal(nodes, true)) {
                throw new KnotworkException("These nodes did not stop: "
                        + nodes.stream()
                                .filter(this::isRunning)
                                .map(LocalNode::name)
                                .toList());
            }
        }
    }

    private boolean signal(List<LocalNode> nodes, boolean kill) {
        for (LocalNode node : nodes) {
            Process child = children.get(node.name());
            // The supervisor is first, or it could replace a JVM that happens to crash just then.
            Stream.of(
                            node.supervisorProcess()
                                    .or(() -> Optional.ofNullable(child).map(Process::toHandle)),
                            node.process())
                    .flatMap(Optional::stream)
                    .distinct()
                    .toList()
                    .forEach(kill || node.isPaused() ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
        }
        return Polling.until(TO_STOP, () -> nodes.stream().noneMatch(this::isRunning));
    }

    private List<String> flags(LocalNode node, ClusterFile cluster) {
        Role role = node.role();
        int heap = machine.heap(role, cluster.count(role), cluster.slots());
        List<String> flags = new ArrayList<>(machine.flags(role));
        flags.add(node.mark());
        flags.add("-Xmx" + heap + "m");
        flags.add("-XX:ActiveProcessorCount=" + machine.cores(role, cluster.slots()));
        if (role == Role.WORKER) {
            flags.addAll(workerFlags);
        }
        return flags;
    }

    private List<String> arguments(LocalNode node, ClusterFile cluster) {
        List<String> arguments = new ArrayList<>(List.of(
                node.role().toString(),
                "--name=" + node.name(),
                "--cluster=" + (node.role() == Role.COORDINATOR ? cluster.machines() : cluster.address())));
        arguments.addAll(
                switch (node.role()) {
                    case COORDINATOR ->
                        List.of(
                                "--listen=" + node.address(),
                                "--dir=" + node.dir(),
                                "--shards=" + cluster.shards(),
                                "--stripes=" + cluster.stripes());
                    case HUB -> List.of("--listen=" + node.address());
                    case WORKER ->
                        List.of(
                                "--slots=" + cluster.slots(),
                                "--batching=" + machine.batching(cluster.count(Role.WORKER) * cluster.slots()),
                                "--listed-in=" + new File(node.dir()).getParent(),
                                "--drain=" + TO_DRAIN.toSeconds() + "s");
                });
        if (temporary) {
            arguments.add("--exit-with-parent");
        }
        return arguments;
    }
}
