package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.Assumptions.Assumption;
import dev.knotwork.code.inputs.Question.Kind;
import dev.knotwork.code.library.Library;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the JDK's table of the jars that have been opened as file systems by their URIs. A call sees those that it
 * has opened itself, and those that its program's static state may hold.
 *
 * <p>To open one and to do without one are both among a call's {@link Assumptions}, and nothing may rest on both.
 */
public final class JarFileSystems {
    /** The jars that were opened for the results which this process has taken. */
    private static final Set<String> OPENED_FOR_CALLER = ConcurrentHashMap.newKeySet();

    private final Machine machine;
    private final Map<Path, FileSystem> ofInitializers = new ConcurrentHashMap<>();

    /** Calls that used a cache have left these open. */
    private final Map<Path, FileSystem> ofCaches = new ConcurrentHashMap<>();

    private final Set<Path> openedByCalls = ConcurrentHashMap.newKeySet();

    private final Map<FileSystem, Path> ofCalls = Collections.synchronizedMap(new WeakHashMap<>());

    final Map<Object, JarFile> jarsOfInitializers = Collections.synchronizedMap(new WeakHashMap<>());

    JarFileSystems(Machine machine) {
        this.machine = machine;
    }

    /** @param inputs those of the asker's call, or of its thread if that is no call's */
    Map<Path, FileSystem> tableFor(Asker asker, CallInputs inputs) {
        Map<Path, FileSystem> own = inputs.fileSystems;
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
                // Nothing says whose thread a helper is, and another call could close its own at any time.
                if (found == null
                        && ((isHelper && openedByCalls.contains(jar))
                                || mayBeInCache(jar)
                                || isOpenInCaller(asker, (Path) jar))) {
                    machine.lookups.everything();
                    found = open((Path) jar);
                    own.put((Path) jar, found);
                }
                if (found == null) {
                    inputs.missedJars.merge((Path) jar, inInitializer, Boolean::logicalOr);
                } else {
                    inputs.missedJars.remove(jar);
                }
                return found;
            }

            @Override
            public @Nullable FileSystem put(Path jar, FileSystem opened) {
                if (!inInitializer && !isHelper) {
                    openedByCalls.add(jar);
                    ofCalls.put(opened, jar);
                }
                inputs.missedJars.remove(jar);
                machine.retract(about(Kind.JAR_IS_OPEN, jar)::equals);
                var _ = machine.ask(asker, about(Kind.OPENS_JAR, jar), false);
                return (inInitializer ? ofInitializers : own).put(jar, opened);
            }

            @Override
            public Set<Entry<Path, FileSystem>> entrySet() {
                return own.entrySet();
            }
        };
    }

    /** Whether this call may have met the jar in a cache, which a call that is still running has filled. */
    private boolean mayBeInCache(Object jar) {
        synchronized (ofCalls) {
            return machine.call.hasUsedCache()
                    && ofCalls.entrySet().stream()
                            .anyMatch(each ->
                                    each.getValue().equals(jar) && each.getKey().isOpen());
        }
    }

    private boolean isOpenInCaller(Asker asker, Path jar) {
        boolean isOpen = Boolean.parseBoolean(machine.ask(asker, about(Kind.JAR_IS_OPEN, jar), false));
        if (isOpen && Library.nameOfArchive(jar).isEmpty()) {
            machine.outside(asker, "reads the file " + jar);
        }
        return isOpen;
    }

    /** A program's jar lies elsewhere in each process, so it goes by its name. */
    private static Question about(Kind kind, Path jar) {
        return new Question(kind, Library.nameOfArchive(jar).orElse(jar.toString()));
    }

    /** Whether the JDK's own table has a jar. On a worker it has none. */
    static boolean isOpenHere(String jar) {
        return (jar.contains(File.separator) ? Stream.of(Path.of(jar)) : Library.placesOf(jar)).anyMatch(path -> {
            try {
                return FileSystems.getFileSystem(URI.create("jar:" + path.toUri()))
                        .isOpen();
            } catch (FileSystemNotFoundException _) {
                return false;
            }
        });
    }

    /** Refuses a result for which one call has opened a jar, and another has done without it. */
    static void requireAgreement(Collection<Assumption> all) {
        refuseMisses(all, opened(all)::contains);
    }

    /** The same for a result that this process takes, and all those that it has taken. */
    static void taking(Collection<Assumption> all) {
        OPENED_FOR_CALLER.addAll(opened(all));
        refuseMisses(all, OPENED_FOR_CALLER::contains);
    }

    private static Set<String> opened(Collection<Assumption> all) {
        return all.stream()
                .map(Assumption::question)
                .filter(question -> question.kind() == Kind.OPENS_JAR)
                .map(Question::subject)
                .collect(Collectors.toSet());
    }

    static void refuseMisses(Collection<Assumption> all, Predicate<String> mayBeOpen) {
        for (Assumption each : all) {
            Question question = each.question();
            if (question.kind() == Kind.MISSES_JAR && mayBeOpen.test(question.subject())) {
                throw new KnotworkException(
                        "A call does without " + question + ", which another part of the program may"
                                + " have open in plain Java. Calls do not share those, so open it with FileSystems.newFileSystem"
                                + " where it is not found.");
            }
        }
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
        inputs.jars.clear();
        inputs.missedJars.forEach((jar, inInitializer) -> {
            inputs.assumptions.add(new Assumption(about(Kind.MISSES_JAR, jar), "", inInitializer, false), 0);
            if (inInitializer || hasUsedCache) {
                machine.nullMessages.fillingCache(inputs);
            }
        });
        inputs.missedJars.clear();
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
