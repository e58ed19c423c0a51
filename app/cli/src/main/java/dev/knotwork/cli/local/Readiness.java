package dev.knotwork.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Waits for a local cluster to take calls with all its nodes, and says why if it does not. */
final class Readiness implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final int LOG_LINES = 8;

    private final ClusterFile cluster;
    private final NodeLauncher launcher;
    private final Credentials credentials;
    private @Nullable Session session;
    private String obstacle = "";

    Readiness(ClusterFile cluster, NodeLauncher launcher) {
        this.cluster = cluster;
        this.launcher = launcher;
        this.credentials = Credentials.load(Path.of(cluster.credentials()));
    }

    /** Returns false if all are up, but wait for an operator to accept a loss. */
    boolean await() {
        if (!Polling.until(LIMIT, this::isReady)) {
            throw new KnotworkException(
                    "The cluster is not ready after " + LIMIT.toMinutes() + " minutes. " + obstacle);
        }
        return obstacle.isEmpty();
    }

    @Override
    public void close() {
        if (session != null) {
            session.close();
        }
    }

    private boolean isReady() {
        for (LocalNode node : cluster.nodes()) {
            if (!launcher.isRunning(node)) {
                throw new KnotworkException(node.name() + " has stopped. " + endOfLog(node));
            }
        }
        try {
            if (session == null) {
                session = Session.connect(Address.parseAll(cluster.address()), credentials, "", _ -> {});
            }
            obstacle = obstacleIn(Replies.ask(session, Status.class, "status"));
        } catch (KnotworkException e) {
            obstacle = e.getMessage() + "\n" + endOfLog(cluster.nodes().getFirst());
        }
        return obstacle.isEmpty() || obstacle.equals(Status.HELD);
    }

    private String obstacleIn(Status status) {
        for (LocalNode node : cluster.nodes()) {
            if (!hasJoined(node, status) && !node.isPaused()) {
                return node.name() + " has not joined. " + endOfLog(node);
            }
        }
        if (status.held()) {
            return Status.HELD;
        }
        return status.shards().stream().anyMatch(shard -> shard.leader().isEmpty()) ? "A shard has no leader." : "";
    }

    private boolean hasJoined(LocalNode node, Status status) {
        String name = node.name();
        boolean isHub = status.hubs().stream().anyMatch(hub -> hub.name().equals(name));
        return switch (node.role()) {
            case COORDINATOR ->
                isHub
                        && status.coordinators().stream()
                                .anyMatch(it -> it.name().equals(name) && it.up() && !it.catchingUp());
            case HUB -> isHub;
            case WORKER -> status.workers().stream().anyMatch(it -> it.name().equals(name) && isSettled(it, status));
        };
    }

    /** A worker first reaches a coordinator, and then moves to a separate hub if there is one and it serves. */
    private boolean isSettled(Status.Worker worker, Status status) {
        return cluster.count(Role.HUB) == 0
                || status.held()
                || status.hubs().stream()
                        .anyMatch(hub -> hub.separate() && hub.name().equals(worker.hub()));
    }

    private static String endOfLog(LocalNode node) {
        try {
            List<String> log = new String(Files.readAllBytes(Path.of(node.log())), UTF_8)
                    .lines()
                    .toList();
            return "The end of " + node.log() + ":\n  "
                    + String.join("\n  ", log.subList(Math.max(0, log.size() - LOG_LINES), log.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
