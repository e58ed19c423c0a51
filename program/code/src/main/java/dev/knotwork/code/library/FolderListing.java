package dev.knotwork.code.library;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a folder on the class path holds, by the names under which a loader finds it.
 *
 * @param empty the folders that have no name under them in this listing
 * @param closed what was not opened: hidden folders, a cluster's, and all that cannot be read
 */
record FolderListing(List<String> files, List<String> empty, List<String> closed) {
    private record Step(Path folder, String name, List<Path> above) {}

    static FolderListing ofFiles(List<String> files) {
        return new FolderListing(files, List.of(), List.of());
    }

    /** @param jars these are libraries of their own */
    static FolderListing of(Path root, Set<Path> jars) throws IOException {
        return of(root, jars, Integer.MAX_VALUE);
    }

    /** @param most after so many files, the folders that are left stay closed */
    static FolderListing of(Path root, Set<Path> jars, int most) throws IOException {
        FolderListing listing = new FolderListing(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Queue<Step> steps = new ArrayDeque<>(List.of(new Step(root, "", List.of())));
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            try {
                listing.open(step, steps, jars, most);
            } catch (NoSuchFileException | NotDirectoryException _) {
                // Another program has removed it, so it is absent.
            }
        }
        return listing;
    }

    private void open(Step step, Queue<Step> steps, Set<Path> jars, int most) throws IOException {
        Path real = step.folder.toRealPath();
        if (real.equals(CodeCache.shared().root()) || step.above.contains(real) || files.size() > most) {
            closed.add(step.name);
            return;
        }
        List<Path> above = Stream.concat(step.above.stream(), Stream.of(real)).toList();
        int before = size() + steps.size();
        try (Stream<Path> entries = Files.list(step.folder)) {
            for (Path entry : entries.sorted().toList()) {
                String name = (step.name.isEmpty() ? "" : step.name + "/") + entry.getFileName();
                boolean readable = Files.isReadable(entry);
                if (readable && Files.isRegularFile(entry)) {
                    if (!jars.contains(entry)) {
                        files.add(name);
                    }
                } else if (readable
                        && Files.isDirectory(entry)
                        && !Files.isHidden(entry)
                        && !PrivateFiles.isClusters(entry)) {
                    steps.add(new Step(entry, name, above));
                } else if (Files.exists(entry)) {
                    closed.add(name);
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        if (size() + steps.size() == before && !step.name.isEmpty()) {
            empty.add(step.name);
        }
    }

    FolderListing withoutKnotwork() {
        return new FolderListing(OwnFiles.without(files), empty, closed);
    }

    private int size() {
        return files.size() + empty.size() + closed.size();
    }
}
