package dev.knotwork.host;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.Session;
import dev.knotwork.host.parcel.Parcel;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.SubmittedRun;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of a submitted run on this worker. One thread does the work. Another tells the control leader that it goes on,
 * and stops it once the leader says that it no longer counts.
 */
final class HostedMain {
    private static final Logger LOG = LoggerFactory.getLogger(HostedMain.class);
    private static final Duration BEAT = Duration.ofSeconds(1);

    /** How often a transfer is tried while the cluster can be reached. */
    private static final int MOST_TRIES = 3;

    /** Less than the watcher is given, so that a hung disk counts against the worker and not the run. */
    private static final int MOST_HUNG_BEATS = MainWatcher.SILENT_SECONDS - 5;

    private interface Transfer<T> {
        T over(Session session) throws IOException;
    }

    private final StartMain order;
    private final Supplier<List<Address>> cluster;
    private final Credentials credentials;
    private final MainJvms jvms;
    private final String id;
    private final AtomicInteger beatsSinceProbe = new AtomicInteger();
    private final CountDownLatch stopped = new CountDownLatch(1);

    @GuardedBy("this")
    private final Deque<Runnable> parts = new ArrayDeque<>();

    HostedMain(StartMain order, Supplier<List<Address>> cluster, Credentials credentials, MainJvms jvms) {
        this.order = order;
        this.cluster = cluster;
        this.credentials = credentials;
        this.jvms = jvms;
        this.id = HexFormat.of().toHexDigits(order.run());
    }

    /** Returns when the attempt is over, however that comes about. */
    void run() {
        LOG.info("Starting the main of run {}", id);
        try {
            Session questions = connect(false);
            Thread.ofPlatform().name("main-alive").daemon().start(() -> beat(questions));
            Thread.ofPlatform().name("main-disk").daemon().start(this::probeDisk);
            String ifFailed = SubmittedRun.UNFIT;
            try {
                Path folder = MainProcess.newFolder();
                ifFailed = SubmittedRun.FAILED;
                work(folder);
            } catch (IOException | RuntimeException e) {
                if (!awaitStop(Duration.ZERO)) {
                    LOG.warn("Cannot run the main of run {}: {}", id, e.toString());
                    questions.queryThroughOutage(ifFailed, id, order.pass(), MainWatcher.inWords(e));
                }
            }
        } catch (KnotworkException | CancellationException e) {
            LOG.debug("The main of run {} has been stopped", id, e);
        } finally {
            stop();
        }
    }

    private void work(Path folder) throws IOException {
        MainProcess process;
        try {
            Parcel.Inputs inputs =
                    transfer(false, from -> Parcel.read(from.chunks(), order.inputs(), Parcel.Inputs.class));
            process = new MainProcess(order, inputs, variables(), folder, jvms);
        } catch (IOException | RuntimeException e) {
            MainWatcher.remove(folder);
            throw e;
        }
        closeAtStop(process::close);
        transfer(false, from -> {
            process.unpack(from.chunks());
            return true;
        });
        int status = process.run();
        String verb = process.chose(status) ? SubmittedRun.EXITED : SubmittedRun.ENDED;
        transfer(true, to -> {
            SubmittedRun.Exit exit = process.store(status, to.chunks());
            try {
                return to.query(verb, id, order.pass(), Parcel.JSON.writeValueAsString(exit));
            } finally {
                Reference.reachabilityFence(exit);
            }
        });
    }

    private Map<String, String> variables() {
        return Map.of(
                "KNOTWORK_CLUSTER",
                cluster.get().stream().map(Address::toString).collect(Collectors.joining(",")),
                Credentials.VARIABLE,
                credentials.path().toAbsolutePath().toString());
    }

    /** Each try has a new session, since one that was long cut off may name content that has been freed. */
    private <T> T transfer(boolean inRun, Transfer<T> transfer) throws IOException {
        for (int tries = 1; ; tries++) {
            Session session = connect(inRun);
            try {
                return transfer.over(session);
            } catch (KnotworkException e) {
                if (tries == MOST_TRIES || awaitStop(BEAT)) {
                    throw e;
                }
            } finally {
                session.disconnect();
            }
        }
    }

    /**
     * Waits until the control leader answers, and confirms the attempt.
     *
     * @param inRun whether it takes the place of {@code main} in its run, which it needs in order to store
     */
    private Session connect(boolean inRun) {
        for (Duration pause = Duration.ZERO; !awaitStop(pause); pause = BEAT) {
            Session session;
            try {
                session = inRun
                        ? Session.join(
                                cluster.get(),
                                credentials,
                                new RunMessage.Open(order.attempt(), "", order.pass()),
                                LOG::debug)
                        : Session.connect(cluster.get(), credentials, "", LOG::debug);
            } catch (KnotworkException e) {
                LOG.debug("The main of run {} waits for the cluster", id, e);
                continue;
            }
            // Only main's own goodbye may say that the program has ended by itself.
            session.endAs(RunMessage.Ending.CANCELLED);
            closeAtStop(session::disconnect);
            if (counts(session)) {
                return session;
            }
            stop();
        }
        throw new CancellationException();
    }

    private boolean counts(Session session) {
        return Boolean.parseBoolean(session.queryThroughOutage(SubmittedRun.ALIVE, id, order.pass()));
    }

    /** It may hang for good. A disk that fails is not hung, and the attempt meets that failure itself. */
    private void probeDisk() {
        while (!awaitStop(BEAT)) {
            try {
                Files.delete(Files.createTempFile("knotwork-probe-", ""));
            } catch (IOException e) {
                LOG.debug("Cannot probe the disk", e);
            }
            beatsSinceProbe.set(0);
        }
    }

    private void beat(Session questions) {
        while (!awaitStop(BEAT)) {
            try {
                if (beatsSinceProbe.incrementAndGet() > MOST_HUNG_BEATS) {
                    questions.queryThroughOutage(
                            SubmittedRun.UNFIT,
                            id,
                            order.pass(),
                            "The disk of " + System.getProperty("java.io.tmpdir") + " hangs.");
                    stop();
                } else if (!counts(questions)) {
                    stop();
                }
            } catch (KnotworkException e) {
                LOG.debug("Cannot tell of the main of run {}", id, e);
            }
        }
    }

    /** Stops it, and lets the leader start it elsewhere at once. */
    void handBack() {
        stop();
        try (Session session = Session.connect(cluster.get(), credentials)) {
            session.query(SubmittedRun.RETURNED, id, order.pass());
        } catch (KnotworkException e) {
            LOG.info("Could not hand back the main of run {}, so it will be taken for lost: {}", id, e.getMessage());
        }
    }

    /** Returns whether it has stopped. */
    boolean awaitStop(Duration limit) {
        try {
            return stopped.await(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    private synchronized void closeAtStop(Runnable part) {
        if (awaitStop(Duration.ZERO)) {
            part.run();
            throw new CancellationException();
        }
        parts.push(part);
    }

    private synchronized void stop() {
        stopped.countDown();
        while (!parts.isEmpty()) {
            parts.pop().run();
        }
    }
}
