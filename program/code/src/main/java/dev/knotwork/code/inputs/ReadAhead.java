package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Refuses a result that rests on a file which a map's iterator may have made or removed while it ran ahead of that call.
 *
 * <p>A library's questions come to light only with an answer, when it is too late to ask what the disk said before. So
 * the file system's times must show that nothing has changed since the item was read. From then on the first few
 * questions are asked after each step of the iterator, so that other changes in their folders do not count.
 */
public final class ReadAhead {
    private static final int MOST_WATCHED = 8;

    /** A file's times come from a clock that moves once in a tick of the kernel, or on some disks once in two seconds. */
    private static final long TICK_MILLIS = 10;

    private static final long COARSE_MILLIS = 2000;

    private static final class Watch {
        String answer;
        long changedInStep;

        Watch(String answer) {
            this.answer = answer;
        }
    }

    private final Map<Question, Watch> watched = new HashMap<>();
    private long steps;

    /** Comes after each step of the iterator. Returns the check for the assumptions of that item's call. */
    public Consumer<byte[]> iteratorRan() {
        long step = ++steps;
        watched.forEach((question, watch) -> {
            String answer = question.answerHere(Assumptions.MAIN_THREAD);
            if (!answer.equals(watch.answer)) {
                watch.answer = answer;
                watch.changedInStep = step;
            }
        });
        long millis = System.currentTimeMillis();
        return assumptions -> filesIn(assumptions).forEach(question -> check(question, step, millis));
    }

    /** The check for an item that an iterator in another process of this machine gave at this time. */
    public static Consumer<byte[]> since(long millis) {
        return assumptions ->
                filesIn(assumptions).forEach(question -> refuseIf(mayHaveChanged(question, millis), question));
    }

    /** The check for a call that was submitted at this time, whose program has gone on since. */
    public static Consumer<byte[]> submittedAt(long millis) {
        return assumptions -> {
            for (Assumptions.Assumption each : Assumptions.decode(assumptions)) {
                if (each.question().isAboutFile()
                        && each.answer().equals("false")
                        && each.differsHere()
                        && isMadeAfter(each.question().path(), millis)) {
                    throw new KnotworkException(
                            "A submitted call asked about " + each.question()
                                    + ", which was made after the submit. Wait for the call first, or pass the answer as an argument.");
                }
            }
        };
    }

    private static boolean isMadeAfter(Path file, long millis) {
        try {
            return ((FileTime) Files.getAttribute(file, "creationTime")).toMillis() > millis;
        } catch (IOException _) {
            return false; // It has gone again.
        }
    }

    private void check(Question question, long step, long millis) {
        Watch watch = watched.get(question);
        if (watch != null) {
            refuseIf(watch.changedInStep > step, question);
            return;
        }
        String answer = question.answerHere(Assumptions.MAIN_THREAD);
        refuseIf(mayHaveChanged(question, millis), question);
        if (watched.size() < MOST_WATCHED) {
            watched.put(question, new Watch(answer));
        }
    }

    private static Stream<Question> filesIn(byte[] assumptions) {
        return Assumptions.decode(assumptions).stream()
                .filter(each -> each.question().isAboutFile() && !each.isMade())
                .map(Assumptions.Assumption::question);
    }

    /** Making, renaming or removing a file changes its folder, and a change of its rights changes only the file. */
    private static boolean mayHaveChanged(Question question, long millis) {
        try {
            Path path = question.path().toAbsolutePath();
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
                boolean asksForRights = question.kind().compareTo(Question.Kind.IS_READABLE) >= 0;
                return isNewer(path, millis)
                        && ((asksForRights && !Files.isDirectory(path)) || isFolderNewer(path, millis));
            }
            return isFolderNewer(path, millis);
        } catch (InvalidPathException _) {
            return false;
        } catch (IOException _) {
            return true; // It was there a moment ago.
        }
    }

    private static boolean isFolderNewer(Path path, long millis) throws IOException {
        Path folder = path.getParent();
        while (folder != null && !Files.exists(folder)) {
            folder = folder.getParent();
        }
        return folder != null && isNewer(folder, millis);
    }

    private static boolean isNewer(Path path, long millis) throws IOException {
        boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        String name = isUnix ? "unix:ctime" : "lastModifiedTime";
        Instant changed = ((FileTime)
                        (Files.exists(path)
                                ? Files.getAttribute(path, name)
                                : Files.getAttribute(path, name, LinkOption.NOFOLLOW_LINKS)))
                .toInstant();
        return changed.toEpochMilli() + (changed.get(ChronoField.NANO_OF_SECOND) == 0 ? COARSE_MILLIS : TICK_MILLIS)
                >= millis;
    }

    private static void refuseIf(boolean mayHaveChanged, Question question) {
        if (mayHaveChanged) {
            throw new KnotworkException(
                    "A library in a map's call asked about " + question + ", which the map's iterator"
                            + " may have changed while it ran ahead of that call. Copy the items into a list first, or make the"
                            + " calls one by one.");
        }
    }
}
