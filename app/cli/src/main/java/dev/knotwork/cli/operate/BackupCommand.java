package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.backup.BackupList;
import dev.knotwork.backup.BackupManifest;
import dev.knotwork.backup.BackupPlace;
import dev.knotwork.backup.Backups;
import dev.knotwork.backup.Reporter;
import dev.knotwork.backup.Schedule;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.net.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Consumer;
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
                            + " drop, to the latest as soon as it is given. From then on `health` says if that stops. 0s ends the schedule.")
    private @Nullable Duration every;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "How many backups stay in the place. Default: 2, or more if it was last told so.")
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
            BackupManifest backup = options.read(place, chosen -> new BackupList(place).verify(chosen, rate))
                    .backup();
            System.out.println("Backup " + backup.number() + " is sound. " + BackupOptions.describe(backup));
        }
    }

    private void take(String text) throws IOException, InterruptedException, ExecutionException {
        OptionalInt kept = keep == null ? OptionalInt.empty() : OptionalInt.of(keep);
        Duration time = every;
        options.require(options.number == null, "--number goes with --verify");
        options.require(kept.orElse(1) >= 1, "--keep must be at least 1");
        Rate rate = options.rate(MEGABYTES_A_SECOND);
        try (BackupPlace place = options.place(text)) {
            Credentials credentials = NodeCommand.nodeCredentials();
            try (Reporter reporter =
                    new Reporter(() -> ForgetCommand.leaders(cluster).stripes(), credentials, place)) {
                if (time == null) {
                    takeOne(new Backups(reporter::stripes, credentials, place, rate), kept);
                } else if (time.isZero()) {
                    endSchedule(reporter, place);
                } else {
                    Consumer<String> trouble = line -> System.err.println("knotwork: " + line);
                    follow(new Schedule(reporter, credentials, place, rate, trouble), reporter, time, kept);
                }
            }
        }
    }

    private void takeOne(Backups backups, OptionalInt kept) throws IOException {
        try (backups) {
            tell(backups.take(kept, full));
        }
        System.out.println(
                "Later orders, such as a revoke or a drop, reach a backup only while `backup --every` runs.");
    }

    private static void endSchedule(Reporter reporter, BackupPlace place) throws IOException {
        if (!reporter.endSchedule()) {
            throw new KnotworkException("--every must be at least 1s. 0s ends a schedule, and " + place + " has none.");
        }
        System.out.println("`health` no longer expects backups in " + place + ".");
    }

    /** It ends only if the first backup fails, or by an error that nothing expected. Orders do not wait for that backup. */
    private void follow(Schedule schedule, Reporter reporter, Duration time, OptionalInt kept)
            throws InterruptedException, ExecutionException {
        var jobs = new ExecutorCompletionService<Integer>(Thread.ofPlatform().daemon()::start);
        var _ = jobs.submit(() -> {
            reporter.keepReporting();
            return 0;
        });
        var _ = jobs.submit(() -> {
            schedule.followOrders(BackupCommand::tellOfOrders);
            return 0;
        });
        var _ = jobs.submit(() -> {
            schedule.takeEvery(time, kept, full, BackupCommand::tell);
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
