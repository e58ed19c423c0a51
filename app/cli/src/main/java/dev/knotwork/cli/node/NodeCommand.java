package dev.knotwork.cli.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.net.Bearer;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.ThreadDump;
import dev.knotwork.protocol.trunk.Trunks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that run one node in the foreground have in common. */
public abstract class NodeCommand implements Callable<Integer> {
    static final Logger LOG = LoggerFactory.getLogger("dev.knotwork.Node");

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--name", paramLabel = "NAME", description = "The node's name, unique in its cluster.")
    private @Nullable String name;

    @Option(names = "--verbose", description = "Logs in detail.")
    private boolean verbose;

    @Option(
            names = "--probe-file",
            paramLabel = "FILE",
            description = "Writes the time there each second, and then `ready` or `waiting`.")
    private @Nullable Path probeFile;

    /** A temporary cluster's parent holds the other end of standard input, which the kernel closes however it ends. */
    @Option(names = "--exit-with-parent", hidden = true)
    private boolean exitWithParent;

    @GuardedBy("this")
    private final Deque<AutoCloseable> parts = new ArrayDeque<>();

    private volatile BooleanSupplier ready = () -> false;

    /** Starts the node, passing each part to {@link #keep}. */
    abstract void start(Credentials credentials) throws IOException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        Logging.forNode(verbose);
        Signals.on("URG", _ -> ThreadDump.print());
        if (exitWithParent) {
            InputStream parent = System.in;
            System.setIn(InputStream.nullInputStream());
            Thread.ofPlatform().name("parent").daemon().start(() -> haltAtEndOf(parent));
        }
        Credentials credentials = credentials();
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
        if (probeFile != null) {
            ProbeFile.keep(probeFile, () -> ready.getAsBoolean());
        }
        start(credentials);
        new CountDownLatch(1).await();
        return 0;
    }

    Credentials credentials() {
        return nodeCredentials();
    }

    public static Credentials nodeCredentials() {
        return Credentials.find().require(Bearer.NODE);
    }

    /** Says how to tell that the cluster can count on this node, so that another of its role may stop. */
    final void readyIf(BooleanSupplier test) {
        ready = test;
    }

    /** Puts a question on a loop's thread. One that is slow to answer has said no. */
    static boolean ask(SocketLoop loop, BooleanSupplier question) {
        return CompletableFuture.supplyAsync(question::getAsBoolean, loop)
                .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                .join();
    }

    final String nameOr(String usual) {
        if (name != null && !name.matches("[\\w.:@-]{1,100}")) {
            throw new KnotworkException("--name takes up to 100 letters, digits and any of . : @ _ -");
        }
        return name == null ? usual : name;
    }

    /** Closes the part when the process is asked to stop, before any that was kept earlier. */
    final synchronized <T extends AutoCloseable> T keep(T part) {
        parts.push(part);
        return part;
    }

    /** A hub that has been started, and the loop that it runs on. */
    record RunningHub(Hub logic, SocketLoop loop) {}

    /** Starts a hub, which sends its workers on when the process is asked to stop. */
    final RunningHub startHub(HubConfig config, Credentials credentials) {
        CompletableFuture<Hub> hub = new CompletableFuture<>();
        SocketLoop loop = keep(SocketLoop.start("hub", credentials, own -> {
            Trunks<Hub> trunks = new Trunks<>(own, lanes -> new Hub(lanes, config));
            hub.complete(trunks.role());
            return trunks;
        }));
        keep(() -> loop.execute(hub.join()::leave));
        return new RunningHub(hub.join(), loop);
    }

    /** Closes this and then the parts, unless they are closed already. */
    final synchronized void stopAfter(AutoCloseable first) {
        if (!parts.isEmpty()) {
            parts.push(first);
            stop();
        }
    }

    private synchronized void stop() {
        for (AutoCloseable part; (part = parts.poll()) != null; ) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("Could not stop cleanly", e);
            }
        }
    }

    /** Ends the process at once. */
    void halt() {
        Runtime.getRuntime().halt(0);
    }

    private void haltAtEndOf(InputStream parent) {
        try {
            parent.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            LOG.warn("Lost touch with the parent process", e);
        }
        halt();
    }
}
