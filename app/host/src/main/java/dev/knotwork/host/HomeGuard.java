package dev.knotwork.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.code.inputs.CommandText;
import dev.knotwork.code.inputs.LostVariables;
import dev.knotwork.code.inputs.Variables;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.Libraries;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.host.parcel.Home;
import dev.knotwork.host.parcel.Parcel;
import dev.knotwork.values.UserText;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Takes the patched JDK's reports in a submitted {@code main}'s process, and ends that process at a use of a file which would
 * have gone otherwise at {@link Home}. It throws nothing, since the program could take that for the file's absence.
 */
public final class HomeGuard implements Inputs.Handler {
    static final String ON_CLASS_PATH =
            "The class path reaches that, and on a worker it has a copy of its own, which does not change."
                    + " Write it elsewhere, and pass its content to functions.";

    private static final String BESIDE_JAR =
            "Only the jar and its class path were uploaded from there. Name what it needs with --input, and open that by a"
                    + " relative path.";

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final Pattern NAME_IN_SCRIPT = Pattern.compile("[\\p{L}\\p{N}_./+-]+");

    private static final int FAILED = 1;

    /** The bit of {@code RandomAccessFile}'s mode. */
    private static final int READ_ONLY = 1;

    private enum Use {
        ASK,
        LIST,
        CREATE,
        CHANGE,

        /** A write after which nothing of an old file is left. */
        OVERWRITE,

        /** A deletion, or either end of a move. */
        REMOVE
    }

    private final Home home;
    private final LostVariables lost;
    private final Path attempt;
    private final Path cache = CodeCache.shared().root();
    private final Path work = Path.of("").toAbsolutePath();
    private final Path program = work.resolve(Parcel.Inputs.PROGRAM).normalize();
    private final PrintStream err = System.err;
    private final Source[] sources = Source.values();

    /** What stayed behind and has been made or overwritten here since, so that it is the program's to remove. */
    private final Set<Path> settled = ConcurrentHashMap.newKeySet();

    /** The threads that are in the middle of a report. Handling one uses files, which reports again. */
    private final Set<Thread> busy = ConcurrentHashMap.newKeySet();

    private HomeGuard(Home home, Path attempt) {
        this.attempt = attempt;
        this.home = home;
        this.lost = Variables.standFor(home.variables());
    }

    /** Where an attempt's folder has the {@link Home}. That of the stress model has none. */
    static Path fileIn(Path attempt) {
        return attempt.resolve("home.json");
    }

    /** Where it has the digests of the names that stayed behind, and whose files {@code main} has written from their start. */
    static Path overwrittenIn(Path attempt) {
        return attempt.resolve("overwritten");
    }

    public static void install(Path attempt) throws IOException {
        if (Files.exists(fileIn(attempt))) {
            HomeGuard guard =
                    new HomeGuard(Parcel.JSON.readValue(fileIn(attempt).toFile(), Home.class), attempt);

            // Loading a class opens a jar, so those that such a report needs are loaded now.
            guard.report(Source.READ_FILE.ordinal(), guard.work.toFile(), null);
            guard.report(Source.IO_ERROR.ordinal(), "", null);
            Inputs.install(guard);
        }
    }

    @Override
    public @Nullable Object report(int ordinal, @Nullable Object first, @Nullable Object second) {
        Source source = sources[ordinal];
        if (source == Source.IO_ERROR && first instanceof String message && DiskWatch.isFailedWrite(message)) {
            MainSigns.metFullDisk();
        }
        if (source == Source.PROCESS && first instanceof ProcessBuilder process && busy.add(Thread.currentThread())) {
            try {
                checkArguments(process);
            } finally {
                busy.remove(Thread.currentThread());
            }
        }
        if ((source == Source.VARIABLE || source == Source.VARIABLES)
                && !lost.names().isEmpty()
                && busy.add(Thread.currentThread())) {
            try {
                if (isProgramAsking()) {
                    if (first instanceof ProcessBuilder process) {
                        return lost.viewOf(process, this::checkVariable);
                    } else if (source == Source.VARIABLES) {
                        return checked(System.getenv());
                    }
                    checkVariable(first);
                }
            } finally {
                busy.remove(Thread.currentThread());
            }
        }
        if (source.isAboutFile() && busy.add(Thread.currentThread())) {
            try {
                Use use = useOf(source, second);
                pathOf(first).ifPresent(path -> check(path, use));
                // That of a copy, a move or a link.
                if (!(second instanceof String)) {
                    pathOf(second).ifPresent(path -> check(path, source == Source.READ_FILE ? Use.CHANGE : use));
                }
            } finally {
                busy.remove(Thread.currentThread());
            }
        }
        return Inputs.class;
    }

    /** What a process opens is not seen, but what it is given by name is. That may follow an option's {@code =}. */
    private void checkArguments(ProcessBuilder process) {
        File folder = process.directory();
        Path base = folder == null ? work : work.resolve(folder.toPath());
        List<String> words = process.command();
        for (int i = 0; i < words.size(); i++) {
            String word = words.get(i);
            String name = word.startsWith("-") ? word.substring(word.indexOf('=') + 1) : word;
            if (i > 0 || word.contains("/")) {
                checkNamed(base, name, true);
            }
        }
        CommandText.find(process, NAME_IN_SCRIPT)
                .filter(name -> name.contains(".") || name.contains("/"))
                .forEach(name -> checkNamed(base, name, name.endsWith("/")));
        List<String> read = lost.namedBy(process).toList();
        if (!read.isEmpty() && isProgramAsking()) {
            fail(LostVariables.deedOf(read), LostVariables.remedyFor(read));
        }
    }

    private void checkNamed(Path base, String name, boolean mayBeFolder) {
        pathOf(name)
                .map(given -> work.relativize(base.resolve(given).normalize()))
                .ifPresent(path -> {
                    Home.Kind kind = home.kindOf(path).orElse(null);
                    if (kind != null && !kind.isFolder()) {
                        requireKnown(path, Use.ASK);
                    } else if (kind != null && mayBeFolder && !path.toString().isEmpty()) {
                        requireKnown(path, Use.ASK);
                        // A listing of one that was uploaded in part is noticed at the end.
                        if (kind.holdsMore() && settled.contains(path)) {
                            fail(
                                    "gives a process the folder " + path,
                                    "Its files were not uploaded. Submit with `--input " + path
                                            + "`, or move them away.");
                        }
                    }
                });
    }

    private void checkVariable(@Nullable Object name) {
        if (name instanceof String && lost.names().contains(name)) {
            fail(
                    "reads the environment variable " + name,
                    "You have set it, and this worker does not have the same. Pass the value as an argument or with"
                            + " --property, or submit without it.");
        }
    }

    /** Look-ups are checked. A listing is not, since loggers and the like copy all variables at each start. */
    private Map<String, String> checked(Map<String, String> variables) {
        return new AbstractMap<>() {
            @Override
            public @Nullable String get(Object name) {
                checkVariable(name);
                return variables.get(name);
            }

            @Override
            public boolean containsKey(Object name) {
                return get(name) != null;
            }

            @Override
            public Set<Entry<String, String>> entrySet() {
                return variables.entrySet();
            }
        };
    }

    private static Use useOf(Source source, @Nullable Object how) {
        return switch (source) {
            case LIST_FOLDER -> Use.LIST;
            case CREATE_FILE -> Use.CREATE;
            case DELETE_FILE, MOVE_FILE -> Use.REMOVE;
            case WRITE_FILE -> Boolean.TRUE.equals(how) ? Use.CHANGE : Use.OVERWRITE;
            case OPEN_FILE ->
                how instanceof Set<?> options
                        ? useOf(options)
                        : how instanceof Integer mode && (mode & READ_ONLY) != 0 ? Use.ASK : Use.CHANGE;
            default -> Use.ASK;
        };
    }

    private static Use useOf(Set<?> options) {
        if (options.containsAll(Set.of(WRITE, CREATE, TRUNCATE_EXISTING)) && !options.contains(CREATE_NEW)) {
            return Use.OVERWRITE;
        }
        return options.contains(WRITE) || options.contains(APPEND) ? Use.CHANGE : Use.ASK;
    }

    private static Optional<Path> pathOf(@Nullable Object file) {
        try {
            return switch (file) {
                case Path path when path.getFileSystem().equals(FileSystems.getDefault()) -> Optional.of(path);
                case File old -> Optional.of(Path.of(old.getPath()));
                case String name -> Optional.of(Path.of(name));
                case null, default -> Optional.empty();
            };
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }

    private void check(Path given, Use use) {
        Path whole = work.resolve(given).normalize();
        boolean changes = use != Use.ASK && use != Use.LIST;
        if (!whole.startsWith(work)) {
            // A write there is noticed at the end, whichever process makes it.
            if (use == Use.LIST || (use == Use.ASK && !Files.exists(whole))) {
                checkOutside(given, whole);
            }
            return;
        }
        Path path = work.relativize(whole);
        requireKnown(path, use);
        if ((use == Use.LIST || use == Use.REMOVE) && home.holdsMoreIn(path)) {
            String folder = path.toString().isEmpty() ? "." : path.toString();
            fail(
                    (changes ? "removes or moves the folder " : "lists the folder ") + folder,
                    "Some of its files were not uploaded. Submit with `--input " + folder + "`, or move them away.");
        }
        if (changes && home.isOnClassPath(path) && !(use == Use.CREATE && Files.exists(whole))) {
            fail("changes " + path, ON_CLASS_PATH);
        }
    }

    /** For a listing, or a file that is not there, outside the working folder. */
    private void checkOutside(Path given, Path whole) {
        if (whole.startsWith(program)) {
            Path atHome = whole.getRoot().resolve(program.relativize(whole));
            if (!(Files.exists(whole) ? home.isWholeBesideProgram(atHome) : home.lacksBesideProgram(atHome))
                    && isProgramAsking()) {
                fail("looks for " + atHome, BESIDE_JAR);
            }
        } else if (whole.startsWith(cache)) {
            if (isProgramAsking() && !Libraries.isInAny(whole)) {
                fail("looks for " + whole.getFileName() + " beside the URL of a resource", BESIDE_JAR);
            }
        } else if (!given.isAbsolute() || (whole.startsWith(attempt) && isProgramAsking())) {
            fail(
                    "looks for " + work.relativize(whole),
                    "That is outside the working folder, so it was not uploaded. Submit from a folder above it, and name it with --input.");
        }
    }

    /** Knotwork has files of its own there, and looks for each entry of the class path. */
    private static boolean isProgramAsking() {
        return STACK.walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type -> type != HomeGuard.class && !type.getModule().isNamed())
                .limit(1)
                .anyMatch(type -> type.getClassLoader() instanceof GuardedLoader));
    }

    /** A folder that stayed behind is made when it is first needed, since its name did not travel. */
    private synchronized void requireKnown(Path path, Use use) {
        Path step = Path.of("");
        for (Path name : path) {
            boolean inClosed = home.kindOf(step).equals(Optional.of(Home.Kind.CLOSED_FOLDER));
            step = step.resolve(name);
            if (settled.contains(step) || Files.exists(step, NOFOLLOW_LINKS)) {
                continue;
            }
            Home.Kind kind = home.kindOf(step).orElse(inClosed ? Home.Kind.FILE : null);
            if (kind == null) {
                return;
            }
            if (kind.isFolder()) {
                if (!step.toFile().mkdir() && !Files.isDirectory(step)) {
                    fail("uses the folder " + step, "It cannot be made on this worker.");
                }
            } else if (kind == Home.Kind.LINK) {
                fail(
                        "uses " + path,
                        "The submitter's " + step
                                + " is a link, and no link is uploaded. Use its target, and name that with --input.");
            } else if (use != Use.OVERWRITE || !step.equals(path)) {
                fail(
                        "uses " + path,
                        inClosed
                                ? "Its folder was not uploaded, and is hidden, unreadable or too large to say whether it is there. Name it with --input, or submit from a folder that holds less."
                                : "That is in the submitter's folder, and was not uploaded. Submit with `--input "
                                        + step + "`, or move it away.");
            } else {
                noteOverwritten(step);
            }
            settled.add(step);
        }
    }

    private void noteOverwritten(Path file) {
        try {
            Files.writeString(overwrittenIn(attempt), Home.digest(file) + "\n", CREATE, APPEND);
        } catch (IOException e) {
            fail("writes " + file, "The worker cannot take note of that: " + e);
        }
    }

    private void fail(String deed, String remedy) {
        System.out.flush();
        err.println("knotwork: " + UserText.printable("The program " + deed + ". " + remedy));
        STACK.forEach(frame -> {
            if (frame.getDeclaringClass().getClassLoader() instanceof GuardedLoader) {
                err.println("\tat " + frame.toStackTraceElement());
            }
        });
        err.flush();
        MainSigns.halting(FAILED);
        Runtime.getRuntime().halt(FAILED);
    }
}
