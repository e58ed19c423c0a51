package dev.knotwork.cli;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Waits for a local cluster's nodes to join, and says why if they do not. */
final class Readiness {
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final int LOG_LINES = 8;

    private final ClusterFile cluster;
    private final NodeLauncher launcher;

    Readiness(ClusterFile cluster, NodeLauncher launcher) {
        this.cluster = cluster;
        this.launcher = launcher;
    }

    void await() {
        if (!Polling.until(LIMIT, () -> missing().isEmpty())) {
            throw failure(missing().getFirst(), "has not joined after " + LIMIT.toMinutes() + " minutes");
        }
    }

    private List<LocalNode> missing() {
        for (LocalNode node : cluster.nodes()) {
            if (!launcher.isRunning(node)) {
                throw failure(node, "has stopped");
            }
        }
        return cluster.nodes().stream()
                .filter(node -> Ports.of(node).anyMatch(Ports::isFree))
                .toList();
    }

    private static KnotworkException failure(LocalNode node, String what) {
        try {
            List<String> log = new String(Files.readAllBytes(Path.of(node.log())), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return new KnotworkException(node.name() + " " + what + ". The end of " + node.log() + ":\n  "
                    + String.join("\n  ", log.subList(Math.max(0, log.size() - LOG_LINES), log.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
