package dev.knotwork.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import dev.knotwork.store.ResultStore.Part;
import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.store.index.RunInfo;
import dev.knotwork.store.index.RunUpgrade;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Commits {@link Manifest}s, and returns the folder to the last one. */
final class Checkpoints {
    private final Folder folder;
    private final Path dir;
    private long sequence;

    Checkpoints(Folder folder) {
        this.folder = folder;
        dir = folder.dir();
    }

    /** Finds the last checkpoint, or makes the first, and deletes whatever it does not name. */
    Manifest recover() throws IOException {
        DurableFolders.create(dir);
        List<String> names = names(dir);
        if (names.isEmpty()) {
            commit(Manifest.EMPTY);
            return Manifest.EMPTY;
        }
        sequence = newest(dir, names);
        Manifest manifest = Manifest.read(folder.manifest(sequence));
        // The last process may have died between renaming this manifest and syncing the rename.
        StoreFiles.syncDirectory(dir);
        Set<Path> named = files(pin(manifest));
        names.stream().map(dir::resolve).filter(file -> !named.contains(file)).forEach(folder::retire);
        folder.sweep();
        return upgrade(manifest);
    }

    static List<String> names(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(Folder::isOwnName)
                    .sorted()
                    .toList();
        }
    }

    /** The number of the newest manifest among these names. */
    static long newest(Path dir, List<String> names) throws CorruptStoreException {
        String newest = names.reversed().stream()
                .filter(name -> name.startsWith(Folder.MANIFEST))
                .findFirst()
                .orElseThrow(() -> new CorruptStoreException(dir + " has data but no manifest"));
        return HexFormat.fromHexDigitsToLong(newest.substring(Folder.MANIFEST.length()));
    }

    /** Commits after each run, so that it needs room for only one more, and goes on where it stopped after a crash. */
    private Manifest upgrade(Manifest found) throws IOException {
        Manifest manifest = found;
        for (RunInfo run : found.runs()) {
            if (run.outdated()) {
                manifest = manifest.replacing(run, RunUpgrade.rewrite(folder, run, manifest.nextRunId()));
                commit(manifest);
                folder.retire(folder.run(run.id()));
                folder.sweep();
            }
        }
        return manifest;
    }

    /** Makes this the checkpoint that opening returns to. The contents of its files must be synced already. */
    synchronized List<Part> commit(Manifest manifest) throws IOException {
        Path draft = dir.resolve("draft");
        try (FileChannel channel = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
            StoreFiles.write(channel, ByteBuffer.wrap(manifest.encode()));
            StoreFiles.sync(draft, channel);
        }
        if (!folder.hasPinned(files(dataParts(manifest)))) {
            StoreFiles.syncDirectory(dir);
        }
        Files.move(draft, folder.manifest(sequence + 1), ATOMIC_MOVE);
        StoreFiles.syncDirectory(dir);
        folder.retire(folder.manifest(sequence++));
        return pin(manifest);
    }

    private List<Part> pin(Manifest manifest) throws IOException {
        List<Part> parts = dataParts(manifest);
        parts.add(new Part(folder.manifest(sequence), Files.size(folder.manifest(sequence))));
        folder.pin(files(parts));
        return parts;
    }

    private List<Part> dataParts(Manifest manifest) {
        List<Part> parts = new ArrayList<>();
        manifest.segments().forEach(segment -> parts.add(new Part(segment.file(folder), segment.length())));
        manifest.runs().forEach(run -> parts.add(new Part(folder.run(run.id()), run.fileBytes())));
        return parts;
    }

    private static Set<Path> files(List<Part> parts) {
        return parts.stream().map(Part::file).collect(toSet());
    }
}
