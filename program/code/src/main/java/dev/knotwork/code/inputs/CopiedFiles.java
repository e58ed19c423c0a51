package dev.knotwork.code.inputs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.Libraries;
import dev.knotwork.guard.inputs.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Lets a function read a worker's copies of its class path. It refuses what those do not have: their times, the content of a
 * file that stayed behind, and whatever lies around them for the user.
 */
final class CopiedFiles {
    private static final Set<String> ASKS_FILE =
            Set.of("lastModified", "getLastModifiedTime", "getLastModified", "getHeaderFieldDate");
    private static final Set<String> ASKS_ATTRIBUTES =
            Set.of("lastModifiedTime", "lastAccessTime", "creationTime", "readAttributes", "getAttribute");
    private static final Set<String> ASKS_HEADERS = Set.of("getHeaderField", "getHeaderFields");

    /** A library's method that is handed a file, or is named for a time. Others only decide whether to load a file again. */
    private static final Predicate<String> ASKS_FOR_CALLER = Pattern.compile(
                    "^(compare|accept|sort|\\w*[mM]odified\\w*)\\(|Ljava/(io/File|nio/file/Path);.*\\)")
            .asPredicate();

    private final Machine machine;

    /** The copies whose attributes the program may hold, by their keys in the file system. */
    private final Cache<Object, Path> measured = Caffeine.newBuilder().build();

    CopiedFiles(Machine machine) {
        this.machine = machine;
    }

    /** Whether a read is of these copies, by its name or through a link. */
    boolean areRead(Asker asker, Source source, Path given, Path real) {
        Path path = given.toAbsolutePath().normalize();
        boolean isNamed = note(asker, source, given, path);
        if (isNamed && !asker.isListed()) {
            requireCopied(asker, source, path);
        }
        boolean isLinked = !real.equals(path) && isInCache(real);
        if (isLinked) {
            machine.lookups.inCache(asker, source, real, given);
        }
        if (isNamed || isLinked) {
            check(asker, source, isNamed ? path : real);
        }
        return isNamed || isLinked;
    }

    /** Returns whether the file is one of these copies, which is then made whole and counts as looked up. */
    boolean note(Asker asker, Source source, Path given, Path path) {
        if (!isInCache(path)) {
            return false;
        }
        try {
            if (source == Source.READ_FILE || source == Source.OPEN_FILE) {
                Libraries.recheck(path);
            } else {
                Libraries.mend(path);
            }
        } catch (IOException | KnotworkException e) {
            machine.call.mishap(PassingFaults.of(e, ", " + asker.place()));
        }
        machine.lookups.inCache(asker, source, path, given);
        return true;
    }

    private static boolean isInCache(Path path) {
        return path.startsWith(CodeCache.shared().root());
    }

    private void requireCopied(Asker asker, Source source, Path path) {
        // The patched JDK lies in the cache too, and looks for optional files of its own.
        if (path.startsWith(FileAccess.JDK) || (source != Source.LIST_FOLDER && Files.exists(path))) {
            return;
        }
        Optional<String> withheld = Libraries.refusalAt(path);
        if (withheld.isPresent()) {
            throw machine.refuse(withheld.get());
        } else if (!Libraries.isInAny(path) && (asker.own() || !asker.inInitializer())) {
            throw machine.refuse(
                    asker,
                    "looks for " + path.getFileName() + " beside its code",
                    "A worker has only what is on the class path. Read it in main, and pass it as an argument.");
        }
    }

    private void check(Asker asker, Source source, Path path) {
        if (source == Source.MEASURE_FILE) {
            if (Libraries.isInAny(path)) {
                beforeMeasuring(asker, path);
            }
        } else if (source != Source.TEST_FILE && source != Source.LIST_FOLDER) {
            Optional<String> withheld = Libraries.refusalAt(path);
            if (withheld.isPresent() && Files.isRegularFile(path)) {
                throw machine.refuse(withheld.get());
            }
        }
    }

    private void beforeMeasuring(Asker asker, Path path) {
        if (ASKS_FILE.contains(asker.jdkMethod()) || (asker.own() && ASKS_HEADERS.contains(asker.jdkMethod()))) {
            refuseTimes(asker, path);
        }
        try {
            measured.put(Files.readAttributes(path, BasicFileAttributes.class).fileKey(), path);
        } catch (IOException _) {
            // The JDK will meet the same error.
        }
    }

    void beforeTime(Asker asker, BasicFileAttributes attributes) {
        Path copy = measured.getIfPresent(attributes.fileKey());
        if (copy != null && ASKS_ATTRIBUTES.contains(asker.jdkMethod())) {
            refuseTimes(asker, copy);
        }
    }

    private void refuseTimes(Asker asker, Path path) {
        if (asker.own() || isForAuthors(asker)) {
            throw machine.refuse(
                    asker,
                    "asks for the times of " + path.getFileName(),
                    "A worker's copy of the class path has other times. Ask in main, and pass what you find as an argument.");
        }
    }

    private boolean isForAuthors(Asker asker) {
        return !asker.inLogger()
                && !asker.inInitializer()
                && !asker.isListed()
                && ASKS_FOR_CALLER.test(asker.libraryMethod());
    }
}
