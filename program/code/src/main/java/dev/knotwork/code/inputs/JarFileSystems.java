package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the JDK's table of the jars that have been opened as file systems by their URIs. A call sees those that it
 * has opened itself, and those that its program's static state may hold.
 */
public final class JarFileSystems {
    private final Machine machine;
    private final Map<Path, FileSystem> ofInitializers = new ConcurrentHashMap<>();

    /** Calls that used a cache have left these open. */
    private final Map<Path, FileSystem> ofCaches = new ConcurrentHashMap<>();

    private final Set<Path> openedByCalls = ConcurrentHashMap.newKeySet();

    JarFileSystems(Machine machine) {
        this.machine = machine;
    }

    /** @param own those of the asker's call, or of its thread if that is no call's */
    Map<Path, FileSystem> tableFor(Asker asker, Map<Path, FileSystem> own) {
        boolean inInitializer = asker.inAnyInitializer();
        boolean isHelper = machine.call.inputs() == null;
        return new AbstractMap<>() {
            /** Whether to refuse another. Which worker has filled a cache is chance, so those do not count. */
            @Override
            public boolean containsKey(Object jar) {
                return openIn(own, jar) != null || openIn(ofInitializers, jar) != null;
            }

            @Override
            public @Nullable FileSystem get(Object jar) {
                FileSystem found = openIn(own, jar);
                found = found != null ? found : openIn(ofInitializers, jar);
                found = found != null ? found : openIn(ofCaches, jar);
                if (found == null && isHelper && openedByCalls.contains(jar)) {
                    // Nothing says whose thread it is, and another call could close its own at any time.
                    found = open((Path) jar);
                    own.put((Path) jar, found);
                }
                return found;
            }

            @Override
            public @Nullable FileSystem put(Path jar, FileSystem opened) {
                if (!inInitializer && !isHelper) {
                    openedByCalls.add(jar);
                }
                return (inInitializer ? ofInitializers : own).put(jar, opened);
            }

            @Override
            public Set<Entry<Path, FileSystem>> entrySet() {
                return own.entrySet();
            }
        };
    }

    Object beforeClosing(Asker asker, Object system) {
        if (!asker.inAnyInitializer() && (ofInitializers.containsValue(system) || ofCaches.containsValue(system))) {
            throw machine.refuse(
                    asker,
                    "closes a jar's file system that a class initializer or an earlier call has opened",
                    "Other calls may be reading it. Leave it open, or open one of its own with"
                            + " FileSystems.newFileSystem(Path).");
        }
        return PROCEED;
    }

    /** A call's code has ended. The collector closes what it has left open, once nothing holds that. */
    public void ended(CallInputs inputs, boolean hasUsedCache) {
        inputs.fileSystems.forEach((jar, system) -> {
            if (hasUsedCache && system.isOpen()) {
                ofCaches.putIfAbsent(jar, system);
            }
        });
        inputs.fileSystems.clear();
    }

    private static @Nullable FileSystem openIn(Map<Path, FileSystem> table, Object jar) {
        FileSystem system = table.get(jar);
        return system != null && system.isOpen() ? system : null;
    }

    private static FileSystem open(Path jar) {
        try {
            return FileSystems.newFileSystem(jar);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
