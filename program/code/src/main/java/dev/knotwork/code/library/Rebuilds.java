package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a build has replaced code which this process has loaded, so that the disk no longer holds its program.
 *
 * <p>The JVM does not give back the bytes of a class. So each loader's files are noted at the first chance, and what the
 * system loader has that is newer than the JVM counts as replaced already.
 */
public final class Rebuilds {
    /**
     * A class file, or a jar.
     *
     * @param className null for a jar, whose classes the JVM goes on reading from the file that it has opened
     * @param digest null if it had changed before it was noted
     */
    private record Noted(
            @Nullable String className, @Nullable Key digest) {}

    private static final Pattern LISTED_CLASS = Pattern.compile("(?m)^[| -]*([^/\\s]+)/");
    private static final Map<ClassLoader, Map<Path, Noted>> NOTED = new WeakHashMap<>();

    private Rebuilds() {}

    /** Notes the files of a loader and of those above it, unless that has been done. */
    public static synchronized void note(@Nullable ClassLoader loader) {
        for (ClassLoader next : ClassPath.chainOf(loader)) {
            try {
                noted(next);
            } catch (IOException | KnotworkException | IllegalArgumentException _) {
                // It may never be sent. If it is, that fails in the same way.
            }
        }
    }

    /** @throws KnotworkException if the files of a loader, or of one above it, are no longer what it has loaded */
    static synchronized void check(ClassLoader loader) throws IOException {
        Predicate<String> isLoaded = null;
        for (ClassLoader next : ClassPath.chainOf(loader)) {
            for (var entry : noted(next).entrySet()) {
                Path file = entry.getKey();
                String className = entry.getValue().className;
                Key now = digest(file, className);
                if (now == null || !now.equals(entry.getValue().digest)) {
                    isLoaded = isLoaded == null ? loadedClasses() : isLoaded;
                    if (className == null ? now == null || hasPayload(file) : isLoaded.test(className)) {
                        throw replaced(file);
                    } else if (now != null) {
                        entry.setValue(new Noted(className, now));
                    }
                }
            }
        }
    }

    private static boolean hasPayload(Path jar) throws IOException {
        return Snapshots.ofJar(jar).index().hasPayload();
    }

    public static KnotworkException replaced(Object what) {
        return new KnotworkException(what + " has changed while this program was running, so workers would not run the"
                + " code that it has loaded. Start the program again.");
    }

    private static Map<Path, Noted> noted(ClassLoader loader) throws IOException {
        Map<Path, Noted> files = NOTED.get(loader);
        if (files != null) {
            return files;
        }
        long since = loader == ClassLoader.getSystemClassLoader() && ClassPath.canManage()
                ? ManagementFactory.getRuntimeMXBean().getStartTime()
                : Long.MAX_VALUE;
        files = new HashMap<>();
        for (Path path : OwnFiles.withoutInstallation(ClassPath.ownPathsOf(loader))) {
            if (Files.isDirectory(path)) {
                for (String name :
                        FolderListing.of(path, Set.of()).withoutKnotwork().files()) {
                    if (name.endsWith(Library.CLASS)) {
                        Path file = path.resolve(name);
                        try {
                            files.put(file, note(file, Library.className(name).replace('/', '.'), since));
                        } catch (NoSuchFileException _) {
                            // It has gone since it was listed.
                        }
                    }
                }
            } else {
                files.put(path, note(path, null, since));
            }
        }
        NOTED.put(loader, files);
        return files;
    }

    private static Noted note(Path file, @Nullable String className, long since) throws IOException {
        Key digest = digest(file, className);
        boolean unix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
        long changed = ((FileTime) Files.getAttribute(file, unix ? "unix:ctime" : "lastModifiedTime")).toMillis();
        // A time in the future is that of a file server's clock, and says nothing.
        return new Noted(className, changed > since && changed <= System.currentTimeMillis() ? null : digest);
    }

    private static @Nullable Key digest(Path file, @Nullable String className) throws IOException {
        if (!Files.isRegularFile(file)) {
            return null;
        }
        try {
            return className == null ? Snapshots.keyOfJar(file) : Key.ofContent(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** If the JVM will not say, any class may be loaded. */
    private static Predicate<String> loadedClasses() {
        return ClassPath.canManage() ? Diagnostics.loadedClasses() : _ -> true;
    }

    /** It is apart, so that a runtime without {@code java.management} never links it. */
    private static final class Diagnostics {
        static Predicate<String> loadedClasses() {
            try {
                Object tree = ManagementFactory.getPlatformMBeanServer()
                        .invoke(
                                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                                "vmClassHierarchy",
                                new Object[] {new String[0]},
                                new String[] {String[].class.getName()});
                return LISTED_CLASS
                        .matcher(tree.toString())
                        .results()
                        .map(line -> line.group(1))
                        .collect(Collectors.toSet())::contains;
            } catch (JMException _) {
                return _ -> true;
            }
        }
    }
}
