package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.ThreadDump;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A cluster of real processes, and the faults that a test can give it. Nodes are named as {@code up} names them:
 * coordinator-1, hub-1, worker-1 and so on. Their logs are kept in {@code target/cluster-logs}.
 */
public final class TestCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final PortLease ports;
    private final List<Command> commands = new ArrayList<>();
    private final Map<String, ProcessHandle> byHand = new HashMap<>();

    /** The nodes that the test has made get stuck or lose a thread. Any other that does so fails it. */
    final Set<String> broken = new HashSet<>();

    private TestCluster(LocalCluster cluster, PortLease ports) {
        this.cluster = cluster;
        this.ports = ports;
    }

    /** For more nodes than a {@link PortLease} has ports for. It lets {@code up} choose them, so no node may stop. */
    public static TestCluster startLarge(String... options) throws IOException {
        return new TestCluster(LocalCluster.temporary(ClusterShape.of(options)), PortLease.take());
    }

    /** Takes the options of {@code up}, but for {@code --dir} and {@code --base-port}. */
    public static TestCluster start(String... options) throws IOException {
        PortLease ports = PortLease.take();
        String[] all = Stream.concat(Stream.of(options), Stream.of("--base-port=" + ports.first()))
                .toArray(String[]::new);
        return new TestCluster(LocalCluster.temporary(ClusterShape.of(all)), ports);
    }

    /** Its addresses, credentials, nodes and folder. */
    public LocalCluster local() {
        return cluster;
    }

    /** The variables that point a process at this cluster. */
    public Map<String, String> environment() {
        return Map.of(
                "KNOTWORK_CLUSTER",
                cluster.address(),
                Credentials.VARIABLE,
                cluster.credentials().path().toString());
    }

    public Cluster connect() {
        return Cluster.connect(cluster.address(), cluster.credentials().path());
    }

    /** Starts a {@code knotwork} command against this cluster. It is killed, at the latest, with the cluster. */
    public Command knotwork(Object... arguments) throws IOException {
        commands.add(Command.knotwork(environment(), arguments));
        return commands.getLast();
    }

    /** What the program prints under {@code knotwork run}, where it must succeed. */
    public String run(UserProgram program, Object... arguments) throws IOException, InterruptedException {
        return knotwork("run", program.jar(), arguments).await().output();
    }

    /** Asks the control leader, for instance {@code query(RunSummary.class, "run", id)}. */
    public <T> T query(Class<T> type, String verb, String... arguments) throws IOException {
        try (Session session = Session.connect(cluster.addresses(), cluster.credentials())) {
            return Command.JSON.readValue(session.query(verb, arguments), type);
        }
    }

    public Status status() throws IOException {
        return query(Status.class, "status");
    }

    /** The first status that meets the condition. A cluster that is between two leaders gives none. */
    public Status awaitStatus(Predicate<Status> condition) {
        return await().atMost(Command.LIMIT)
                .pollInterval(Duration.ofMillis(100))
                .ignoreExceptionsInstanceOf(KnotworkException.class)
                .until(this::status, condition);
    }

    public LocalNode node(String name) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Waits for a command to end, and fails as soon as a worker has replaced its JVM or turned to a child process. */
    void assertEndsOnOneJvm(Command command, String worker) throws IOException {
        Path log = Path.of(node(worker).log());
        Predicate<String> isCrash = line -> line.contains("another is starting") || line.contains("child process");
        await().atMost(Command.LIMIT).until(() -> !command.process().isAlive() || isCrash.test(Files.readString(log)));
        assertThat(Files.readAllLines(log)).noneMatch(isCrash);
    }

    /** Kills the nodes together and without warning, and returns when they have gone. */
    public void kill(String... names) {
        List<ProcessHandle> processes = Stream.of(names).map(this::process).toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    /** Tells a node to stop, as {@code systemctl stop} does. The future completes when it has gone. */
    public CompletableFuture<?> stop(String name) {
        ProcessHandle process = process(name);
        process.destroy();
        return process.onExit();
    }

    public void killAll() throws IOException {
        cluster.down();
    }

    /** Freezes a node, with its connections left open. */
    public void pause(String name) throws IOException, InterruptedException {
        signal("STOP", name);
    }

    public void resume(String name) throws IOException, InterruptedException {
        signal("CONT", name);
    }

    /** Kills a node and removes its disk. */
    public void wipe(String name) throws IOException, InterruptedException {
        if (node(name).process().isPresent()) {
            kill(name);
        }
        Command.start(Map.of(), "rm", "-r", node(name).dir()).await().output();
    }

    /** Starts every node that is down, and returns when all have joined. Takes the options of {@code up}. */
    public void restart(String... options) throws IOException {
        assertThat(cluster.up(ClusterShape.of(options))).as("takes calls").isTrue();
    }

    /** The same, for a cluster that must then wait for an operator, as one does that has a copy for a folder. */
    public void restartAfterLoss(String... options) throws IOException, InterruptedException {
        restartHeld(options);
        acceptLoss();
    }

    void restartHeld(String... options) throws IOException {
        assertThat(cluster.up(ClusterShape.of(options))).as("takes calls").isFalse();
    }

    void acceptLoss() throws IOException, InterruptedException {
        knotwork("accept-loss").await().output();
        restart();
    }

    /** Kills a coordinator or a hub, and starts it as it was but for these variables. */
    public void restartWith(String name, Map<String, String> variables) throws IOException {
        restartWith(name, variables, UnaryOperator.identity());
    }

    /** Kills a worker, and starts it as it was, but with an hour to drain. Returns its new process id. */
    long restartWithEndlessDrain(String name) throws IOException {
        return restartWithDrain(name, "1h");
    }

    long restartWithDrain(String name, String limit) throws IOException {
        String own = cluster.credentials().forWorker().path().toString();
        restartWith(
                name, Map.of(Credentials.VARIABLE, own), line -> line.replaceFirst("--drain=\\w+", "--drain=" + limit));
        return process(name).pid();
    }

    private void restartWith(String name, Map<String, String> variables, UnaryOperator<String> edit)
            throws IOException {
        String[] words = edit.apply(
                        Files.readString(Path.of("/proc/" + process(name).pid(), "cmdline")))
                .split("\0");
        kill(name);
        Map<String, String> all = new HashMap<>(environment());
        all.putAll(variables);
        commands.add(Command.start(all, List.of(words)));
        byHand.put(name, commands.getLast().process().toHandle());
    }

    @Override
    public void close() throws IOException {
        commands.forEach(Command::close);
        try (ports;
                cluster) {
            Path kept = Files.createDirectories(
                    Path.of("target/cluster-logs").resolve(cluster.dir().getFileName()));
            for (LocalNode node : cluster.nodes()) {
                Files.copy(Path.of(node.log()), kept.resolve(node.name() + ".log"));
            }
            for (LocalNode node : cluster.nodes()) {
                String log = Files.readString(Path.of(node.log()), StandardCharsets.ISO_8859_1);
                if (log.contains(ThreadDump.FAULT) && !broken.contains(node.name())) {
                    throw new AssertionError(node.name() + ": " + log.substring(log.indexOf(ThreadDump.FAULT)));
                }
            }
        }
    }

    private ProcessHandle process(String name) {
        return Optional.ofNullable(byHand.get(name))
                .filter(ProcessHandle::isAlive)
                .or(node(name)::process)
                .orElseThrow(() -> new AssertionError(name + " is not running"));
    }

    private void signal(String signal, String name) throws IOException, InterruptedException {
        Command.start(Map.of(), "kill", "-" + signal, process(name).pid())
                .await()
                .output();
    }
}
