package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.backup.BackupList;
import dev.knotwork.backup.BackupManifest;
import dev.knotwork.backup.BackupPlace;
import dev.knotwork.backup.FolderPlace;
import dev.knotwork.backup.S3Place;
import dev.knotwork.cli.text.Units;
import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What {@code backup} and {@code restore} share. */
@SuppressWarnings("NullAway.Init")
final class BackupOptions {
    private static final int MOST_MEGABYTES = 1_000_000;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--rate",
            paramLabel = "MB",
            description =
                    "The most megabytes to copy in a second. Default: 100 from a cluster, and no limit from a place.")
    private @Nullable Integer megabytes;

    @Option(
            names = "--number",
            paramLabel = "N",
            description =
                    "Which backup to read, without any forget or drop that came after it. Default: the latest, with all its orders.")
    @Nullable
    Integer number;

    void require(boolean condition, String mistake) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), mistake);
        }
    }

    Rate rate(int otherwise) {
        int chosen = megabytes != null ? megabytes : otherwise;
        require(chosen >= 1 && chosen <= MOST_MEGABYTES, "--rate must be from 1 to " + MOST_MEGABYTES);
        return new Rate(chosen * 1_000_000L);
    }

    Rate readingRate() {
        return rate(MOST_MEGABYTES);
    }

    BackupPlace place(String text) {
        if (text.startsWith(S3Place.SCHEME)) {
            return new S3Place(text, System.getenv());
        }
        require(
                !text.isBlank() && !text.contains("://"),
                "A place is a folder or s3://BUCKET/PREFIX, not '" + text + "'");
        return new FolderPlace(Path.of(text).toAbsolutePath().normalize());
    }

    /** Opens the chosen backup. Damage that shows at any point is explained. */
    BackupList.Chosen read(BackupPlace place, BackupList.Reading reading) throws IOException {
        BackupList catalog = new BackupList(place);
        try {
            return catalog.read(number, reading);
        } catch (DamagedDataException e) {
            throw new KnotworkException(
                    "The backup in " + place + " is damaged: " + e.getMessage() + ". Nothing has been changed. Choose"
                            + " another of " + catalog.revisions().keySet()
                            + " with --number, or take a new one with `backup --full`.",
                    e);
        }
    }

    static String describe(BackupManifest backup) {
        return "It has " + Units.bytes(backup.bytes()) + ": the results up to "
                + Instant.ofEpochMilli(backup.begunMillis()) + ", and the orders up to "
                + Instant.ofEpochMilli(backup.orders().millis()) + ".";
    }
}
