package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.runtime.Scope;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The native libraries that one program loads on a worker. Nothing says which call uses which, so the {@link Footnote} of
 * each later result has them all, with those behind the results that the program has been given.
 */
final class NativeLibraries {
    private static final int MOST = 64;
    private static final String RESTART =
            "The worker has loaded another version of that, and cannot unload it. Restart the workers.";

    /** The files that any program has loaded. The JVM binds each to one class loader, and the system keeps its content. */
    private static final Set<Path> TAKEN = ConcurrentHashMap.newKeySet();

    /** The digests of the libraries that those have needed, which stay loaded. The system knows each by its name, in any folder. */
    private static final Map<String, String> NEEDED = new ConcurrentHashMap<>();

    private static final Cleaner CLEANER = Cleaner.create();

    private final Machine machine;
    private final List<Library> classPath;
    private final boolean listsClasses;

    @GuardedBy("this")
    private final Map<Path, Path> loaded = new HashMap<>();

    /** The runs that have asked for those. */
    @GuardedBy("this")
    private final Set<Long> runs = new HashSet<>();

    /** Each library's digest as the program first saw it. A process keeps the one that it has loaded, and so does a run. */
    private final Map<String, Optional<String>> seen = new ConcurrentHashMap<>();

    private final Set<Footnote.Library> noted = new ConcurrentSkipListSet<>();

    private volatile boolean isBound;

    /** Null until it has loaded a library that can open others. */
    private volatile @Nullable OpenedLibraries opened;

    NativeLibraries(Machine machine, List<Library> classPath, boolean listsClasses) {
        this.machine = machine;
        this.classPath = classPath;
        this.listsClasses = listsClasses;
    }

    /** Returns the file that {@code System.load} or {@code loadLibrary} is to load. */
    Object forJni(Asker asker, File file) {
        boolean isSearched =
                asker.jdk().stream().anyMatch(frame -> frame.getMethodName().equals("findFromPaths"));
        return isProgramsOwn(file)
                ? load(asker, file, isSearched ? file.getName() : file.getPath())
                        .toFile()
                : PROCEED;
    }

    /** The same for {@code SymbolLookup.libraryLookup}. */
    Object forLookup(Asker asker, String name) {
        if (name.contains(File.separator)) {
            File file = new File(name).getAbsoluteFile();
            return isProgramsOwn(file) ? load(asker, file, file.getPath()).toString() : PROCEED;
        }
        if (mayShapeResults(asker) && !NativeFiles.IS_RUNTIME.test(name)) {
            throw machine.refuse(
                    asker,
                    "has the system search for the native library " + name,
                    "A saved result would not follow a change of that file. Give libraryLookup its path.");
        }
        return PROCEED;
    }

    /** The JDK follows a path's links before it loads, and a result must follow a link that is moved. */
    Object beforeLookup(Asker asker, Path path) {
        Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            if (isProgramsOwn(path.toFile())) {
                noteUnlessResource(asker, path.toAbsolutePath().toString(), path);
            }
            return PROCEED;
        } finally {
            runtime.exit();
        }
    }

    /** Whether it has loaded a library that is not part of it, which another run of the same program might not. */
    boolean isBound() {
        return isBound;
    }

    private static boolean isProgramsOwn(File file) {
        return file.isFile()
                && !file.toPath().startsWith(FileAccess.JDK)
                && !NativeFiles.IS_RUNTIME.test(file.getName());
    }

    /** A first answer stands whatever becomes of its library, but a listed class may call into that too. */
    private boolean mayShapeResults(Asker asker) {
        return !asker.inLogger() && (listsClasses || asker.party() != Party.DOOR);
    }

    /** The first program loads a file itself. Each later one loads a copy, and so has its present content and data of its own. */
    private synchronized Path load(Asker asker, File file, String name) {
        Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            Path real = file.toPath().toRealPath();
            Path known = loaded.get(real);
            runs.add(machine.call.run());
            if (known == null) {
                // Runs that began before the first load are still here, and a method would be linked to either's
                // library.
                if (isBound && runs.size() > 1 && machine.call.ownerOfCopy() == 0) {
                    machine.call.spoilCopy();
                }
                boolean isFirst = TAKEN.add(real);
                known = isFirst ? real : NativeFiles.copyOf(real);
                if (!isFirst) {
                    TAKEN.add(known.toRealPath());
                    CLEANER.register(machine, known.toFile()::delete);
                }
                if (!asker.inLogger()) {
                    follow(asker, name, real, known);
                }
                loaded.put(real, known);
            }
            return known;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            runtime.exit();
        }
    }

    private void follow(Asker asker, String name, Path original, Path used) {
        List<Path> needed = NativeFiles.neededBy(original);
        isBound |= noteUnlessResource(asker, name, used);
        if (opened == null
                && mayShapeResults(asker)
                && Stream.concat(Stream.of(used), needed.stream()).anyMatch(OpenedLibraries::mayBeOpenedBy)) {
            opened = new OpenedLibraries();
        }

        OpenedLibraries libraries = opened;
        if (libraries != null) {
            Stream.concat(Stream.of(used), needed.stream()).forEach(libraries::add);
        }
        for (Path other : needed) {
            if (!isAsLoaded(other)) {
                throw machine.refuse(asker, "loads " + name + ", which needs " + other, RESTART);
            }
            isBound |= noteUnlessResource(asker, other.toString(), other);
        }
        if (!needed.isEmpty()) {
            NativeFiles.keepLoaded(original);
        }
    }

    private static boolean isAsLoaded(Path library) {
        String now = NativeFiles.digestOf(library).orElse("");
        return NEEDED.computeIfAbsent("" + library.getFileName(), _ -> now).equals(now);
    }

    /** Takes in what native code has opened by itself, such as a vendor's plug-in. */
    private void followOpened(OpenedLibraries libraries) {
        if (libraries.mayHaveMissedOne()) {
            keepToCaller();
        }
        String size = OpenedLibraries.size();
        for (Path file : libraries.unlessSeen(size)) {
            if (OpenedLibraries.isOfTheSystem(file) && !NEEDED.containsKey("" + file.getFileName())) {
                keepToCaller();
                continue;
            }
            String digest = NativeFiles.digestOf(file).orElse("");
            if (!TAKEN.contains(file) && !digest.isEmpty() && !isResource(digest)) {
                if (!isAsLoaded(file)
                        || !seen.computeIfAbsent("" + file, _ -> Optional.of(digest))
                                .equals(Optional.of(digest))) {
                    throw new KnotworkException("Native code has opened " + file + ". " + RESTART);
                }
                noted.add(new Footnote.Library(file.toString(), digest));
                isBound = true;
            }
        }
        libraries.seen(size);
    }

    /** Results cannot follow some library, so from now on they serve only the caller, if that has named its process. */
    private void keepToCaller() {
        if (machine.environment.has(Environment.PROCESS)) {
            machine.note(Environment.PROCESS);
        }
    }

    /** Returns whether the file is no resource. */
    private boolean noteUnlessResource(Asker asker, String name, Path file) {
        String digest = NativeFiles.digestOf(file).orElse("");
        boolean isOutside = !isResource(digest);
        if (isOutside && mayShapeResults(asker)) {
            note(asker, name, digest);
        }
        return isOutside;
    }

    /** Results depend on those already, and each worker may unpack one under another name. */
    private boolean isResource(String digest) {
        return classPath.stream().anyMatch(library -> library.resourceDigests().containsValue(digest));
    }

    private void note(Asker asker, String name, String digest) {
        if (!seen.computeIfAbsent(name, _ -> Optional.of(digest)).equals(Optional.of(digest))) {
            throw machine.refuse(
                    asker, "loads the native library " + name, "That has changed during the run. Start the run again.");
        }
        inherit(List.of(new Footnote.Library(name, digest)));
        if (noted.size() > MOST) {
            throw machine.refuse(
                    asker,
                    "loads the native library " + name,
                    "Results can follow no more than " + MOST + ". Give each the same path on every worker.");
        }
    }

    /** The same library as this program would load it. A worker that lacks it has nothing to object. */
    Footnote.Library here(Footnote.Library library) {
        return seen.computeIfAbsent(library.name(), NativeFiles::digestOf)
                .map(digest -> new Footnote.Library(library.name(), digest))
                .orElse(library);
    }

    boolean areOutdated() {
        return seen.entrySet().stream()
                .anyMatch(each -> !NativeFiles.digestOf(each.getKey()).equals(each.getValue()));
    }

    void inherit(Collection<Footnote.Library> libraries) {
        if (noted.addAll(libraries)) {
            machine.call.restingOnMoreLibraries();
        }
    }

    List<Footnote.Library> all() {
        OpenedLibraries libraries = opened;
        if (libraries != null) {
            Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
            try {
                followOpened(libraries);
            } finally {
                runtime.exit();
            }
        }
        return soFar();
    }

    /** The same without looking for more, so that it never waits. */
    List<Footnote.Library> soFar() {
        return noted.isEmpty() ? List.of() : List.copyOf(noted);
    }
}
