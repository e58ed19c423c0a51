package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.host.MainHost;
import dev.knotwork.net.Bearer;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.LoopWatch;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.worker.Worker;
import dev.knotwork.worker.WorkerConfig;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        header = "Runs one worker in the foreground.",
        description = "A worker runs calls. It keeps only a cache of jars, and waits for the cluster if"
                + " that is down. Its name is the machine's and its process id, unless given.")
public final class WorkerCommand extends NodeCommand {
    @Option(names = "--slots", paramLabel = "K", description = "Calls to run at once. Default: the machine's cores.")
    int slots = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--batching",
            paramLabel = "N",
            description =
                    "Claims N times as much work ahead, and sends fewer, larger messages. N is at most 8. Default: 1.")
    int batching = 1;

    @Option(
            names = "--drain",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "How long it may take to finish its calls when told to stop, such as 5m. Default: 30s.")
    Duration drain = Duration.ofSeconds(30);

    @Option(
            names = "--peer-port",
            paramLabel = "PORT",
            description = "Where it serves large content to other workers, or 0 for nowhere. If that is taken, it tries"
                    + " the next 15. Default: 7420, or 0 if the cluster is on loopback.")
    @Nullable
    Integer peerPort;

    /** The folder of the local cluster whose {@code cluster.json} lists this worker's process. */
    @Option(names = "--listed-in", hidden = true)
    @Nullable
    Path listedIn;

    private WorkerConfig config() throws IOException {
        ClusterShape.requireRange("--slots", slots, 1, ClusterShape.MAX_SLOTS);
        ClusterShape.requireRange("--batching", batching, 1, 8);
        if (peerPort != null) {
            ClusterShape.requireRange("--peer-port", peerPort, 0, 65535);
        }
        List<Address> addresses = Stream.concat(cluster.required().stream(), Restart.learntAddresses().stream())
                .distinct()
                .toList();
        String host = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
        String name = nameOr(host + "-" + ProcessHandle.current().pid());
        return new WorkerConfig(
                name, addresses, slots, batching, PeerPort.isLocal(addresses), WorkerChild.command(name));
    }

    @Override
    Credentials credentials() {
        Credentials found = Credentials.find();
        if (found.forWorker().isNode()) {
            throw new KnotworkException(
                    found.path() + " holds a node's credentials, with which any function could act as an operator. Set "
                            + Credentials.VARIABLE + " to the worker folder that `knotwork credentials` makes.");
        } else if (found.isNode()) {
            LOG.warn(
                    "Any function can read the node's credentials in {}, and so act as an operator. Give this worker"
                            + " only the worker folder that `knotwork credentials` makes.",
                    found.path());
        }
        return found.forWorker().require(Bearer.WORKER);
    }

    @Override
    void start(Credentials credentials) throws IOException {
        Restart.attach();
        WorkerConfig config = config();
        Path folder = listedIn;
        if (folder != null && Restart.isReplacement()) {
            Thread.ofPlatform().name("relist").daemon().start(() -> relist(folder));
        }
        OwnTrouble.awaitRoom();
        CompletableFuture<Worker> worker = new CompletableFuture<>();
        MainHost mains = new MainHost(() -> worker.join().addresses(), credentials, new HostedJvms());
        CompletableFuture<SocketLoop> running = new CompletableFuture<>();
        new OwnTrouble(then -> running.join().execute(() -> worker.join().drain(Duration.ZERO, then))).watch();
        SocketLoop loop = keep(SocketLoop.start(
                "worker",
                credentials,
                own -> {
                    worker.complete(new Worker(own, config, PeerPort.of(peerPort, credentials, config.cluster())));
                    worker.join().onMain(mains::start);
                    return worker.join();
                },
                Restart::after));
        // Functions must not run in a JVM that is shutting down, where parts of the JDK throw or are closed. A call
        // that
        // ends the JVM itself has no drain: that is a crash, and must leave it suspect.
        Runnable stop = () -> stopAfter(() -> drain(worker.join(), loop, mains));
        Signals.beforeShutdown(stop);
        loop.execute(() -> worker.join()
                .onVacate(() -> Thread.ofPlatform().name("drain").start(() -> {
                    stop.run();
                    System.exit(0);
                })));
        Restart.allow();
        LoopWatch.start(Restart::afterFault);
        running.complete(loop);
        readyIf(() -> ask(loop, () -> loop.hasOpenLink(Hello.Role.WORKER, Hello.HUB)));
        HeapToucher.startIfWanted();
        LOG.info("{} has {} slots, and works for {}", config.name(), config.slots(), config.cluster());
    }

    private static void relist(Path folder) {
        try {
            LocalCluster.relist(folder);
        } catch (IOException | KnotworkException e) {
            LOG.warn("Cannot record the new process id in {}: {}", folder, e.toString());
        }
    }

    private void drain(Worker worker, SocketLoop loop, MainHost mains) throws InterruptedException {
        Restart.forgo();
        LOG.info("Finishing its calls, for at most {} s", drain.toSeconds());
        CountDownLatch left = new CountDownLatch(1);
        loop.execute(() -> worker.drain(drain, left::countDown));
        mains.drain(drain);
        left.await();
    }

    @Override
    void halt() {
        Restart.forgo();
        super.halt();
    }
}
