package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.CallInputs.Deed;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.Library;
import dev.knotwork.guard.inputs.Source;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
    private static final Pattern NATIVE_CODE = Pattern.compile(".*\\.so(\\.\\w+)*");
    private static final Set<String> MAKES_PARENTS = Set.of("mkdirs", "createDirectories");

    private static final Set<Source> CHANGES =
            Set.of(Source.WRITE_FILE, Source.DELETE_FILE, Source.MOVE_FILE, Source.LINK_FILE, Source.TOUCH_FILE);

    /** The methods of {@code Files} that throw unless a file is there, or unless it is not. */
    private static final Set<String> INSISTS =
            Set.of("createFile", "createDirectory", "createLink", "createSymbolicLink", "delete", "move", "copy");

    private static final String NOWHERE = "/dev/null";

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

    private final FileTests tests;

    /** The files of the threads that functions have started, by their ids. */
    private final Cache<Long, CallInputs> ofThreads = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();

    /** The files and folders whose names the JDK has chosen, which a call may hand to a thread of its own. */
    private final Cache<Path, Boolean> temporary = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();

    FileAccess(Machine machine) {
        this.machine = machine;
        this.tests = new FileTests(machine);
    }

    /** @param file a name, a {@code File} or a {@code Path} */
    Object check(Asker asker, Source source, Object file, @Nullable Object mode) {
        Object answer = judge(asker, source, file, mode);
        if (source != Source.DELETE_FILE && !onlyReads(source, mode) && machine.call.hasActed()) {
            Tenure.require(asker, false); // Judging takes long enough for a pause to fall into it.
        }
        return answer;
    }

    /** No write to memory is checked. A later copy can shut it out only of a file that it makes afresh. */
    Object beforeMapping(Asker asker, String name, @Nullable Object mode) {
        Path given = Path.of(name);
        if (MapMode.READ_WRITE.equals(mode)
                && !asker.inLogger()
                && !asker.isListed()
                && !isScratch(asker, given)
                && own().deedAt(realPath(given, true)) != Deed.MADE
                && given.toFile().length() > 0) {
            throw machine.refuse(
                    asker,
                    "maps " + name + " for writing, and has not made that file",
                    "A second copy of the call could not be kept from writing there too. Use the channel's write, or map it in main.");
        }
        return PROCEED;
    }

    private static boolean isPipeOrDevice(Path real) {
        try {
            return Files.readAttributes(real, BasicFileAttributes.class).isOther();
        } catch (IOException _) {
            return false; // The JDK will meet the same error.
        }
    }

    private Object judge(Asker asker, Source source, Object file, @Nullable Object mode) {
        Path given;
        Path path;
        try {
            given = pathOf(file);
            path = given.toAbsolutePath().normalize();
        } catch (InvalidPathException _) {
            return PROCEED; // The JDK will say so in its own way.
        }
        if (path.startsWith(CodeCache.shared().root())) {
            mend(asker, source, path);
            machine.lookups.inCache(asker, source, path, given);
        }
        if (file instanceof Path other && !isOnDisk(other)) {
            return PROCEED;
        }
        if (asker.inLogger()) {
            return empties(source, mode) && mayBeOthersLog(asker, given)
                    ? inPlaceOf(
                            file, given + ".worker-" + ProcessHandle.current().pid())
                    : PROCEED;
        }
        if (asker.isListed()) {
            return PROCEED;
        }
        if (path.startsWith(CodeCache.shared().root()) && onlyReads(source, mode) && source != Source.CREATE_FILE) {
            requireCopied(asker, source, path);
        }
        Path real = realPath(given, source != Source.DELETE_FILE && source != Source.MOVE_FILE);
        if (!real.equals(path) && real.startsWith(CodeCache.shared().root())) {
            machine.lookups.inCache(asker, source, real, given);
        }
        if (real.startsWith(CodeCache.shared().root())
                || path.startsWith(CodeCache.shared().root())) {
            machine.copies.check(
                    asker, source, path.startsWith(CodeCache.shared().root()) ? path : real);
        }
        machine.description.requireOneName(asker, given, other -> {
            Path there = realPath(other, true);
            return !there.equals(realPath(given, true)) && own().deedAt(there) != null;
        });
        if (isLogging(mode) && hasAppended(asker, given, real) && Files.exists(real)) {
            return inPlaceOf(file, NOWHERE); // It has written those lines once.
        }
        if (source == Source.CREATE_FILE || !onlyReads(source, mode)) {
            beforeChange(asker, source, given, mode);
        } else if (source == Source.READ_FILE && mode instanceof Path copy && isOnDisk(copy)) {
            beforeChange(asker, Source.WRITE_FILE, copy, null);
            Path realCopy = realPath(copy, false);
            if (machine.call.inputs() != null) {
                own().writing(realCopy, machine.call.keyHash());
            }
            change(Deed.MADE, copy.toAbsolutePath().normalize(), realCopy);
        } else if (asker.jdkMethod().equals("mkdirs") && !isScratch(asker, given)) {
            checkOutcome(asker, given); // If the folder is there, it only tests that.
        }
        checkAgainstAnswers(asker, source, given, mode);
        if ((source == Source.DELETE_FILE || source == Source.MOVE_FILE)
                && !Files.exists(real, LinkOption.NOFOLLOW_LINKS)
                && ChangeOutcomes.isLookedAt(asker)) {
            return PROCEED; // It changes nothing, so what it has learnt of the file stands.
        }
        switch (source) {
            case TEST_FILE -> {
                if (own().deedAt(real) == Deed.MADE && !Files.exists(real)) {
                    own().reading(real); // If it wrote this file, then somebody else has removed it.
                }
                if (own().deedAt(real) != null && FileTests.isQuestion(asker) && !isScratch(asker, given)) {
                    own().relyOn(real);
                }
                return isOpen(asker, path, real) || isUnpacked(asker, path) || own().deedAt(real) != null
                        ? PROCEED
                        : tests.answer(asker, given, mode);
            }
            case DELETE_FILE -> {
                change(Deed.REMOVED, path, real);
                return PROCEED;
            }
            case TOUCH_FILE -> {
                return PROCEED;
            }
            case MOVE_FILE, LINK_FILE -> {
                return mode == null ? PROCEED : carry(source, given, pathOf(mode));
            }
            default -> {}
        }
        if (source == Source.CREATE_FILE || !onlyReads(source, mode)) {
            boolean exists = Files.exists(real);
            if (source == Source.CREATE_FILE && exists) {
                return PROCEED;
            }
            boolean fresh = !exists || empties(source, mode);
            if (source != Source.CREATE_FILE && machine.call.inputs() != null) {
                own().writing(real, machine.call.keyHash());
            }
            if (exists
                    && empties(source, mode)
                    && !isNew(mode)
                    && own().followsCopyAt(real)
                    && !isScratch(asker, given)) {
                LateWrites.shutOut(real);
            }
            if (empties(source, mode) && !appends(mode)) {
                change(Deed.MADE, path, real);
            } else if (fresh) {
                own().appends.making(real);
                note(appends(mode) ? Deed.BROUGHT : Deed.MADE, path, real);
            }
            if (!alsoReads(mode)) {
                return PROCEED;
            }
            if (fresh || real.toFile().length() == 0) {
                own().reading(real);
                return PROCEED;
            }
        }
        if (mayRead(asker, source, given, real) || machine.description.readsCallersJar(asker, given)) {
            return PROCEED;
        }
        if ((source == Source.READ_FILE || source == Source.OPEN_FILE) && isPipeOrDevice(real)) {
            throw machine.refuse(
                    asker,
                    "reads the pipe or device " + path,
                    "A call can run twice, and each run would get only a part. Read it in main, and pass it as an argument.");
        }
        if (machine.call.acceptsFirstAnswer() && SYSTEM.stream().anyMatch(real::startsWith)) {
            return machine.differing(asker, "the file " + path); // No program changes it, so it needs no turn.
        }
        String deed = (source == Source.LIST_FOLDER ? "lists the folder " : "reads the file ") + path;
        if (!machine.givesWorkersOwn()) {
            machine.description.refuseIfOnCodePath(asker, deed, given);
        }
        return machine.call.isDraft() ? machine.differing(asker, "the file " + path) : machine.outside(asker, deed);
    }

    private static Object inPlaceOf(Object file, String other) {
        return file instanceof Path ? Path.of(other) : other;
    }

    /** Each process sets up its loggers, which plain Java does once. A handler that a body makes is that call's alone. */
    private boolean mayBeOthersLog(Asker asker, Path given) {
        boolean isBodys = !asker.inAnyInitializer()
                && asker.jdk().getLast().getClassName().equals("java.util.logging.FileHandler");
        return !isBodys
                && !given.startsWith("/dev")
                && (Files.isRegularFile(given) || !Files.exists(given))
                && !isScratch(asker, given);
    }

    /** Whether the body is running again only for a check, and its first run's lines are still in the file. */
    private boolean hasAppended(Asker asker, Path given, Path real) {
        return (own().isRepeating() && own().deedAt(real) == null)
                || ((own().appends.areIn(real) || machine.call.isSurvey()) && !isScratch(asker, given));
    }

    private void beforeChange(Asker asker, Source source, Path given, @Nullable Object mode) {
        boolean hasTwoNames = mode != null && (source == Source.MOVE_FILE || source == Source.LINK_FILE);
        List<Path> names = hasTwoNames ? List.of(given, pathOf(Objects.requireNonNull(mode))) : List.of(given);
        if (own().isToBeUndone()) {
            boolean followsLink = source != Source.DELETE_FILE && !hasTwoNames;
            own().keepForUndo(
                            names.stream()
                                    .map(name -> realPath(name, followsLink))
                                    .toList(),
                            hasTwoNames && source == Source.MOVE_FILE);
        }
        if (asker.jdk().stream().anyMatch(frame -> frame.getMethodName().startsWith("createTemp"))) {
            own().madeTemporary(given.toAbsolutePath().normalize());
            temporary.put(given.toAbsolutePath().normalize(), true);
            return;
        }
        for (Path name : names) {
            if (isScratch(asker, name)) {
                continue;
            }
            if (asker.jdk().getFirst().getMethodName().equals("newAsynchronousFileChannel") && !asker.isListed()) {
                throw machine.refuse(
                        asker,
                        "writes to " + name + " asynchronously",
                        "A second copy of the call could not be kept from doing so too. Use a stream or a FileChannel, or write to a file from Files.createTempFile and move that.");
            }
            checkOutcome(asker, name);
            Path path = name.toAbsolutePath().normalize();
            boolean isRelied = insists(asker, mode) || own().assumptions.any(each -> FileTests.isAbout(each, path));
            if (isLogging(mode) && (!isRelied || Files.exists(name))) {
                TurnRule.beforeAppending(asker, name);
            } else if (source != Source.CREATE_FILE || !Files.exists(name)) {
                TurnRule.beforeChangingFile(asker, name);
            }
            if (isRelied) {
                own().relyOn(realPath(name, source != Source.DELETE_FILE && !hasTwoNames));
            }
        }
    }

    /** To throw if {@code delete} or one of its kin returns false is to ask whether the file is there. */
    private void checkOutcome(Asker asker, Path given) {
        Path real = realPath(given, false);
        if (own().deedAt(real) == null) {
            if (ChangeOutcomes.isTested(asker, given)) {
                var _ = tests.holds(asker, Question.Kind.EXISTS, given);
            }
        } else if (ChangeOutcomes.isLookedAt(asker)) {
            own().relyOn(real);
        }
    }

    private static boolean insists(Asker asker, @Nullable Object mode) {
        return isNew(mode)
                || asker.jdk().stream()
                        .anyMatch(frame ->
                                frame.getDeclaringClass() == Files.class && INSISTS.contains(asker.jdkMethod()));
    }

    private static boolean isNew(@Nullable Object mode) {
        return mode instanceof Set<?> options && options.contains(StandardOpenOption.CREATE_NEW);
    }

    private static boolean isLogging(@Nullable Object mode) {
        return appends(mode) && !isNew(mode);
    }

    private static boolean isOnDisk(Path path) {
        return path.getFileSystem().equals(JDK.getFileSystem());
    }

    /** Whether the program has no interest in a file: the call's temporary one, unpacked native code, or the JDK's list of fonts. */
    private boolean isScratch(Asker asker, Path given) {
        Path path = given.toAbsolutePath().normalize();
        return own().isTemporary(path)
                || (machine.call.inputs() == null
                        && Stream.iterate(path, Objects::nonNull, Path::getParent)
                                .anyMatch(temporary.asMap()::containsKey))
                || isOpen(asker, path, path)
                || (isUnpacked(asker, path)
                        && (NATIVE_CODE.matcher(path.toString()).matches()
                                || MAKES_PARENTS.contains(asker.jdkMethod())))
                || asker.jdk().stream().anyMatch(frame -> frame.getClassName().startsWith("sun.font."));
    }

    /** A change is made on the worker's disk, which must not contradict what the call has been told of the caller's. */
    private void checkAgainstAnswers(Asker asker, Source source, Path given, @Nullable Object mode) {
        Path path = given.toAbsolutePath().normalize();
        boolean makesParents = MAKES_PARENTS.contains(asker.jdkMethod());
        if (makesParents || source == Source.CREATE_FILE || isNew(mode)) {
            tests.beforeMaking(path);
        }
        if (!makesParents && (source == Source.CREATE_FILE || !onlyReads(source, mode))) {
            boolean removes = source == Source.DELETE_FILE || source == Source.MOVE_FILE;
            Path folder = given.getParent();
            if (!removes && folder != null && !Files.exists(folder) && !isScratch(asker, given)) {
                // The error to come is plain Java's only if the caller lacks the folder too.
                var _ = tests.holds(asker, Question.Kind.EXISTS, folder);
            }
            tests.requireOnWorker(asker, removes ? path : Objects.requireNonNullElse(path.getParent(), path));
        }
    }

    /** Resources' URLs and code sources lead into the cache, which has nothing of what lies around them for the user. */
    private void requireCopied(Asker asker, Source source, Path path) {
        // The patched JDK lies in the cache too, and looks for optional files of its own.
        if (path.startsWith(JDK) || (source != Source.LIST_FOLDER && Files.exists(path))) {
            return;
        }
        Optional<String> withheld = Library.refusalAt(path);
        if (withheld.isPresent()) {
            throw machine.refuse(withheld.get());
        } else if (!Library.isInAny(path) && (asker.own() || !asker.inInitializer())) {
            throw machine.refuse(
                    asker,
                    "looks for " + path.getFileName() + " beside its code",
                    "A worker has only what is on the class path. Read it in main, and pass it as an argument.");
        }
    }

    private void mend(Asker asker, Source source, Path path) {
        try {
            if (source == Source.READ_FILE || source == Source.OPEN_FILE) {
                Library.recheck(path);
            } else {
                Library.mend(path);
            }
        } catch (IOException | KnotworkException e) {
            machine.call.mishap(PassingFaults.of(e, ", " + asker.place()));
        }
    }

    private static Path pathOf(Object file) {
        return Path.of(file instanceof File named ? named.getPath() : file.toString());
    }

    /** Where a file is or would be, once links have been followed. */
    static Path realPath(Path given, boolean followLast) {
        Path path = given.toAbsolutePath();
        Path parent = path.getParent();
        try {
            if (followLast || parent == null) {
                return path.toRealPath();
            }
        } catch (NoSuchFileException _) {
            if (parent != null && Files.isSymbolicLink(path)) {
                return realPath(targetOf(path, parent), true);
            }
        } catch (IOException _) {
            // The JDK will meet the same error.
        }
        return parent == null
                ? path
                : realPath(parent, true).resolve(path.getFileName()).normalize();
    }

    private static Path targetOf(Path link, Path parent) {
        try {
            return parent.resolve(Files.readSymbolicLink(link));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CallInputs own() {
        CallInputs inputs = machine.call.inputs();
        return inputs != null ? inputs : ofThreads.get(Thread.currentThread().threadId(), _ -> new CallInputs());
    }

    /** Nothing of what was there is left. */
    private void change(Deed deed, Path path, Path real) {
        own().appends.renewing(real);
        note(deed, path, real);
    }

    private void note(Deed deed, Path path, Path real) {
        own().did(deed, real);
        Stream.of(path, real).distinct().forEach(name -> FileChanges.note(name, deed == Deed.REMOVED));
        machine.retract(question -> FileTests.isAbout(question, path));
    }

    /** A file that is moved or linked is the call's own under its new name only if it was under the old. */
    private Object carry(Source source, Path first, Path second) {
        Path from = source == Source.MOVE_FILE ? first : second;
        Path to = source == Source.MOVE_FILE ? second : first;
        Path realFrom = realPath(from, false);
        Path realTo = realPath(to, false);
        boolean isOwn = own().deedAt(realFrom) == Deed.MADE && !own().hasBroughtUnder(realFrom);
        if (machine.call.inputs() != null) {
            own().writing(realTo, machine.call.keyHash());
            own().moving(realFrom, realTo);
        }
        change(isOwn ? Deed.MADE : Deed.BROUGHT, to.toAbsolutePath().normalize(), realTo);
        if (source == Source.MOVE_FILE) {
            change(Deed.REMOVED, from.toAbsolutePath().normalize(), realFrom);
        }
        return PROCEED;
    }

    /** Whether a file belongs to the JDK or the program, or to the kind of machine that a library fits itself to. */
    private static boolean isOpen(Asker asker, Path path, Path real) {
        if (Stream.of(path, real)
                .anyMatch(each -> OPEN_TO_ALL.stream().anyMatch(each::startsWith)
                        || each.startsWith(CodeCache.shared().root()))) {
            return true;
        }
        return !isOwnCall(asker)
                && (SYSTEM.stream().anyMatch(path::startsWith)
                        || (!asker.own() && (path.equals(TEMPORARY) || CLASS_PATH.contains(path))));
    }

    /** A library may test and measure what it finds in the temporary folder, where it unpacks its native code. */
    private static boolean isUnpacked(Asker asker, Path path) {
        return !asker.own() && TEMPORARY.equals(path.getParent());
    }

    private static boolean isOwnCall(Asker asker) {
        return asker.own() && asker.isDirect(FILE_CLASSES.asMatchPredicate());
    }

    private boolean mayRead(Asker asker, Source source, Path given, Path real) {
        if (isOpen(asker, given.toAbsolutePath().normalize(), real)) {
            return true;
        }
        Deed deed = own().deedAt(real);
        if (deed == Deed.MADE || (deed == Deed.REMOVED && !Files.exists(real))) {
            own().reading(real);
            return true;
        }
        if (source == Source.MEASURE_FILE
                && (!asker.isDirect(FILE_CLASSES.asMatchPredicate())
                        || asker.jdk().size() > MEASURE_FRAMES
                        || isUnpacked(asker, given.toAbsolutePath()))) {
            return true;
        }
        // A library may look for a file of settings, and do without it for as long as the caller has none either.
        return !asker.own() && !Files.exists(real) && !tests.holds(asker, Question.Kind.EXISTS, given);
    }

    private static boolean onlyReads(Source source, @Nullable Object mode) {
        if (source != Source.OPEN_FILE) {
            return !CHANGES.contains(source);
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
