package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.ThreadDump;
import dev.knotwork.web.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A cluster whose nodes are started one by one, as an operator starts them, each from any build. A node is named for its role, as in
 * coordinator-1. A build is given as what it makes of this build's command line.
 */
final class HandCluster implements AutoCloseable {
    static final UnaryOperator<List<String>> THIS_BUILD = UnaryOperator.identity();

    /** What processes that start from now on are given as {@code KNOTWORK_CLUSTER}. */
    final List<Address> coordinators = new ArrayList<>();

    final Path secrets;

    private final Path dir;
    private final PortLease ports = PortLease.take();
    private final Map<String, Address> hubs = new HashMap<>();
    private final Map<String, Command> running = new HashMap<>();
    private final Map<Command, String> started = new LinkedHashMap<>();
    private int usedPorts;

    HandCluster(Path dir, int count) throws IOException {
        this.dir = dir;
        secrets = dir.resolve("secrets");
        Credentials.create(secrets);
        while (coordinators.size() < count) {
            coordinators.add(newAddress());
        }
    }

    Address newAddress() {
        usedPorts += 2;
        return new Address("127.0.0.1", ports.first() + usedPorts - 2);
    }

    Command start(String name, UnaryOperator<List<String>> build, String... more) throws IOException {
        Role role = Role.valueOf(name.replaceAll("-.*", "").toUpperCase(Locale.ROOT));
        List<Object> options = switch (role) {
            case COORDINATOR -> {
                Address own = coordinators.get(Integer.parseInt(name.replaceAll(".*-", "")) - 1);
                yield List.of("--listen=" + own, "--dir=" + dir.resolve("" + own.port()), "--shards=2", "--zone=east");
            }
            case HUB -> List.of("--listen=" + hubs.computeIfAbsent(name, _ -> newAddress()));
            case WORKER -> List.of("--slots=2");
        };
        Command node = Command.start(
                environment(role == Role.WORKER ? "worker" : "node"),
                build.apply(Jvm.command(role, List.of("-Xmx768m", "-XX:ActiveProcessorCount=2"))),
                role,
                "--name=" + name,
                "--exit-with-parent",
                options,
                List.of(more));
        running.put(name, node);
        started.put(node, name);
        return node;
    }

    /** As {@code systemctl stop} does. */
    void stop(String name) throws InterruptedException {
        Command node = running.remove(name);
        node.process().toHandle().destroy();
        node.await();
    }

    void kill(String name) throws InterruptedException {
        Command node = running.remove(name);
        node.close();
        node.await();
    }

    /** Starts a node, and waits as the manual says to before the next is taken. */
    void startAndAwait(String name, UnaryOperator<List<String>> build) throws IOException {
        start(name, build);
        awaitHealth();
    }

    /** Waits until the cluster is healthy, and lists every node that is running. */
    Status awaitHealth() {
        return awaitStatus(status -> Health.of(status).level() == Health.Level.HEALTHY
                && status.nodes().stream()
                        .filter(node -> node.role() != Hello.Role.CLIENT)
                        .map(Status.Node::name)
                        .collect(Collectors.toSet())
                        .equals(running.keySet()));
    }

    Status awaitStatus(Predicate<Status> condition) {
        return await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(100))
                .ignoreExceptionsInstanceOf(KnotworkException.class)
                .until(this::status, condition);
    }

    private Status status() throws IOException {
        try (Session session = Session.connect(coordinators, Credentials.load(secrets.resolve("client")))) {
            return Command.JSON.readValue(session.query("status"), Status.class);
        }
    }

    /** Starts a command with the credentials in one folder of the secrets, such as node or client. */
    Command knotwork(UnaryOperator<List<String>> build, String role, String command, Object... arguments)
            throws IOException {
        Command process = Command.start(environment(role), build.apply(Jvm.commandNamed(command)), arguments);
        started.put(process, command);
        return process;
    }

    /** What a running node has logged. */
    String logOf(String name) {
        return running.get(name).errSoFar();
    }

    /** What all processes have written to standard error, running or not. */
    String logs() {
        return started.entrySet().stream()
                .map(each -> "== " + each.getValue() + "\n" + each.getKey().errSoFar())
                .collect(Collectors.joining());
    }

    private Map<String, String> environment(String role) {
        return Map.of(
                "KNOTWORK_CLUSTER",
                coordinators.stream().map(Address::toString).collect(Collectors.joining(",")),
                Credentials.VARIABLE,
                secrets.resolve(role).toString(),
                "KNOTWORK_MARKS",
                dir.resolve("marks").toString());
    }

    @Override
    public void close() throws IOException {
        String logs = logs();
        try (ports) {
            started.keySet().forEach(Command::close);
            started.keySet().forEach(each -> each.process().onExit().join());
            Files.writeString(
                    Files.createDirectories(Path.of("target/cluster-logs")).resolve(dir.getFileName() + ".log"), logs);
        }
        assertThat(logs).doesNotContain(ThreadDump.FAULT);
    }
}
