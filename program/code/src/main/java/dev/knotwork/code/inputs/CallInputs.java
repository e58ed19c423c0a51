package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one attempt at a call has assumed about its caller's machine, and which files are its own. */
public final class CallInputs {
    private static final int MOST_REMEMBERED = 10_000;

    /** What the call has done to a file or a folder. */
    enum Deed {
        /** It has made or emptied it, so all that is in it is its own. */
        MADE,
        /** It has put something there that need not be all its own, by linking, moving or appending. */
        BROUGHT,
        REMOVED
    }

    public final Assumptions assumptions = new Assumptions();

    public final Tenure tenure = new Tenure();
    public final Appends appends = new Appends();

    /** They are noted only for a first answer. */
    public final Bindings bindings = new Bindings();

    /** See {@link JarFileSystems}. */
    final Map<Path, FileSystem> fileSystems = new ConcurrentHashMap<>();

    /** Those that it has not found, nor opened since, and whether an initializer was looking. */
    final Map<Path, Boolean> missedJars = new ConcurrentHashMap<>();

    final Map<Object, JarFile> jars = Collections.synchronizedMap(new WeakHashMap<>());

    /** What {@link Clocks} need not ask for again. */
    final Set<Use> granted = new CopyOnWriteArraySet<>();

    /** See {@link NullMessages}. */
    volatile boolean mayNameVariable;

    /** See {@link OutsideUse}. */
    volatile boolean hasUsedOutside;

    /** See {@link TurnRule#beforeAppending}. */
    volatile boolean hasAskedAsDraft;

    private volatile long began = System.currentTimeMillis();

    /** By real path, the oldest first. */
    private final LinkedHashMap<Path, Deed> deeds = new LinkedHashMap<>();

    private final Map<Path, FileWriters.Turn> turns = new HashMap<>();
    private final SequencedSet<Path> temporary = new LinkedHashSet<>();
    private final Map<Path, Path> formerly = new HashMap<>();
    private final Set<Path> readBack = new HashSet<>();

    /** Whether each file was there when the call came to depend on that, before it had changed the file itself. */
    private final Map<Path, Boolean> relied = new HashMap<>();

    private @Nullable Path changed;

    /** It is null unless the code is running again, only to show whether it then ends alike. */
    private volatile @Nullable UndoLog repeat;

    /** The same for a run that only checks the order of a table. */
    private @Nullable UndoLog check;

    /** Whether a function has made or removed the file since then. Nobody can check such an answer afterwards. */
    boolean hasChangedMeanwhile(Question question) {
        return isSinceBeginning(FileTests.lastChange(question));
    }

    /** Whether a function has made or removed a folder around the file since then. Its name may differ in each attempt. */
    boolean isInScratchFolder(Question question) {
        return !question.isRelative()
                && Stream.iterate(Path.of(question.subject()).normalize(), Objects::nonNull, Path::getParent)
                        .anyMatch(folder -> isSinceBeginning(FileChanges.last(folder)));
    }

    private boolean isSinceBeginning(FileChanges.@Nullable Change change) {
        return change != null && change.millis() >= began;
    }

    synchronized void did(Deed deed, Path path) {
        deeds.putLast(path, deed);
        if (deeds.size() > MOST_REMEMBERED) {
            deeds.pollFirstEntry();
        }
    }

    synchronized void madeTemporary(Path path) {
        remember(temporary, path);
    }

    static void remember(SequencedSet<Path> latest, Path path) {
        latest.add(path);
        if (latest.size() > MOST_REMEMBERED) {
            latest.removeFirst();
        }
    }

    /** Whether the JDK has chosen the name of this file for it, but for further extensions, or that of a folder around the file. */
    synchronized boolean isTemporary(Path path) {
        String name = path.toString();
        for (int dot = name.lastIndexOf('.'); dot > name.lastIndexOf('/'); dot = name.lastIndexOf('.', dot - 1)) {
            if (temporary.contains(Path.of(name.substring(0, dot)))) {
                return true;
            }
        }
        return Stream.iterate(path, Objects::nonNull, Path::getParent).anyMatch(temporary::contains);
    }

    /** What it has done to a file, or else to the nearest folder around it. */
    synchronized @Nullable Deed deedAt(Path path) {
        for (Path part = path; part != null; part = part.getParent()) {
            Deed deed = deeds.get(part);
            if (deed != null) {
                return deed;
            }
        }
        return null;
    }

    synchronized boolean hasBroughtUnder(Path folder) {
        return deeds.entrySet().stream()
                .anyMatch(
                        each -> each.getValue() == Deed.BROUGHT && each.getKey().startsWith(folder));
    }

    /** What it reads under a file's new name was written under the old. */
    synchronized void moving(Path from, Path to) {
        formerly.put(to, from);
    }

    /** What it does next depends on whether this file is there. */
    synchronized void relyOn(Path path) {
        if (!deeds.containsKey(path) && relied.size() < MOST_REMEMBERED) {
            relied.put(path, Files.exists(path, LinkOption.NOFOLLOW_LINKS));
        }
    }

    /** A file that its running code has made or removed, after depending on whether it was there. */
    public synchronized Optional<Path> changing() {
        return relied.entrySet().stream()
                .filter(each -> deeds.containsKey(each.getKey())
                        && each.getValue() != Files.exists(each.getKey(), LinkOption.NOFOLLOW_LINKS))
                .map(Map.Entry::getKey)
                .findAny();
    }

    /** The same for its last run. Unless that was a repeat, a change by a callee counts too. */
    public synchronized @Nullable Path changed() {
        return changed;
    }

    /** Its code is about to run again, only to show whether it then ends alike. */
    public void beginRepeat() {
        repeat = new UndoLog();
    }

    public synchronized void beginCheck() {
        check = new UndoLog();
        appends.endRun(true);
    }

    /** Puts the files back as they were, with what its callees have written. */
    public synchronized void endCheck() {
        UndoLog log = Objects.requireNonNull(check);
        check = null;
        appends.endRun(false);
        try {
            log.undo();
        } catch (IOException e) {
            throw new KnotworkException("What a second run of a call did to its files cannot be undone: " + e, e);
        }
    }

    synchronized boolean isToBeUndone() {
        return check != null || isRepeating();
    }

    public boolean isRepeating() {
        return repeat != null;
    }

    /** It is about to change what is at these real paths, perhaps by moving the first to the last. */
    synchronized void keepForUndo(List<Path> files, boolean isMove) {
        UndoLog log = check != null ? check : repeat;
        if (log != null) {
            files.forEach(log::beforeChange);
            if (isMove) {
                log.beforeMove(files.getFirst(), files.getLast());
            }
        }
    }

    /** Puts the files back as its first run left them. */
    public synchronized void endRepeat() throws IOException {
        UndoLog log = Objects.requireNonNull(repeat);
        repeat = null;
        log.undo();
    }

    /** It is about to change a file. */
    synchronized void writing(Path path, long call) {
        if (turns.size() < MOST_REMEMBERED) {
            turns.computeIfAbsent(path, _ -> FileWriters.begin(path, call, tenure.isUsed()));
        }
    }

    /** Whether another copy of the call may have this file open. The cluster forgets one that nobody waited for. */
    synchronized boolean followsCopyAt(Path path) {
        FileWriters.Turn turn = turns.get(path);
        return tenure.followsAnother() || (turn != null && turn.followsCopy());
    }

    /** It relies on what it has written there. */
    synchronized void reading(Path path) {
        Path name = path;
        while (name != null && turns.containsKey(name) && readBack.add(name)) {
            name = formerly.get(name);
        }
    }

    /**
     * Its code has ended. Returns a fault if it may have read what another call wrote.
     *
     * @param beganMillis when its code began, which can be long before it first needed this object
     */
    public synchronized @Nullable PassingFault end(long beganMillis) {
        began = Math.min(began, beganMillis);
        changed = changing()
                .or(() -> assumptions
                        .outdated(each ->
                                !isRepeating() && hasChangedMeanwhile(each) && deedAt(FileTests.fileOf(each)) == null)
                        .map(FileTests::fileOf))
                .orElse(null);
        relied.clear();
        PassingFault fault = tenure.end();
        for (Map.Entry<Path, FileWriters.Turn> entry : turns.entrySet()) {
            if (!entry.getValue().end() && readBack.contains(entry.getKey())) {
                fault = new PassingFault(
                        "another call that wrote to " + entry.getKey() + " while it was using that file",
                        "Give each call a file of its own, as Files.createTempFile does.");
            }
        }
        turns.clear();
        readBack.clear();
        formerly.clear();
        temporary.clear();
        deeds.clear();
        appends.endRun(false);
        return fault;
    }
}
