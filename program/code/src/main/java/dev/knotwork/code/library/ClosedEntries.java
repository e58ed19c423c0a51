package dev.knotwork.code.library;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/** What a library's archive notes of the files and folders that stayed on its client, and the refusals that follow. */
public final class ClosedEntries {
    private final Library library;

    ClosedEntries(Library library) {
        this.library = library;
    }

    /** What to tell a user who asks for this name, if the folder that this was may have more there than was sent. */
    public Optional<String> refusal(String name) {
        if (!library.id().isFolder()) {
            boolean isDotted = ("/" + name).contains("/./") || ("/" + name).contains("/../");
            return isDotted && library.has(name)
                    ? Optional.of(library.id().name() + " has an entry named \"" + name
                            + "\", which Java finds and cannot open. Pack it under a plain name.")
                    : Optional.empty();
        }
        String plain = Unsent.plain(name);
        JarFile file = library.jar();
        for (String above = plain; !above.isEmpty(); above = Classes.packageOf(above)) {
            if (isClosed(file.getJarEntry(above + "/"))) {
                return Optional.of("The resource \"" + name + "\" was not sent to the cluster, because \"" + above
                        + "\" is hidden, private or unreadable, or is a cluster's. Keep the program's"
                        + " resources in plain folders that others may read, or in a jar.");
            }
        }
        return WorkingFolder.refusal(library, name);
    }

    private static boolean isClosed(@Nullable JarEntry entry) {
        return entry != null && Objects.toString(entry.getComment()).startsWith(Snapshots.CLOSED);
    }

    /** If one of the {@link #folderEntries} stands for a file that stayed behind, its length. */
    OptionalLong closedLength(String entry) {
        String comment = Objects.toString(library.jar().getJarEntry(entry).getComment());
        return comment.startsWith(Snapshots.CLOSED_FILE)
                ? OptionalLong.of(Long.parseLong(comment.substring(Snapshots.CLOSED_FILE.length())))
                : OptionalLong.empty();
    }

    /** The folders that have an entry of their own. */
    List<String> folderEntries() {
        return library.jar().stream()
                .filter(JarEntry::isDirectory)
                .map(JarEntry::getName)
                .toList();
    }

    /** Stands for the empty and closed folders of one that was a folder, which {@link Library#resources} leaves out. */
    List<Object> bareFolders() {
        return library.id().isFolder()
                ? List.of(
                        folderEntries().stream()
                                .map(name -> name + isClosed(library.jar().getJarEntry(name)))
                                .toList(),
                        WorkingFolder.bareFolders(library))
                : List.of();
    }

    /** Whether it has any {@link #refusal}. */
    boolean isIncomplete() {
        return library.id().isFolder()
                && (library.jar().stream().anyMatch(ClosedEntries::isClosed) || WorkingFolder.withholdsAny(library));
    }

    /**
     * Why no process may start beside it, if none may. Nothing sees what a process reads, and a worker's copy of a folder has
     * neither what stayed behind nor the right to execute a file.
     */
    public Optional<String> barToProcesses() {
        if (!library.id().isFolder()) {
            return Optional.empty();
        }
        String folder = "The class path's folder " + library.id().name();
        if (isIncomplete()) {
            String example = library.jar().stream()
                    .filter(ClosedEntries::isClosed)
                    .map(closed -> ", such as " + Unsent.plain(closed.getName()))
                    .findFirst()
                    .orElse("");
            return Optional.of(folder + " holds files that were not sent to the cluster" + example
                    + ". A process would not find them. Keep only the program's classes and resources in such a folder, with"
                    + " none hidden or private, or start the process in main.");
        }
        return library.jar().stream()
                .filter(file -> Snapshots.EXECUTABLE.equals(file.getComment()))
                .findFirst()
                .map(file -> folder + " holds " + file.getName()
                        + ", which is executable here and not on a worker. Clear that mode with `chmod -x` and start the"
                        + " file through its interpreter, as in `sh FILE`, or start the process in main.");
    }
}
