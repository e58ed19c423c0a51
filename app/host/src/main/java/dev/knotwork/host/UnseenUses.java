package dev.knotwork.host;

import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.host.parcel.Home;
import dev.knotwork.host.parcel.Item;
import dev.knotwork.host.parcel.Parcel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the traces of what {@link HomeGuard} would have stopped, if {@code main} had not left it to a process or to native code. */
final class UnseenUses {
    private static final String ACCESSED = "lastAccessTime";

    private static final String WRITTEN_WITHOUT =
            "A process wrote %1$s without the submitter's, which was not uploaded. What it"
                    + " wrote is in %2$s. Submit with `--input %1$s`, or move it away.";
    private static final String CUT_SHORT =
            "The run was cut short, so it replaces and removes none of your files. What it had"
                    + " written of %1$s is in %2$s.";

    /** So old that a disk which seldom updates such times updates this one. */
    private static final FileTime NEVER = FileTime.fromMillis(0);

    private final Path work;
    private final Parcel.Inputs inputs;

    /** The folders that lack something. */
    private final List<String> partial;

    UnseenUses(Path work, Parcel.Inputs inputs) {
        this.work = work;
        this.inputs = inputs;
        partial = Stream.concat(Stream.of(""), inputs.files().stream().map(Item::path))
                .filter(path -> inputs.home().holdsMoreIn(Path.of(path)))
                .toList();
    }

    /** Comes between the unpacking and the start of {@code main}. */
    void begin() throws IOException {
        for (String folder : partial) {
            Files.setAttribute(work.resolve(folder), ACCESSED, NEVER);
        }
    }

    /** A sentence for each such folder that has been listed. Storing the output lists them all, so this comes first. */
    List<String> listings() throws IOException {
        List<String> listings = new ArrayList<>();
        for (String folder : partial) {
            Path path = work.resolve(folder);
            if (Files.exists(path) && !Files.getAttribute(path, ACCESSED).equals(NEVER)) {
                listings.add(
                        "A process listed the folder %1$s, and some of its files were not uploaded. Submit with `--input %1$s`, or move them away."
                                .formatted(folder.isEmpty() ? "." : folder));
            }
        }
        return listings;
    }

    /**
     * Gives another name to each file that a process has made where one may have stayed behind. At home it might have added to
     * that, so this one must not take its place. Returns a sentence for the first.
     *
     * @param isCutShort whether any file may be half written, so that none may take the place of one of the user's
     */
    List<String> setAsideNamesakes(Path attempt, boolean isCutShort) throws IOException {
        Path notes = HomeGuard.overwrittenIn(attempt);
        Set<String> overwritten = Files.exists(notes) ? Set.copyOf(Files.readAllLines(notes)) : Set.of();
        Set<Path> uploaded =
                inputs.files().stream().map(item -> Path.of(item.path())).collect(Collectors.toSet());
        List<String> sentences = new ArrayList<>();
        for (Path file : new FileListing(work, inputs.files()).add(work).files()) {
            Path path = work.relativize(file);
            boolean mayHaveStayed = mayHaveStayed(path, uploaded);
            if (isCutShort
                    ? mayHaveStayed || uploaded.contains(path)
                    : mayHaveStayed && !inputs.home().isOnClassPath(path) && !overwritten.contains(Home.digest(path))) {
                Path aside = Files.createTempFile(file.resolveSibling(""), file.getFileName() + ".", ".new");
                Files.move(file, aside, StandardCopyOption.REPLACE_EXISTING);
                sentences.add((isCutShort ? CUT_SHORT : WRITTEN_WITHOUT).formatted(path, work.relativize(aside)));
            }
        }
        return sentences.stream().limit(1).toList();
    }

    /** In a folder whose names are not known, any may be taken. */
    private boolean mayHaveStayed(Path file, Set<Path> uploaded) {
        if (uploaded.contains(file)) {
            return false;
        }
        for (Path step = file; ; step = step.resolveSibling("")) {
            Home.Kind kind = inputs.home().kindOf(step).orElse(null);
            if (kind != null) {
                return step.equals(file) ? !kind.isFolder() : kind == Home.Kind.CLOSED_FOLDER || kind == Home.Kind.LINK;
            }
            if (uploaded.contains(step) || step.toString().isEmpty()) {
                return false;
            }
        }
    }

    /** A sentence for the first of these outputs that the class path reaches at home. */
    List<String> changesOfClassPath(FileListing outputs) {
        return Stream.concat(
                        outputs.files().stream().map(work::relativize),
                        outputs.removed().stream().map(item -> Path.of(item.path())))
                .filter(inputs.home()::isOnClassPath)
                .limit(1)
                .map(path -> "A process changed " + path + ". " + HomeGuard.ON_CLASS_PATH)
                .toList();
    }
}
