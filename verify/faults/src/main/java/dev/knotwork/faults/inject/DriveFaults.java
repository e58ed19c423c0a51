package dev.knotwork.faults.inject;

import static dev.knotwork.faults.inject.Injector.LONG_OUTAGE;
import static dev.knotwork.faults.inject.Injector.LOST;
import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.LED;
import static dev.knotwork.faults.record.Event.Type.LOW_DISK;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.SLOWED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparing;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.load.Load;
import dev.knotwork.faults.record.Event;
import dev.knotwork.protocol.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The faults that need each coordinator on a {@link Drive}. */
final class DriveFaults {
    private static final int SHORTEST_STALL_MILLIS = 100;
    private static final int LONGEST_STALL_MILLIS = 1000;
    private static final int BETWEEN_STALLS_MILLIS = 20;
    private static final Duration TO_APPEAR = Duration.ofSeconds(90);

    /** Long enough for two checkpoints of each group. */
    private static final Duration CRAWL = Duration.ofSeconds(40);

    /** The time for each write to the drive. An append and its sync take three or four. */
    private static final Duration CRAWL_WRITE = Duration.ofMillis(125);

    private static final Duration CREEP_WRITE = Duration.ofMillis(750);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    /** Half the reserve of a drive. */
    private static final long LOW_BYTES = 200 << 20;

    private final Nodes nodes;
    private final Load load;
    private final Random random;
    private final BiConsumer<Event.Type, String> notes;

    DriveFaults(Nodes nodes, Load load, Random random, BiConsumer<Event.Type, String> notes) {
        this.nodes = nodes;
        this.load = load;
        this.random = random;
        this.notes = notes;
    }

    /** @param all the coordinators, a leader first */
    void inject(Fault fault, List<LocalNode> all, Status status) throws IOException, InterruptedException {
        List<LocalNode> victims = switch (fault) {
            case POWER_ALL, POWER_AFTER_CHECKPOINT, SLOW_THEN_POWER, CRAWL_ALL -> all;
            case CRAWL_SHARD, CREEP_SHARD -> leaders(all, status).subList(1, 2);
            case CRAWL_CONTROL, CREEP_CONTROL, CRAWL_MINIMUM ->
                leaders(all, status).subList(0, 1);
            case CRAWL_TWO, CREEP_TWO -> leaders(all, status).subList(0, 2);
            case POWER_TWO, FULL_DISKS -> all.subList(0, 2);
            case SLOW_TWO ->
                all.reversed().stream()
                        .filter(node -> !node.name().equals(status.controlLeader()))
                        .limit(2)
                        .toList();
            default -> all.subList(0, 1);
        };
        notes.accept(FAULT, fault.on(victims));
        switch (fault) {
            case POWER_TWO -> {
                // A machine without power closes no link.
                nodes.signal("STOP", victims);
                each(victims, Drive::cutPower);
                Thread.sleep(LOST);
                reboot(victims, nodes.kill(victims));
            }
            case POWER_ALL -> blackOut(nodes.running("coordinator"), () -> {});
            case POWER_IN_CHECKPOINT -> inCheckpoint(all);
            case POWER_AFTER_CHECKPOINT -> afterCheckpoint(all);
            case POWER_IN_CATCH_UP -> inCatchUp(all);
            case SLOW_LEADER, SLOW_TWO -> stallInBursts(victims, LONG_OUTAGE);
            case SLOW_THEN_POWER -> {
                stallInBursts(victims, LOST.dividedBy(2));
                each(victims, Drive::stall);
                Thread.sleep(LONGEST_STALL_MILLIS);
                blackOut(all, () -> {});
            }
            case HANG_DISK -> {
                each(victims, Drive::stall);
                Thread.sleep(LONG_OUTAGE);
                each(victims, Drive::resume);
            }
            case CRAWL_SHARD, CRAWL_CONTROL, CRAWL_TWO -> crawl(victims, CRAWL_WRITE);
            case CREEP_SHARD, CREEP_CONTROL, CREEP_TWO -> crawl(victims, CREEP_WRITE);
            case CRAWL_ALL -> crawlWithoutRelief(victims);
            case CRAWL_MINIMUM -> {
                nodes.end("KILL", leaders(all, status).subList(3, 5));
                Thread.sleep(LOST.dividedBy(2));
                crawlWithoutRelief(victims);
            }
            case LOW_DISK -> fill(victims, LOW_BYTES);
            case FULL_DISKS -> fill(victims, 0);
            default -> throw new IllegalArgumentException(fault.toString());
        }
        nodes.restart();
        for (LocalNode node : all) {
            requireUndamaged(node);
        }
    }

    /** The leader of control first, and then the others that lead a shard. */
    private static List<LocalNode> leaders(List<LocalNode> all, Status status) {
        List<String> shards = status.shards().stream().map(Status.Shard::leader).toList();
        return all.stream()
                .sorted(comparing((LocalNode node) -> !node.name().equals(status.controlLeader()))
                        .thenComparing(node -> !shards.contains(node.name())))
                .toList();
    }

    /** The drives never stop, so a check for a hung one does not see them. */
    private void crawl(List<LocalNode> victims, Duration write) throws IOException, InterruptedException {
        beside(load::writeHeavily, () -> {
            each(victims, Drive::stall);
            for (Instant end = Instant.now().plus(CRAWL); Instant.now().isBefore(end); ) {
                Thread.sleep(write);
                each(victims, Drive::step);
            }
            each(victims, Drive::resume);
        });
    }

    private void crawlWithoutRelief(List<LocalNode> victims) throws IOException, InterruptedException {
        notes.accept(SLOWED, "");
        beside(this::watchLeaders, () -> crawl(victims, CRAWL_WRITE));
        notes.accept(HEALED, "the drives are fast again");
    }

    private void watchLeaders() throws IOException, InterruptedException {
        while (true) {
            try {
                if (nodes.target().status().shards().stream()
                        .noneMatch(shard -> shard.leader().isEmpty())) {
                    notes.accept(LED, "");
                }
            } catch (KnotworkException noControlLeader) {
                // The record then lacks a note for this time.
            }
            Thread.sleep(BETWEEN_LOOKS);
        }
    }

    private void stallInBursts(List<LocalNode> victims, Duration time) throws IOException, InterruptedException {
        Random lengths = new Random(random.nextLong());
        for (Instant end = Instant.now().plus(time); Instant.now().isBefore(end); ) {
            each(victims, Drive::stall);
            Thread.sleep(lengths.nextInt(SHORTEST_STALL_MILLIS, LONGEST_STALL_MILLIS));
            each(victims, Drive::resume);
            Thread.sleep(BETWEEN_STALLS_MILLIS);
        }
    }

    /** Ballast makes checkpoints frequent, and has the logs trimmed behind them. */
    private void inCheckpoint(List<LocalNode> all) throws IOException, InterruptedException {
        load.saveBallast(Ballast.STEP);
        beside(
                () -> load.saveBallast(2 * Ballast.STEP),
                () -> blackOut(all, () -> await(all.getFirst(), "", "draft", _ -> true)));
    }

    private void inCatchUp(List<LocalNode> all) throws IOException, InterruptedException {
        LocalNode victim = all.getFirst();
        Ballast.saveUntilTrimmed(load, all.getLast());
        nodes.end("KILL", List.of(victim));
        Disks.wipe(victim);
        long delayNanos = random.nextInt(200_000_000);
        beside(
                nodes::restart,
                () -> blackOut(all, () -> {
                    await(victim, ".incoming", "log-", _ -> true);
                    LockSupport.parkNanos(delayNanos);
                }));
    }

    private void afterCheckpoint(List<LocalNode> all) throws IOException, InterruptedException {
        List<String> old =
                all.stream().flatMap(node -> storeFiles(node, "", "manifest-")).toList();
        blackOut(all, () -> {
            for (LocalNode node : all) {
                await(node, "", "manifest-", file -> !old.contains(file));
            }
            Thread.sleep(LONGEST_STALL_MILLIS);
        });
    }

    /** It spins, since the file may last only a millisecond. */
    private static void await(LocalNode node, String folderSuffix, String prefix, Predicate<String> wanted) {
        Instant end = Instant.now().plus(TO_APPEAR);
        while (storeFiles(node, folderSuffix, prefix).noneMatch(wanted)) {
            if (Instant.now().isAfter(end)) {
                throw new KnotworkException(node.name() + " has made no " + prefix + " file in " + TO_APPEAR);
            }
        }
    }

    private static Stream<String> storeFiles(LocalNode node, String folderSuffix, String prefix) {
        return list(new File(node.dir()), "shard-")
                .filter(folder -> folder.getName().matches("shard-\\d+" + folderSuffix))
                .flatMap(folder -> list(new File(folder, "state"), prefix))
                .map(File::getPath);
    }

    private static Stream<File> list(File folder, String prefix) {
        return Stream.ofNullable(folder.listFiles((_, name) -> name.startsWith(prefix)))
                .flatMap(Stream::of);
    }

    /** None of these faults harms what was synced. A repair from peers would hide a missing sync, so it is a finding. */
    private static void requireUndamaged(LocalNode node) throws IOException {
        try (Stream<String> log = Files.lines(Path.of(node.log()), ISO_8859_1)) {
            log.filter(line -> line.contains(" is damaged")).findFirst().ifPresent(line -> {
                throw new KnotworkException(node.name() + " has lost data that it took for synced: " + line);
            });
        }
    }

    /** Every node loses power once the cue has returned, so that no cache can answer for a disk. */
    private void blackOut(List<LocalNode> coordinators, Step cue) throws IOException, InterruptedException {
        // Found beforehand, because the moment that the cue marks is brief.
        List<ProcessHandle> early = Nodes.processes(coordinators);
        cue.take();
        early.forEach(ProcessHandle::destroyForcibly);
        List<ProcessHandle> processes =
                Stream.concat(early.stream(), nodes.kill(nodes.all()).stream()).toList();
        each(coordinators, Drive::cutPower);
        notes.accept(OUTAGE, "power is lost");
        try {
            reboot(coordinators, processes);
            nodes.restart();
        } finally {
            notes.accept(HEALED, "power is back");
        }
    }

    /** A process that waits for a stalled drive cannot die until that resumes. */
    private void reboot(List<LocalNode> victims, List<ProcessHandle> processes)
            throws IOException, InterruptedException {
        each(victims, Drive::resume);
        processes.forEach(process -> process.onExit().join());
        each(victims, Drive::restorePower);
    }

    private void fill(List<LocalNode> victims, long freeBytes) throws IOException, InterruptedException {
        for (LocalNode victim : victims) {
            long room = Files.getFileStore(Path.of(victim.dir())).getUsableSpace();
            // It takes what it can, and fails if the coordinator has taken some meanwhile.
            Nodes.run("sh", "-c", "fallocate -l $0 \"$1\" || test -s \"$1\"", "" + (room - freeBytes), filler(victim));
        }
        notes.accept(LOW_DISK, "");
        Thread.sleep(LONG_OUTAGE);
        for (LocalNode victim : victims) {
            Nodes.run("rm", filler(victim));
        }
    }

    private static String filler(LocalNode node) {
        return node.dir() + "/filler";
    }

    private interface Step {
        void take() throws IOException, InterruptedException;
    }

    /** The first step is cut short by the second, so how it ends says nothing. */
    private static void beside(Step doomed, Step step) throws IOException, InterruptedException {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Callable<Boolean> task = () -> {
                doomed.take();
                return true;
            };
            var _ = thread.submit(task);
            try {
                step.take();
            } finally {
                thread.shutdownNow();
            }
        }
    }

    private interface Action {
        void on(Drive drive) throws IOException, InterruptedException;
    }

    private void each(List<LocalNode> victims, Action action) throws IOException, InterruptedException {
        for (LocalNode victim : victims) {
            action.on(nodes.drive(victim));
        }
    }
}
