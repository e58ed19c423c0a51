package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Keeps one attempt from adding its lines to a report twice, when its body runs again. */
public final class Appends {
    /** The files that this run of the body has emptied, replaced or removed, as another run would too. */
    private final SequencedSet<Path> renewed = new LinkedHashSet<>(0);

    /** The other files that it has added to, apart from {@link Logs}. */
    private final SequencedSet<Path> reports = new LinkedHashSet<>(0);

    private boolean areWritten;

    synchronized void renewing(Path real) {
        CallInputs.remember(renewed, real);
        reports.remove(real);
    }

    /** The file was missing, so it has none of an earlier run's lines. */
    synchronized void making(Path real) {
        if (areWritten) {
            renewing(real);
        }
    }

    synchronized boolean wouldRepeat(Path real) {
        return !renewed.contains(real);
    }

    synchronized void addingTo(Path real) {
        CallInputs.remember(reports, real);
    }

    /** Whether the lines that are about to be added to this file are there already. */
    synchronized boolean areIn(Path real) {
        return areWritten && wouldRepeat(real);
    }

    /** @param onlyChecks whether the next run of the body is only a check of one that has come to its end */
    public synchronized void endRun(boolean onlyChecks) {
        renewed.clear();
        areWritten = onlyChecks;
    }

    public synchronized boolean hasAny() {
        return !reports.isEmpty();
    }

    /** The error that takes the place of another run of the body, or null if that would repeat no line. */
    public synchronized @Nullable KnotworkException objectToRerun(String function, String cause) {
        return reports.isEmpty()
                ? null
                : new KnotworkException(function + " has appended to " + reports.getFirst() + ", and would repeat those"
                        + " lines, since it must run again after " + cause + ". Return the lines and write them in"
                        + " main, or use a logger.");
    }
}
