package dev.knotwork.code.library;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices the resources that have been edited, added or removed in a class path's folders since their snapshots. The program's own
 * process reads those afresh, so a worker must refuse them.
 */
public final class EditedResources {
    /** With more files and folders than this, a look is left out if it would take over a tenth of the time. */
    private static final int FEW = 16;

    private static final int REST_PER_LOOK = 10;

    /** Each new name has the workers load the program again, and a program may write thousands of files into {@code .}. */
    private static final int MOST_NAMED_ALIKE = 2;

    private record State(@Nullable Object inode, long size, FileTime modified) {
        static Optional<State> of(Path file) {
            try {
                BasicFileAttributes read = Files.readAttributes(file, BasicFileAttributes.class);
                return Optional.of(new State(read.fileKey(), read.size(), read.lastModifiedTime()));
            } catch (IOException _) {
                return Optional.empty();
            }
        }
    }

    private record Watched(Path root, Path file) {
        String name() {
            return root.relativize(file).toString();
        }
    }

    private final Map<Watched, Optional<State>> files = new HashMap<>();
    private final Map<Watched, Optional<State>> folders = new HashMap<>();
    private final Set<Path> known = new HashSet<>();
    private final Unsent edited = new Unsent();
    private final Map<String, Integer> addedByShape = new HashMap<>();
    private volatile int watched;
    private long restsUntil = System.nanoTime();

    /** Comes before a folder's snapshot is taken. */
    synchronized void watch(Path root, FolderListing listing) {
        for (String name : listing.files()) {
            if (!name.endsWith(Library.CLASS)) {
                files.computeIfAbsent(new Watched(root, root.resolve(name)), each -> State.of(each.file));
            }
        }
        Stream.of(listing.files(), listing.empty(), listing.closed())
                .flatMap(List::stream)
                .forEach(name -> {
                    for (Path path = root.resolve(name); !path.equals(root) && known.add(path); ) {
                        path = Objects.requireNonNull(path.getParent());
                        folders.computeIfAbsent(new Watched(root, path), each -> State.of(each.file));
                    }
                });
        Stream.concat(Stream.of(""), listing.empty().stream())
                .forEach(name ->
                        folders.computeIfAbsent(new Watched(root, root.resolve(name)), each -> State.of(each.file)));
    }

    /** What was not sent is refused anyway. */
    synchronized void keepSent(Path root, Library snapshot) {
        files.keySet().removeIf(each -> each.root.equals(root) && !snapshot.has(each.name()));
        watched = files.size() + folders.size();
    }

    /** Whether it has so many to watch that it may leave out a look. */
    public boolean mayRest() {
        return watched > FEW;
    }

    /** Makes sure of the next look. */
    public synchronized void endRest() {
        restsUntil = System.nanoTime();
    }

    /** A path that also refuses what has changed. It is the same object if it does so already. */
    public SearchPath over(SearchPath path) {
        if (watched == 0) {
            return path;
        }
        synchronized (this) {
            long began = System.nanoTime();
            if (!mayRest() || began - restsUntil >= 0) {
                look();
                restsUntil = began + (System.nanoTime() - began) * REST_PER_LOOK;
            }
            return edited.isEmpty() ? path : path.with(edited);
        }
    }

    private void look() {
        files.forEach((each, before) -> {
            if (!before.equals(State.of(each.file))) {
                edited.add(Unsent.Reason.EDITED, each.name());
            }
        });
        folders.replaceAll((folder, before) -> {
            Optional<State> now = State.of(folder.file);
            if (!now.equals(before)) {
                noteAdded(folder);
            }
            return now;
        });
    }

    private void noteAdded(Watched folder) {
        for (String name : Objects.requireNonNullElse(folder.file.toFile().list(), new String[0])) {
            Watched added = new Watched(folder.root, folder.file.resolve(name));
            if (!name.endsWith(Library.CLASS) && known.add(added.file)) {
                String shape = Unsent.shapeOf(added.name());
                boolean isOneOfMany = addedByShape.merge(shape, 1, Integer::sum) > MOST_NAMED_ALIKE;
                edited.addTree(
                        isOneOfMany ? Unsent.Reason.ADDED_ALIKE : Unsent.Reason.EDITED,
                        isOneOfMany ? shape : added.name());
            }
        }
    }
}
