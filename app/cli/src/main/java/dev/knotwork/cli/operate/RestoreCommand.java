package dev.knotwork.cli.operate;

import dev.knotwork.backup.BackupList;
import dev.knotwork.backup.BackupManifest;
import dev.knotwork.backup.BackupPlace;
import dev.knotwork.backup.Restore;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.coordinator.backup.Rate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        header = "Makes coordinators' folders from a backup.",
        description =
                "Stop every node and client first. It fills only empty folders, and leaves them empty if the backup is"
                        + " damaged. The restored cluster serves after `knotwork accept-loss`.")
public final class RestoreCommand implements Callable<Integer> {
    private static final int MOST_COORDINATORS = 99;

    @Option(names = "--from", paramLabel = "PLACE", required = true, description = "Where the backups are.")
    private String from = "";

    @Option(
            names = "--dir",
            paramLabel = "D",
            required = true,
            description =
                    "With --as, that machine's folder. Without, each machine gets a folder in it, as `up` has them.")
    private Path dir = Path.of("");

    @Option(
            names = "--as",
            paramLabel = "MACHINE",
            description = "Which machine this is, by its place in the list: coordinator-2, or coordinator-2-stripe-3.")
    private @Nullable String machine;

    @Option(
            names = "--coordinators",
            paramLabel = "N",
            description = "How many the restored cluster has. Default: as many as the old one.")
    private @Nullable Integer coordinators;

    @Mixin
    private BackupOptions options = new BackupOptions();

    @Override
    public Integer call() throws IOException {
        options.require(
                coordinators == null || (coordinators % 2 == 1 && coordinators <= MOST_COORDINATORS),
                "--coordinators must be an odd number, such as 1, 3 or 5");
        Rate rate = options.readingRate();
        try (BackupPlace place = options.place(from)) {
            BackupList.Chosen restored = options.read(place, chosen -> {
                Restore restore = new Restore(place, chosen, coordinatorsOf(chosen), rate);
                restore.into(folders(restore));
            });
            BackupManifest backup = restored.backup();
            System.out.println(
                    "Backup " + backup.number() + " is restored in " + dir + ". " + BackupOptions.describe(backup));
            if (restored.lacksDiscards()) {
                System.out.println(
                        "The next order was a forget or a drop, so --number has left out that one and all after it.");
            }
            String shape = "--stripes " + backup.shape().stripes() + " --shards "
                    + backup.shape().shardsEach();
            if (machine == null) {
                String whole = "--coordinators " + coordinatorsOf(backup) + " " + shape;
                LocalCluster.in(dir).adopt(ClusterShape.of(whole.split(" ")));
                System.out.println("Start it with `knotwork up --dir " + dir + " " + whole + "`.");
            } else {
                System.out.println(
                        "Restore every other machine with the same options, and start them all with " + shape + ".");
            }
            System.out.println("Then repeat any later orders, and run `knotwork accept-loss`.");
        }
        return 0;
    }

    private int coordinatorsOf(BackupManifest backup) {
        return Objects.requireNonNullElse(coordinators, backup.shape().coordinators());
    }

    private SequencedMap<String, Path> folders(Restore restore) {
        SequencedMap<String, Path> folders = new LinkedHashMap<>();
        Path root = dir.toAbsolutePath().normalize();
        if (machine == null) {
            restore.machines().forEach(name -> folders.put(name, root.resolve(name)));
        } else {
            options.require(
                    restore.machines().contains(machine),
                    "--as must be one of " + restore.machines().getFirst() + " to "
                            + restore.machines().getLast());
            folders.put(machine, root);
        }
        return folders;
    }
}
