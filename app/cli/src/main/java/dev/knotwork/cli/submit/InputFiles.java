package dev.knotwork.cli.submit;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.PrivateFiles;
import dev.knotwork.host.parcel.DatabaseLogs;
import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the files that a submit names. All lie in its working folder, and none is reached through a link. */
final class InputFiles {
    private final Path folder;
    private final FileListing listing;
    private final Consumer<String> notices;
    private final Set<Path> named = new HashSet<>();

    InputFiles(Path folder, Consumer<String> notices) {
        this.folder = folder;
        this.listing = new FileListing(folder, List.of());
        this.notices = notices;
    }

    /** Takes what an argument names, as a whole or after its first {@code =}. Returns the argument that {@code main} is to get. */
    String addNamedBy(String argument) throws IOException {
        int start = exists(argument) ? 0 : argument.indexOf('=') + 1;
        String name = argument.substring(start);
        if (!exists(name)) {
            return argument.substring(0, start) + prepareFor(name);
        }
        Path path = Path.of(name);
        if (!path.isAbsolute()) {
            add(path);
        } else if (path.normalize().startsWith(folder) && Files.isRegularFile(path)) {
            add(path);
            notices.accept(name + " is uploaded, so main is given " + folder.relativize(path) + " in its place.");
            return argument.substring(0, start) + folder.relativize(path);
        } else {
            notices.accept(
                    name + " is not uploaded, so main will look for it on a worker's machine. To upload it, name it"
                            + " by a relative path inside this folder.");
        }
        return argument;
    }

    /** Treats a name that could be a new file's as the path of an output. Returns the name that {@code main} is to get. */
    private String prepareFor(String name) throws IOException {
        Path path;
        try {
            path = Path.of(name);
        } catch (InvalidPathException e) {
            return name;
        }
        Path above = path.getParent();
        while (above != null && !Files.isDirectory(folder.resolve(above))) {
            above = above.getParent();
        }
        if (above == null || above.getNameCount() == 0) {
            return name;
        }
        if (path.isAbsolute() && !path.normalize().startsWith(folder)) {
            notices.accept(
                    "If main writes " + name
                            + ", that stays on a worker's machine. To fetch it, name it by a relative path inside this folder.");
            return name;
        }
        Path parent = inside(above);
        addFolders(parent);
        if (!path.isAbsolute()) {
            return name;
        }
        String relative = folder.relativize(path) + (name.endsWith("/") ? "/" : "");
        notices.accept(name + " is in this folder, so main is given " + relative + " in its place.");
        return relative;
    }

    void add(Path name) throws IOException {
        Path whole = inside(name);
        named.add(whole);
        addFolders(whole.resolveSibling(""));
        listing.add(whole);
    }

    /** Takes a folder and those above it for their modes, without what they hold. */
    private void addFolders(Path last) throws IOException {
        for (Path each = last; each != null && each.getNameCount() > folder.getNameCount(); each = each.getParent()) {
            listing.addAs(each, each);
        }
    }

    /** Returns the whole path, or throws if it leads out of the folder. */
    private Path inside(Path name) {
        Path whole = folder.resolve(name);
        if (!Files.exists(whole, NOFOLLOW_LINKS)) {
            throw new KnotworkException("There is no file or folder at " + name + ".");
        }
        Path step = folder;
        for (int i = folder.getNameCount(); whole.startsWith(folder) && i < whole.getNameCount(); i++) {
            step = step.resolve(whole.getName(i));
            if (step.endsWith("..")) {
                throw refusal(name + " has .. in its path");
            }
            if (Files.isSymbolicLink(step)) {
                throw refusal(folder.relativize(step) + " is a link");
            }
        }
        if (!step.equals(whole)) {
            throw refusal(name + " is outside this folder");
        }
        return whole.normalize();
    }

    /** Throws if a file has to stay, since {@code main} would take it for absent. */
    FileListing listing() throws IOException {
        for (Path file : whole(listing).files()) {
            String name = UserText.printable(folder.relativize(file).toString());
            if (PrivateFiles.neverLeaves(file)) {
                throw new KnotworkException(
                        name
                                + " is part of some credentials or of a cluster's data, which are never uploaded. Name only the files that main needs.");
            }
            requireLogsOf(file);
            Path nearest = Stream.iterate(file, Objects::nonNull, Path::getParent)
                    .filter(named::contains)
                    .findFirst()
                    .orElseThrow();
            if (PrivateFiles.needsNaming(nearest, file)) {
                throw new KnotworkException(
                        name
                                + " is hidden or private, so it is uploaded only if you name it. Give it with --input, move it away, or name only the files that main needs.");
            }
        }
        return listing;
    }

    private void requireLogsOf(Path database) {
        for (Path log : DatabaseLogs.of(database)) {
            if (!listing.has(log)) {
                throw new KnotworkException(
                        UserText.printable(folder.relativize(log) + " may have the latest changes to "
                                + database.getFileName()
                                + ", and would not be uploaded. Close the database first, or submit with `--input "
                                + folder.relativize(log) + "`."));
            }
        }
    }

    /** Returns a listing, or throws if it lacks anything. */
    static FileListing whole(FileListing listing) {
        if (!listing.omissions().isEmpty()) {
            throw refusal(listing.omissions().getFirst().toString());
        }
        return listing;
    }

    private static KnotworkException refusal(String problem) {
        return new KnotworkException(problem
                + ", so it cannot be uploaded. A submit takes plain files and folders from inside its working folder.");
    }

    private boolean exists(String name) {
        try {
            return !name.isEmpty() && Files.exists(folder.resolve(name), NOFOLLOW_LINKS);
        } catch (InvalidPathException e) {
            return false;
        }
    }
}
