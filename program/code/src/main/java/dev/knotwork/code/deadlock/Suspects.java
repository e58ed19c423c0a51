package dev.knotwork.code.deadlock;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The classes of one program that had a part in a deadlock of initializers on this machine. Their names are lines of a file in the
 * {@link CodeCache}, which most programs never have.
 */
public final class Suspects {
    /** The class loader of a program. */
    public interface Owner {
        Suspects suspects();
    }

    private static final String FILE = "classes";

    private final ClassLoader loader;
    private final StaticState state;
    private final StaticState.Place place;
    private final Key entry;

    /** The names that the file had when this copy of the program first asked. */
    private volatile @Nullable List<String> known;

    /** Workers and {@code main} keep separate lists, since each may never use the other's classes. */
    public Suspects(ClassLoader loader, Key bundle, StaticState state, StaticState.Place place) {
        this.state = state;
        this.place = place;
        this.loader = loader;
        this.entry = new Digest().add("deadlocked", bundle, place).finish();
    }

    /** Initializes them on this thread, in the order in which they once began. Returns their names. */
    public List<String> initialize() {
        for (String name : known()) {
            try {
                Class.forName(name, true, loader);
            } catch (ClassNotFoundException | Error _) {
                // The JVM keeps the failure, for the calls that use this class.
            }
        }
        return known();
    }

    /** Whether all have been initialized, so that the program's code may run on several threads. */
    public boolean areInitialized() {
        for (String name : known()) {
            try {
                if (!Initializers.hasFinished(Class.forName(name, false, loader))) {
                    return false;
                }
            } catch (ClassNotFoundException | LinkageError _) {
                // Its initializer will never run.
            }
        }
        return true;
    }

    /**
     * Records classes that have stalled. Returns false if this copy knew them all, so that a new JVM would do no better. A
     * worker records all that came before them too, since an initializer may count on a registry that another has filled.
     */
    boolean add(List<String> stalled) throws IOException {
        if (known().containsAll(stalled)) {
            return false;
        }
        List<String> names = place == StaticState.Place.WORKER ? Initializers.history(state) : stalled;
        Path folder = Files.createDirectories(CodeCache.shared().hold(entry, this));
        Files.write(
                folder.resolve(FILE),
                names.stream().filter(name -> !known().contains(name)).toList(),
                CREATE,
                APPEND);
        return true;
    }

    private List<String> known() {
        List<String> names = known;
        if (names == null) {
            Path file = CodeCache.shared().folder(entry).resolve(FILE);
            try {
                // Unlike readString, this accepts a line that a crash has cut short.
                names = Files.exists(file)
                        ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                                .lines()
                                .toList()
                        : List.of();
            } catch (IOException e) {
                throw ClassPath.unreadable("the cache", e);
            }
            known = names;
        }
        return names;
    }
}
