package dev.knotwork.faults.inject;

import static dev.knotwork.faults.record.Event.Type.FAULT;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.workload.Quarry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;

/** Kills whichever worker holds one call, again and again. The check times each gap in the call's signs of life. */
final class Hunt {
    private static final int KILLS = 5;

    /** Victims stay down while this many workers are left, so that a restart does not stand in for reassignment. */
    private static final int ENOUGH_WORKERS = 3;

    /** For the crowd to attach, since its calls are lost and passed on with the one that they wait for. */
    private static final Duration GATHERING = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration LOOK = Duration.ofMillis(50);

    private final Nodes nodes;
    private final Quarry quarry;
    private final BiConsumer<Event.Type, String> notes;

    Hunt(Nodes nodes, Quarry quarry, BiConsumer<Event.Type, String> notes) {
        this.nodes = nodes;
        this.quarry = quarry;
        this.notes = notes;
    }

    void run() throws IOException, InterruptedException {
        try {
            awaitHolder();
            Thread.sleep(GATHERING);
            for (int i = 0; i < KILLS; i++) {
                killHolder();
                if (nodes.running("worker").size() < ENOUGH_WORKERS) {
                    nodes.restart();
                }
            }
        } finally {
            quarry.release();
        }
    }

    private void killHolder() throws IOException, InterruptedException {
        List<LocalNode> victim = List.of(awaitHolder());
        notes.accept(FAULT, Fault.KILL_HOLDER.on(victim));
        Instant killed = Instant.now();
        nodes.end("KILL", victim);
        LocalNode heir = awaitHolder();
        Duration gap = Duration.between(killed, Instant.now());
        System.out.printf("%16s%s had the call after %.1f s%n", "", heir.name(), gap.toMillis() / 1000.0);
        Thread.sleep(Injector.LOST.minus(gap));
    }

    /** The worker that runs the call, itself or in a child process. */
    LocalNode awaitHolder() throws IOException, InterruptedException {
        Instant end = Instant.now().plus(PATIENCE);
        while (Instant.now().isBefore(end)) {
            for (ProcessHandle holder : quarry.holders()) {
                for (LocalNode worker : nodes.running("worker")) {
                    if (worker.process().filter(it -> isWithin(holder, it)).isPresent()) {
                        return worker;
                    }
                }
            }
            Thread.sleep(LOOK);
        }
        throw new KnotworkException(
                "No worker has run " + quarry.call().name() + " for " + PATIENCE.toSeconds() + " s.");
    }

    private static boolean isWithin(ProcessHandle process, ProcessHandle worker) {
        return process.equals(worker)
                || process.parent().filter(it -> isWithin(it, worker)).isPresent();
    }
}
