package dev.knotwork.cli.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Tells a supervisor each second that a node is alive, and whether it is ready: a line such as {@code 1800000000 ready}. A shell
 * can read that without starting a JVM, and the node needs no port that lacks TLS.
 */
final class ProbeFile {
    private final Path file;
    private final BooleanSupplier ready;

    private ProbeFile(Path file, BooleanSupplier ready) {
        this.file = file;
        this.ready = ready;
    }

    static void keep(Path file, BooleanSupplier ready) {
        ProbeFile probe = new ProbeFile(file, ready);
        try {
            probe.write();
        } catch (IOException e) {
            throw new KnotworkException("Cannot write the --probe-file " + file + ": " + e, e);
        }
        Thread.ofPlatform().name("probe").daemon().start(probe::run);
    }

    private void run() {
        for (boolean failing = false; ; ) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            try {
                write();
                failing = false;
            } catch (IOException e) {
                if (!failing) {
                    NodeCommand.LOG.warn("Cannot write {}: {}", file, e.toString());
                }
                failing = true;
            }
        }
    }

    private void write() throws IOException {
        String state = ready.getAsBoolean() ? "ready" : "waiting";
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.move(Files.writeString(draft, Instant.now().getEpochSecond() + " " + state + "\n"), file, ATOMIC_MOVE);
    }
}
