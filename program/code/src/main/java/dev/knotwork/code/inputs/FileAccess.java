package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.guard.inputs.Source;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds which {@link Use} a deed on a file is. To read the program's own files, or the JDK's, is none. */
final class FileAccess {
    static final Path JDK = Path.of(System.getProperty("java.home"));

    /** {@code RandomAccessFile.O_RDONLY}. */
    private static final int READ_ONLY = 1;

    private static final Set<StandardOpenOption> CHANGING =
            Set.of(StandardOpenOption.WRITE, StandardOpenOption.APPEND, StandardOpenOption.DELETE_ON_CLOSE);

    private static final Path NOWHERE = Path.of("/dev/null");

    /** No read takes anything away from these devices. */
    private static final Set<Path> ENDLESS =
            Set.of(Path.of("/dev/random"), Path.of("/dev/urandom"), Path.of("/dev/zero"));

    /** Parts of the JDK that keep files for themselves: the list of fonts, and the buffers of image streams. */
    private static final List<String> KEEP_FILES = List.of("sun.font.", "javax.imageio.stream.FileCache");

    /** Parts of the JDK that look in {@link #SYSTEM} for what a JDK's package may leave to the system. */
    private static final List<String> READ_SYSTEM = List.of("sun.security.", "sun.awt.", "jdk.internal.platform.");

    private static final List<String> SYSTEM =
            List.of("/proc", "/sys", "/lib", "/usr/lib", "/etc/ssl", "/etc/pki", "/dev/random", "/dev/urandom");

    /** These look in the JDK and in Knotwork's own class path. */
    private static final List<String> JVMS_LOADERS = List.of("jdk.internal.loader.BuiltinClassLoader");

    /** A library that scans the class path for its plug-ins also goes through Knotwork's own jars, as it does in main. */
    private static final Set<Path> CLASS_PATH = Stream.of(
                    System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.isEmpty())
            .map(entry -> Path.of(entry).toAbsolutePath().normalize())
            .collect(Collectors.toUnmodifiableSet());

    private final Machine machine;

    FileAccess(Machine machine) {
        this.machine = machine;
    }

    /**
     * @param file a name, a {@code File} or a {@code Path}
     * @param detail how it is opened, or a second file
     */
    Object check(Asker asker, Source source, Object file, @Nullable Object detail) {
        Path given = onDisk(file);
        if (given == null) {
            return PROCEED;
        }
        if (asker.inLogger()) {
            return inLogger(asker, source, file, given, detail);
        }
        Path other = source != Source.CREATE_FILE && (detail instanceof File || detail instanceof Path)
                ? onDisk(detail)
                : null;
        if (changes(source, detail)) {
            change(asker, source, given);
        } else {
            read(asker, source, given);
            if (file instanceof File && source == Source.LIST_FOLDER) {
                PassingFaults.askedOf(asker, given);
            }
        }
        if (other != null) {
            change(asker, source == Source.READ_FILE ? Source.MOVE_FILE : source, other);
        }
        return PROCEED;
    }

    private void read(Asker asker, Source source, Path given) {
        Path path = given.toAbsolutePath().normalize();
        Path real = realPath(given, true);
        if (machine.copies.areRead(asker, source, given, real) || isPartOfJvm(asker, path, real)) {
            return;
        }
        if (!asker.isListed() && machine.description.readsCallersJar(asker, given)) {
            return;
        }
        String deed = switch (source) {
            case LIST_FOLDER -> "lists the folder ";
            case TEST_FILE, MEASURE_FILE, CREATE_FILE -> "asks about the file ";
            default -> "reads the file ";
        };
        if (isTemporary(asker, real)) {
            useTemporary(asker, real);
        } else if ((source == Source.READ_FILE || source == Source.OPEN_FILE) && isPipeOrDevice(real)) {
            machine.outside.use(asker, Use.PIPE, "reads the pipe or device " + path);
        } else {
            machine.outside.use(asker, Use.FILE_READ, deed + path);
        }
    }

    private void change(Asker asker, Source source, Path given) {
        boolean opens = source == Source.WRITE_FILE || source == Source.OPEN_FILE;
        Path real = realPath(given, opens || source == Source.TOUCH_FILE || source == Source.LINK_FILE);
        if ((opens && real.equals(NOWHERE)) || asker.isThrough(KEEP_FILES)) {
            return;
        }
        CallInputs inputs = machine.call.inputs();
        if (namesTemporary(asker) && inputs != null) {
            inputs.temporary.add(real);
        }
        if (isTemporary(asker, real)) {
            useTemporary(asker, real);
        } else if (source == Source.CREATE_FILE && asker.party() == Party.DOOR && Files.exists(real)) {
            read(asker, source, given); // It will only learn that the file is there.
        } else {
            machine.outside.use(
                    asker,
                    Use.FILE_CHANGE,
                    "changes the file " + given.toAbsolutePath().normalize());
        }
    }

    /** The JDK makes a font from a stream by way of such a file. */
    private void useTemporary(Asker asker, Path real) {
        if (!asker.isThrough(List.of("java.awt.Font"))) {
            machine.outside.use(asker, Use.TEMPORARY_FILE, "uses the temporary file " + real);
        }
    }

    /** Each process sets up its loggers, which plain Java does once. A handler that a body makes is that call's alone. */
    private Object inLogger(Asker asker, Source source, Object file, Path given, @Nullable Object mode) {
        machine.copies.note(asker, source, given, given.toAbsolutePath().normalize());
        if (!empties(source, mode)) {
            return PROCEED;
        }
        boolean isBodys = !asker.inAnyInitializer()
                && asker.jdk().getLast().getClassName().equals("java.util.logging.FileHandler");
        if (isBodys || given.startsWith("/dev") || (Files.exists(given) && !Files.isRegularFile(given))) {
            return PROCEED;
        }
        String own = given + ".worker-" + ProcessHandle.current().pid();
        return file instanceof Path ? Path.of(own) : own;
    }

    private static boolean isPartOfJvm(Asker asker, Path path, Path real) {
        return path.startsWith(JDK)
                || real.startsWith(JDK)
                || real.equals(NOWHERE)
                || asker.isThrough(JVMS_LOADERS)
                || (!asker.own() && CLASS_PATH.stream().anyMatch(path::startsWith))
                || asker.isThrough(KEEP_FILES)
                || (asker.isThrough(READ_SYSTEM) && SYSTEM.stream().anyMatch(path::startsWith));
    }

    private boolean isTemporary(Asker asker, Path real) {
        CallInputs inputs = machine.call.inputs();
        return namesTemporary(asker) || (inputs != null && inputs.temporary.include(real));
    }

    private static boolean namesTemporary(Asker asker) {
        return asker.jdk().stream().anyMatch(frame -> frame.getMethodName().startsWith("createTemp"));
    }

    private static boolean isPipeOrDevice(Path real) {
        try {
            return !ENDLESS.contains(real)
                    && Files.readAttributes(real, BasicFileAttributes.class).isOther();
        } catch (IOException _) {
            return false; // The JDK will meet the same error.
        }
    }

    /** Null for a file of another file system, such as a jar's, and for a name that the JDK is about to reject. */
    private static @Nullable Path onDisk(Object file) {
        if (file instanceof Path path) {
            return path.getFileSystem().equals(JDK.getFileSystem()) ? path : null;
        }
        try {
            return Path.of(file instanceof File named ? named.getPath() : file.toString());
        } catch (InvalidPathException _) {
            return null;
        }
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

    private static boolean changes(Source source, @Nullable Object mode) {
        return switch (source) {
            case READ_FILE, LIST_FOLDER, MEASURE_FILE, TEST_FILE -> false;
            case OPEN_FILE ->
                mode instanceof Set<?> options
                        ? !Collections.disjoint(options, CHANGING)
                        : !(mode instanceof Integer flags && (flags & READ_ONLY) != 0);
            default -> true;
        };
    }

    private static boolean empties(Source source, @Nullable Object mode) {
        return (source == Source.WRITE_FILE && !Boolean.TRUE.equals(mode))
                || (mode instanceof Set<?> options && options.contains(StandardOpenOption.TRUNCATE_EXISTING));
    }
}
