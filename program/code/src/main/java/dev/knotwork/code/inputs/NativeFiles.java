package dev.knotwork.code.inputs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Native libraries as this process finds them. A library's name is its path, or a file's name on the library path. */
final class NativeFiles {
    /** The C and C++ runtimes come with the machine, as the JDK does. */
    static final Predicate<String> IS_RUNTIME = Pattern.compile(
                    "(lib(c|m|mvec|dl|rt|pthread|gcc_s|stdc\\+\\+|jvm)|ld-[\\w-]+)\\.so[.\\d]*")
            .asMatchPredicate();

    private static final Pattern NEEDED = Pattern.compile("(\\S+) => (/.*) \\(0x\\p{XDigit}+\\)");

    /** By all that the file system says of a version of a file. */
    private static final Cache<Map<String, Object>, String> DIGESTS =
            Caffeine.newBuilder().maximumSize(1000).executor(Runnable::run).build();

    private NativeFiles() {}

    /** It is empty if there is no such library. */
    static Optional<String> digestOf(String name) {
        Stream<File> places = name.contains(File.separator)
                ? Stream.of(new File(name))
                : Stream.of(System.getProperty("java.library.path", "").split(File.pathSeparator))
                        .map(folder -> new File(folder.isEmpty() ? "." : folder, name));
        return places.filter(file -> file.isFile() && file.canRead())
                .findFirst()
                .flatMap(file -> digestOf(file.toPath()));
    }

    static Optional<String> digestOf(Path file) {
        try {
            Map<String, Object> version = Files.readAttributes(file, "unix:dev,ino,size,ctime");
            String digest = DIGESTS.getIfPresent(version);
            if (digest == null) {
                digest = Key.ofContent(Files.readAllBytes(file)).toString();
                DIGESTS.put(version, digest);
            }
            return Optional.of(digest);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** The libraries that the system loads with this one, apart from the runtimes. */
    static List<Path> neededBy(Path library) {
        try {
            Process ldd = new ProcessBuilder("ldd", library.toString())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try (var lines = ldd.inputReader()) {
                return NEEDED.matcher(lines.readAllAsString())
                        .results()
                        .filter(needed -> !IS_RUNTIME.test(needed.group(1)))
                        .map(needed -> Path.of(needed.group(2)))
                        .filter(path -> !path.startsWith(System.getProperty("java.home")))
                        .toList();
            }
        } catch (IOException e) {
            throw new KnotworkException("Knotwork cannot tell which libraries " + library + " needs: " + e
                    + ". Install ldd on the workers.");
        }
    }

    /** Keeps a library, and so those that it needs, loaded for good. A copy of it could not find those that lie beside it. */
    @SuppressWarnings("restricted")
    static void keepLoaded(Path library) {
        try {
            var _ = SymbolLookup.libraryLookup(library, Arena.global());
        } catch (IllegalArgumentException _) {
            // The program's own load fails too, and says why.
        }
    }

    static Path copyOf(Path library) {
        try {
            Path copy = Files.createTempFile("knotwork-", "-" + library.getFileName());
            copy.toFile().deleteOnExit();
            return Files.write(copy, Files.readAllBytes(library));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
