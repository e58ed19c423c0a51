package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.WorkingFolder;
import dev.knotwork.guard.inputs.Source;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which files a function may read: the JDK's, its program's, and those that it has just made itself. */
final class FileAccess {
    private static final int MOST_REMEMBERED = 10_000;

    /** {@code RandomAccessFile.O_RDONLY}. */
    private static final int READ_ONLY = 1;

    /** With more of the JDK's frames than this, it measures a file for an end of its own, such as making a folder. */
    private static final int MEASURE_FRAMES = 2;

    private static final Pattern FILE_CLASSES = Pattern.compile("(java|sun)\\.n?io\\..*|java\\.util\\.Scanner");
    private static final Pattern MAKES_ABSOLUTE = Pattern.compile("(to|get)(Absolute|Canonical|Real|Uri|URI).*");

    static final Path JDK = Path.of(System.getProperty("java.home"));

    private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

    /** The JDK's own files, random numbers, and the process id. */
    private static final List<Path> OPEN_TO_ALL = paths(
            JDK.toString(),
            "/dev/null",
            "/dev/random",
            "/dev/urandom",
            "/dev/zero",
            "/proc/self/stat",
            "/proc/self/status");

    /** Libraries and the JDK look here to learn what kind of machine they are on. */
    private static final List<Path> SYSTEM = paths(
            "/proc",
            "/sys",
            "/lib",
            "/usr/lib",
            "/usr/bin",
            "/usr/share/fonts",
            "/etc/os-release",
            "/etc/ssl",
            "/etc/mime.types");

    /** A library that scans the class path for its plug-ins also goes through Knotwork's own jars, as it does in main. */
    private static final Set<Path> CLASS_PATH = Stream.of(
                    System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.isEmpty())
            .map(entry -> Path.of(entry).toAbsolutePath().normalize())
            .collect(Collectors.toUnmodifiableSet());

    private final Machine machine;

    /** The files and folders that the program has made or emptied, each with the id of the thread that did. */
    private final Cache<Path, Long> made = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();

    FileAccess(Machine machine) {
        this.machine = machine;
    }

    /** @param file a name, a {@code File} or a {@code Path} */
    Object check(Asker asker, Source source, Object file, @Nullable Object mode) {
        Path path;
        try {
            path = Path.of(file instanceof File named ? named.getPath() : file.toString())
                    .toAbsolutePath()
                    .normalize();
        } catch (InvalidPathException _) {
            return PROCEED; // The JDK will say so in its own way.
        }
        if (path.startsWith(CodeCache.shared().root())) {
            mend(asker, path);
        }
        if (asker.inLogger()
                || (file instanceof Path given && !given.getFileSystem().equals(path.getFileSystem()))) {
            return PROCEED;
        }
        if (path.startsWith(CodeCache.shared().root()) && onlyReads(source, mode) && source != Source.CREATE_FILE) {
            requireCopied(asker, source, path);
        }
        if (source == Source.TEST_FILE) {
            return PROCEED;
        }
        if (source == Source.CREATE_FILE || !onlyReads(source, mode)) {
            boolean fresh = empties(source, mode) || !Files.exists(path);
            if (fresh && !appends(mode)) {
                made.put(path, Thread.currentThread().threadId());
            }
            if (fresh || !alsoReads(mode) || path.toFile().length() == 0) {
                return PROCEED;
            }
        }
        if (mayRead(asker, source, path)) {
            return PROCEED;
        }
        return machine.outside(asker, (source == Source.LIST_FOLDER ? "lists the folder " : "reads the file ") + path);
    }

    /** Resources' URLs and code sources lead into the cache, which has nothing of what lies around them for the user. */
    private void requireCopied(Asker asker, Source source, Path path) {
        Library.Place place = Library.placeOf(path);
        boolean lacking = source == Source.LIST_FOLDER || !Files.exists(path);
        if (lacking && place == Library.Place.WITHHELD) {
            throw machine.refuse(WorkingFolder.refusal(path.getFileName()));
        } else if (lacking && place == Library.Place.ELSEWHERE && (asker.own() || !asker.inInitializer())) {
            throw machine.refuse(
                    asker,
                    "looks for " + path.getFileName() + " beside its code",
                    "A worker has only what is on the class path. Read it in main, and pass it as an argument.");
        }
    }

    private void mend(Asker asker, Path path) {
        try {
            Library.mend(path);
        } catch (IOException | KnotworkException e) {
            machine.call.mishap(PassingFaults.of(e, ", " + asker.place()));
        }
    }

    /** The JDK may use the worker's folder to write a file, but the authors' code may not learn its name. */
    Object checkWorkingFolder(Asker asker, @Nullable Object file) {
        boolean told = asker.own()
                && !(file instanceof File given && given.isAbsolute())
                && MAKES_ABSOLUTE.matcher(asker.jdk().getLast().getMethodName()).matches();
        return told ? machine.differing(asker, "the working folder") : PROCEED;
    }

    private boolean mayRead(Asker asker, Source source, Path path) {
        if (OPEN_TO_ALL.stream().anyMatch(path::startsWith)
                || path.startsWith(CodeCache.shared().root())
                || isJustMade(path)) {
            return true;
        }
        boolean ownCall = asker.own() && asker.isDirect(FILE_CLASSES.asMatchPredicate());
        if (source == Source.MEASURE_FILE) {
            return !ownCall || asker.jdk().size() > MEASURE_FRAMES;
        }
        // A library may look for a file of settings that is not there, or for native code that it once unpacked.
        return !ownCall
                && (SYSTEM.stream().anyMatch(path::startsWith)
                        || (!asker.own()
                                && (path.equals(TEMPORARY)
                                        || CLASS_PATH.contains(path)
                                        || (asker.inInitializer() && !Files.exists(path)))));
    }

    private boolean isJustMade(Path path) {
        Long thread = Thread.currentThread().threadId();
        for (Path part = path; part != null; part = part.getParent()) {
            if (thread.equals(made.getIfPresent(part))) {
                return true;
            }
        }
        return false;
    }

    private static boolean onlyReads(Source source, @Nullable Object mode) {
        if (source != Source.OPEN_FILE) {
            return source != Source.WRITE_FILE;
        }
        return mode instanceof Set<?> options
                ? !options.contains(StandardOpenOption.WRITE) && !options.contains(StandardOpenOption.APPEND)
                : mode instanceof Integer flags && (flags & READ_ONLY) != 0;
    }

    private static boolean alsoReads(@Nullable Object mode) {
        return mode instanceof Integer || (mode instanceof Set<?> options && options.contains(StandardOpenOption.READ));
    }

    private static boolean appends(@Nullable Object mode) {
        return Boolean.TRUE.equals(mode)
                || (mode instanceof Set<?> options && options.contains(StandardOpenOption.APPEND));
    }

    private static boolean empties(Source source, @Nullable Object mode) {
        return (source == Source.WRITE_FILE && !appends(mode))
                || (mode instanceof Set<?> options && options.contains(StandardOpenOption.TRUNCATE_EXISTING));
    }

    private static List<Path> paths(String... names) {
        return Stream.of(names).map(Path::of).toList();
    }
}
