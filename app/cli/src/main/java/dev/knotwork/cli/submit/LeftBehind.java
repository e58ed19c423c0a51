package dev.knotwork.cli.submit;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.host.parcel.Home;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds what a working folder holds and a submit does not upload, nearest first. */
final class LeftBehind {
    /** The folder may be a whole home. Past so many names, the folders that are left stay closed. */
    static final int MOST_NAMES = 20_000;

    private final Path root;
    private final FileListing uploaded;
    private final UnaryOperator<Path> naming;
    private final Map<String, Home.Kind> found = new TreeMap<>();
    private final Queue<Path> folders = new ArrayDeque<>();

    private LeftBehind(Path root, FileListing uploaded, UnaryOperator<Path> naming) {
        this.root = root;
        this.uploaded = uploaded;
        this.naming = naming;
        folders.add(root);
        folders.addAll(uploaded.folders());
        while (!folders.isEmpty()) {
            open(folders.remove());
        }
    }

    static Map<String, Home.Kind> in(Path root, FileListing uploaded) {
        return new LeftBehind(root, uploaded, root::relativize).found;
    }

    /** The same for a jar's folder, by whole paths. Each folder that has been searched is named, since those above have not. */
    static Map<String, Home.Kind> beside(Path jar, FileListing program) {
        Path folder = jar.resolveSibling("");
        Map<String, Home.Kind> found = new LeftBehind(folder, program, UnaryOperator.identity()).found;
        Stream.concat(Stream.of(folder), program.folders().stream())
                .forEach(searched -> found.putIfAbsent(Home.digest(searched), Home.Kind.EMPTY_FOLDER));
        return found;
    }

    private void open(Path folder) {
        int room = Math.max(0, MOST_NAMES - found.size());
        List<Path> left;
        try (Stream<Path> entries = Files.list(folder)) {
            left = entries.filter(entry -> !uploaded.has(entry))
                    .limit(room + 1L)
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            noteFolder(folder, Home.Kind.CLOSED_FOLDER);
            return;
        }
        if (left.size() > room) {
            noteFolder(folder, Home.Kind.CLOSED_FOLDER);
        } else if (!left.isEmpty()) {
            noteFolder(folder, Home.Kind.FOLDER);
            left.forEach(this::note);
        }
    }

    private void note(Path entry) {
        if (!Files.isDirectory(entry, NOFOLLOW_LINKS)) {
            found.put(digest(entry), Files.isSymbolicLink(entry) ? Home.Kind.LINK : Home.Kind.FILE);
        } else if (entry.toFile().isHidden()) {
            found.put(digest(entry), Home.Kind.CLOSED_FOLDER);
        } else {
            found.put(digest(entry), Home.Kind.EMPTY_FOLDER);
            folders.add(entry);
        }
    }

    /** The folders above it lack something too, which would go with them if they were moved. */
    private void noteFolder(Path folder, Home.Kind kind) {
        found.put(digest(folder), kind);
        for (Path above = folder.getParent(); above != null && above.startsWith(root); above = above.getParent()) {
            found.putIfAbsent(digest(above), Home.Kind.FOLDER);
        }
    }

    private String digest(Path path) {
        return Home.digest(naming.apply(path));
    }
}
