package dev.knotwork.cli.submit;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.parcel.Listing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Finds the files that a submit names. All lie in its working folder, and none is reached through a link. */
final class InputFiles {
    private final Path folder;
    private final Listing listing;
    private final Consumer<String> notices;

    InputFiles(Path folder, Consumer<String> notices) {
        this.folder = folder;
        this.listing = new Listing(folder, List.of());
        this.notices = notices;
    }

    /** Takes what an argument names, as a whole or after its first {@code =}. Returns the argument that {@code main} is to get. */
    String addNamedBy(String argument) throws IOException {
        int start = exists(argument) ? 0 : argument.indexOf('=') + 1;
        String name = argument.substring(start);
        if (!exists(name)) {
            return argument;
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

    void add(Path name) throws IOException {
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
        listing.add(whole.normalize());
    }

    Listing listing() {
        return whole(listing);
    }

    /** Returns a listing, or throws if it lacks anything. */
    static Listing whole(Listing listing) {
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
