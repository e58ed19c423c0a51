package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.RestoredMachine;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.replication.folder.RestoredFolder;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** Makes coordinators' folders from a backup. Any machine's can be made from any backup, since that has each group once. */
public final class Restore {
    private final BackupPlace place;
    private final BackupManifest backup;
    private final Stripes stripes;
    private final FileCheck.Pace pace;

    private record Download(BackupManifest.File file, Path dir) {}

    /** @param coordinators how many the restored cluster has, which need not be as many as before */
    public Restore(BackupPlace place, BackupManifest backup, int coordinators, FileCheck.Pace pace) {
        if (IntStream.rangeClosed(Level.oldest(), Level.newest())
                .mapToObj(BackupManifest::folderFormatAt)
                .noneMatch(backup.folderFormat()::equals)) {
            throw new KnotworkException("The backup is of folders in format " + backup.folderFormat()
                    + ", and this release has " + BackupManifest.folderFormatAt(Level.newest())
                    + ". Restore it with the release that took it, and upgrade after that.");
        }
        this.place = place;
        this.backup = backup;
        this.pace = pace;
        // A folder knows its place in the list of machines, and no address.
        List<Address> places = IntStream.rangeClosed(
                        1, coordinators * backup.shape().stripes())
                .mapToObj(machine -> new Address("machine-" + machine, 1))
                .toList();
        stripes = new Stripes(places, backup.shape().stripes(), backup.shape().shardsEach());
    }

    /** The usual names of the cluster's machines, in the order of its list. */
    public List<String> machines() {
        return IntStream.range(0, stripes.machines().size())
                .mapToObj(place -> Stripes.name(place % stripes.coordinators(), place / stripes.coordinators()))
                .toList();
    }

    /** Fills an empty folder for each of these machines, by name. None is changed unless all that they need is sound. */
    public void into(SequencedMap<String, Path> folders) throws IOException {
        for (Path dir : folders.values()) {
            RestoredFolder.requireEmpty(dir);
        }
        List<RestoredMachine> made = new ArrayList<>();
        try {
            Map<Path, BackupManifest.Copy> controls = new LinkedHashMap<>();
            Map<Path, BackupManifest.Copy> shards = new LinkedHashMap<>();
            for (var folder : folders.entrySet()) {
                Address machine = stripes.machines().get(machines().indexOf(folder.getKey()));
                made.add(new RestoredMachine(folder.getValue(), stripes, machine));
                if (stripes.stripeOf(machine) == 0) {
                    BackupManifest.Copy control = backup.orders().control();
                    controls.put(made.getLast().addControl(control.cluster(), positionOf(control)), control);
                }
                for (int shard : stripes.shardsOf(stripes.stripeOf(machine))) {
                    BackupManifest.Copy copy = backup.shards().get(shard);
                    made.getLast()
                            .addShard(shard, copy.cluster(), positionOf(copy))
                            .ifPresent(state -> shards.put(state, copy));
                }
            }
            download(controls);
            download(shards);
            Together.map(List.copyOf(shards.keySet()), state -> {
                RestoredMachine.checkShard(state);
                return state;
            });
            for (RestoredMachine machine : made) {
                machine.finish();
            }
        } finally {
            for (RestoredMachine machine : made) {
                machine.close();
            }
        }
    }

    private static Position positionOf(BackupManifest.Copy copy) {
        return new Position(copy.term(), copy.index());
    }

    private void download(Map<Path, BackupManifest.Copy> copies) throws IOException {
        List<Download> downloads = new ArrayList<>();
        copies.forEach((dir, copy) -> copy.files().forEach(file -> downloads.add(new Download(file, dir))));
        Together.map(downloads, download -> {
            Path path = download.dir.resolve(download.file.name());
            try (OutputStream out = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)) {
                for (Piece piece : download.file.pieces()) {
                    pace.passed(piece.length());
                    out.write(piece.read(place));
                }
            }
            return path;
        });
    }
}
