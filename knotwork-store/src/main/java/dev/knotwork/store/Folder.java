package dev.knotwork.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import dev.knotwork.store.ResultStore.Part;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names the store's files, commits checkpoints, and decides when a file may go. */
final class Folder {
    private static final String MANIFEST = "manifest-";
    private static final Pattern NAME = Pattern.compile("(manifest|log|run)-[0-9a-f]{16}");

    private final Path dir;
    private long sequence;

    /** The files of the last checkpoint, which a crash returns to. */
    private Set<Path> inLast = Set.of();

    private final Set<Path> retired = new HashSet<>();

    Folder(Path dir) {
        this.dir = dir.toAbsolutePath();
    }

    Path segment(long start) {
        return file("log-", start);
    }

    Path run(long id) {
        return file("run-", id);
    }

    private Path file(String kind, long number) {
        return dir.resolve(kind + HexFormat.of().toHexDigits(number));
    }

    /** Finds the last checkpoint, or makes the first, and deletes whatever it does not name. */
    Manifest recover() throws IOException {
        createDurably(dir);
        List<String> names;
        try (Stream<Path> files = Files.list(dir)) {
            names = files.map(file -> file.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .sorted()
                    .toList();
        }
        if (names.isEmpty()) {
            commit(Manifest.EMPTY);
            return Manifest.EMPTY;
        }
        String newest = names.reversed().stream()
                .filter(name -> name.startsWith(MANIFEST))
                .findFirst()
                .orElseThrow(() -> new CorruptStoreException(dir + " has data but no manifest"));
        sequence = HexFormat.fromHexDigitsToLong(newest.substring(MANIFEST.length()));
        Manifest manifest = readManifest();
        // The last process may have died between renaming this manifest and syncing the rename.
        Disk.syncDirectory(dir);
        pin(manifest);
        names.stream().map(dir::resolve).filter(file -> !inLast.contains(file)).forEach(this::retire);
        sweep();
        return manifest;
    }

    private static void createDurably(Path dir) throws IOException {
        Path parent = dir.getParent();
        if (parent != null && !Files.isDirectory(dir)) {
            createDurably(parent);
            Files.createDirectories(dir);
            Disk.syncDirectory(parent);
        }
    }

    /** Makes this the checkpoint that opening returns to. The contents of its files must be synced already. */
    synchronized List<Part> commit(Manifest manifest) throws IOException {
        Path draft = dir.resolve("draft");
        try (FileChannel channel = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
            Disk.write(channel, ByteBuffer.wrap(manifest.encode()));
            channel.force(false);
        }
        if (!inLast.containsAll(files(dataParts(manifest)))) {
            Disk.syncDirectory(dir);
        }
        Files.move(draft, file(MANIFEST, sequence + 1), ATOMIC_MOVE);
        Disk.syncDirectory(dir);
        retire(file(MANIFEST, sequence++));
        return pin(manifest);
    }

    private List<Part> pin(Manifest manifest) throws IOException {
        List<Part> parts = dataParts(manifest);
        parts.add(new Part(file(MANIFEST, sequence), Files.size(file(MANIFEST, sequence))));
        inLast = files(parts);
        return parts;
    }

    private List<Part> dataParts(Manifest manifest) {
        List<Part> parts = new ArrayList<>();
        manifest.segments().forEach(segment -> parts.add(new Part(segment(segment.start()), segment.length())));
        manifest.runs().forEach(run -> parts.add(new Part(run(run.id()), run.fileBytes())));
        return parts;
    }

    private static Set<Path> files(List<Part> parts) {
        return parts.stream().map(Part::file).collect(toSet());
    }

    synchronized Manifest readManifest() throws IOException {
        Path file = file(MANIFEST, sequence);
        return Manifest.decode(file, Files.readAllBytes(file));
    }

    long bytes() {
        // File, unlike Files, takes a file that has just gone for empty.
        return Stream.ofNullable(dir.toFile().listFiles())
                .flatMap(Stream::of)
                .mapToLong(File::length)
                .sum();
    }

    /** The store no longer reads this file. A later {@link #sweep} deletes it. */
    synchronized void retire(Path file) {
        retired.add(file);
    }

    /** Deletes the retired files that the checkpoint does not need. That can be slow, so it holds no lock meanwhile. */
    void sweep() throws IOException {
        for (Path file : takeUnneeded()) {
            Files.deleteIfExists(file);
        }
    }

    private synchronized Set<Path> takeUnneeded() {
        Set<Path> unneeded = new HashSet<>(retired);
        unneeded.removeAll(inLast);
        retired.removeAll(unneeded);
        return unneeded;
    }
}
