package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The libraries that native code has opened by itself. The system does not say who opened which, but only what is loaded. */
final class OpenedLibraries {
    private static final Pattern CODE = Pattern.compile("(?m)^\\S+ ..x. \\S+ \\S+ \\S+ +(/.*?)( \\(deleted\\))?$");
    private static final Pattern SIZE = Pattern.compile("VmLib:.*");

    /** The JDK loads some of these as it needs them, to draw text for instance, and a caller's machine may have others. */
    private static final Pattern OF_THE_SYSTEM = Pattern.compile("/(usr/)?lib(64)?/.*");

    /** The C runtime's own plug-ins. */
    private static final Pattern OF_THE_RUNTIME = Pattern.compile(".*/(gconv/.*|lib(nss_\\w+|resolv)\\.so.*)");

    /** This is first used before any program has loaded a library that can open others. */
    private static final Set<Path> BEFORE = loaded();

    private final long unloadsBefore = Unloads.count();
    private volatile boolean mayClose;
    private volatile String sizeSeen = "";

    /** The program has loaded this, or needs it. */
    void add(Path library) {
        if (read(library).contains("dlclose\0")) {
            mayClose = true;
        }
    }

    /** Whether the program may have used a library that has gone again, and whose name nobody knows. */
    boolean mayHaveMissedOne() {
        return mayClose && Unloads.count() != unloadsBefore;
    }

    static boolean isOfTheSystem(Path library) {
        return OF_THE_SYSTEM.matcher(library.toString()).matches();
    }

    static boolean mayBeOpenedBy(Path library) {
        return read(library).contains("dlopen\0");
    }

    /** All of them, or none if nothing has been loaded since this was last {@linkplain #seen told}. */
    List<Path> unlessSeen(String size) {
        return size.equals(sizeSeen)
                ? List.of()
                : loaded().stream()
                        .filter(file -> !BEFORE.contains(file)
                                && !file.startsWith(FileAccess.JDK)
                                && !OF_THE_RUNTIME.matcher(file.toString()).matches()
                                && !NativeFiles.IS_RUNTIME.test("" + file.getFileName()))
                        .sorted()
                        .toList();
    }

    void seen(String size) {
        sizeSeen = size;
    }

    /** How much code is loaded, which is far cheaper to ask than which files. */
    static String size() {
        return SIZE.matcher(read(Path.of("/proc/self/status")))
                .results()
                .findFirst()
                .orElseThrow()
                .group();
    }

    private static Set<Path> loaded() {
        try {
            return CODE.matcher(new String(Files.readAllBytes(Path.of("/proc/self/maps")), UTF_8))
                    .results()
                    .map(line -> Path.of(line.group(1)))
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
