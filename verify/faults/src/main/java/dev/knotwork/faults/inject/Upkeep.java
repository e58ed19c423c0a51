package dev.knotwork.faults.inject;

import static dev.knotwork.faults.record.Event.Type.BACKED_UP;
import static dev.knotwork.faults.record.Event.Type.FREED;
import static dev.knotwork.faults.record.Event.Type.RESTORED;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.load.Reread;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.record.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes backups and forgets the load's own results, again and again and whatever fault is on. A fault may fail either command. */
public final class Upkeep implements AutoCloseable {
    private static final Duration BETWEEN_BACKUPS = Duration.ofSeconds(5);
    private static final Duration BETWEEN_FORGETS = Duration.ofSeconds(15);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Pattern FINISHED = Pattern.compile("Backup (\\d+) is finished");
    private static final Pattern FORGOT_SOME = Pattern.compile("Forgot ([1-9].*) saved before");

    private final Nodes nodes;
    private final Path record;
    private final Path place;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CountDownLatch stopped = new CountDownLatch(1);

    /** The backups and the commands' output go beside the record. */
    public Upkeep(Nodes nodes, Path record) {
        this.nodes = nodes;
        this.record = record;
        this.place = record.resolveSibling("backups");
    }

    public void start() {
        repeat(BETWEEN_BACKUPS, BACKED_UP, FINISHED, "backup", "--to=" + place);
        repeat(BETWEEN_FORGETS, FREED, FORGOT_SOME, "forget", "--older-than=10s");
    }

    private void repeat(Duration pause, Event.Type type, Pattern success, String... command) {
        threads.execute(() -> {
            try {
                while (!stopped.await(pause.toMillis(), TimeUnit.MILLISECONDS)) {
                    long began = Recorder.now();
                    String output = run(command);
                    Matcher matcher = success.matcher(output);
                    if (matcher.find()) {
                        new Recorder(record).add(type, began, "", "", matcher.group(1));
                    }
                    String lastLine = output.lines().reduce("", (_, line) -> line);
                    System.out.printf("%16s%s: %s%n", "", command[0], matcher.find(0) ? matcher.group() : lastLine);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The output goes to a file, since a read from a pipe cannot be interrupted. */
    private String run(String... command) throws IOException, InterruptedException {
        Path log = place.resolveSibling(command[0] + ".log");
        Process process = nodes.target()
                .command(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            process.waitFor();
        } finally {
            process.destroyForcibly().onExit().join();
        }
        return Files.readString(log);
    }

    /** Lets the commands that are under way finish, and starts no more. So the last backup is one that began among the faults. */
    @Override
    public void close() {
        stopped.countDown();
        threads.shutdown();
        try {
            var _ = threads.awaitTermination(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        threads.shutdownNow();
        threads.close();
    }

    /** Replaces every coordinator's folder from the last backup, and reads again all that it must hold. */
    public void restoreAndReread() throws IOException, InterruptedException {
        List<Event> backups = History.read(record).of(BACKED_UP);
        if (backups.isEmpty()) {
            throw new KnotworkException("No backup was finished under the faults.");
        }
        Event last = backups.getLast();
        String number = "--number=" + last.text();
        nodes.requireSuccess("backup", "--verify=" + place, number);
        nodes.killAll();
        new Recorder(record).add(RESTORED, last.since(), "", "", last.text());
        for (LocalNode node : nodes.all()) {
            if (node.name().startsWith("coordinator")) {
                Disks.wipe(node);
                nodes.requireSuccess(
                        "restore", "--from=" + place, number, "--as=" + node.name(), "--dir=" + node.dir());
            }
        }
        nodes.restartAcceptingLoss();
        // After a loss, a first answer that came of another waits for an operator's word.
        nodes.requireSuccess("drop", "--keep", "dev.knotwork.faults.workload.Functions.impure");
        nodes.requireSuccess("drop", "--keep", "dev.knotwork.faults.workload.Multitudes.deep");
        Reread.receivedBefore(last.since(), nodes.target(), record);
    }
}
