package dev.knotwork.cli.operate;

import dev.knotwork.backup.BackupManifest;
import dev.knotwork.backup.BackupPlace;
import dev.knotwork.backup.Backups;
import dev.knotwork.backup.Schedule;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.coordinator.backup.Rate;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        header = "Backs up a running cluster, or checks a backup.",
        description = "It copies only what the place lacks, and stops no node. It needs a node's credentials.")
public final class BackupCommand implements Callable<Integer> {
    private static final int MEGABYTES_A_SECOND = 100;
    private static final int KEPT = 2;

    @Option(
            names = "--to",
            paramLabel = "PLACE",
            description = "Takes a backup into this folder, or s3://BUCKET/PREFIX.")
    private @Nullable String to;

    @Option(
            names = "--verify",
            paramLabel = "PLACE",
            description = "Reads every byte of a backup against its checksums. It needs no cluster.")
    private @Nullable String verify;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description =
                    "Keeps running. It takes a backup this often, such as 6h, and adds each order, such as a revoke or a"
                            + " drop, to the latest as soon as it is given.")
    private @Nullable Duration every;

    @Option(names = "--keep", paramLabel = "N", description = "How many backups stay in the place. Default: 2.")
    private @Nullable Integer keep;

    @Option(names = "--full", description = "Copies everything again, as after damage in the place.")
    private boolean full;

    @Mixin
    private BackupOptions options = new BackupOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        options.require((to == null) != (verify == null), "Give either --to or --verify");
        if (to != null) {
            take(to);
        } else if (verify != null) {
            verify(verify);
        }
        return 0;
    }

    private void verify(String text) throws IOException {
        options.require(every == null && keep == null && !full, "--every, --keep and --full go with --to");
        Rate rate = options.readingRate();
        try (BackupPlace place = options.place(text)) {
            BackupManifest backup = options.read(place, (catalog, chosen) -> catalog.verify(chosen, rate));
            System.out.println("Backup " + backup.number() + " is sound. " + BackupOptions.describe(backup));
        }
    }

    private void take(String text) throws IOException, InterruptedException, ExecutionException {
        int kept = Objects.requireNonNullElse(keep, KEPT);
        Duration time = every;
        options.require(options.number == null, "--number goes with --verify");
        options.require(kept >= 1, "--keep must be at least 1");
        options.require(time == null || time.isPositive(), "--every must be at least 1s");
        Rate rate = options.rate(MEGABYTES_A_SECOND);
        try (BackupPlace place = options.place(text)) {
            Supplier<Backups> finder = () ->
                    new Backups(ForgetCommand.leaders(cluster).stripes(), NodeCommand.nodeCredentials(), place, rate);
            if (time != null) {
                follow(finder, time, kept);
            } else {
                takeOne(finder, kept);
                System.out.println(
                        "Later orders, such as a revoke or a drop, reach a backup only while `backup --every` runs.");
            }
        }
    }

    private BackupManifest takeOne(Supplier<Backups> finder, int kept) throws IOException {
        try (Backups backups = finder.get()) {
            Backups.Taken taken = backups.take(kept, full);
            tell(taken);
            return taken.manifest();
        }
    }

    /** It ends only if the first backup fails, or by an error that nothing expected. Orders do not wait for that backup. */
    private void follow(Supplier<Backups> finder, Duration time, int kept)
            throws InterruptedException, ExecutionException {
        Schedule schedule = new Schedule(finder, line -> System.err.println("knotwork: " + line));
        var jobs = new ExecutorCompletionService<Integer>(Thread.ofPlatform().daemon()::start);
        var _ = jobs.submit(() -> {
            schedule.followOrders(BackupCommand::tellOfOrders);
            return 0;
        });
        var _ = jobs.submit(() -> {
            schedule.takeEvery(time, takeOne(finder, kept).begunMillis(), kept, BackupCommand::tell);
            return 0;
        });
        jobs.take().get();
    }

    private static void tell(Backups.Taken taken) {
        System.out.println("Backup " + taken.manifest().number() + " is finished, with "
                + Units.bytes(taken.writtenBytes()) + " copied. " + BackupOptions.describe(taken.manifest()));
    }

    private static void tellOfOrders(BackupManifest backup) {
        System.out.println("Backup " + backup.number() + " has the orders up to "
                + Instant.ofEpochMilli(backup.orders().millis()) + ".");
    }
}
