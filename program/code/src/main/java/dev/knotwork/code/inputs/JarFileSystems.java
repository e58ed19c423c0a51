package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.library.Libraries;
import dev.knotwork.values.Parking;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the JDK's table of the jars that have been opened as file systems by their URIs. A call sees those that it
 * has opened itself, and those that its program's static state may hold.
 *
 * <p>Nothing tells which are open in the caller's process, so a call that misses one is refused unless it then opens it.
 */
final class JarFileSystems {
    private static final String REMEDY = "Calls do not share those, so open it with FileSystems.newFileSystem";

    /** Opening a jar takes less. A call that has missed one may be waiting for the call that waits for it here. */
    private static final long MILLIS_TO_OPEN = 10_000;

    /** A look-up that found nothing. It is settled once its call has opened the jar, or has ended. */
    record Miss(String refusal, boolean inInitializer, CompletableFuture<Boolean> settled) {
        Miss(Path jar, Asker asker) {
            this(
                    "A call does without the file system of " + nameOf(jar) + ", " + asker.place()
                            + ". Another part of the program may have that open in plain Java. " + REMEDY
                            + " where it is not found.",
                    asker.inAnyInitializer(),
                    new CompletableFuture<>());
        }
    }

    private final Machine machine;
    private final Map<Path, FileSystem> ofInitializers = new ConcurrentHashMap<>();

    /** Calls that used a cache have left these open. */
    private final Map<Path, FileSystem> ofCaches = new ConcurrentHashMap<>();

    private final Map<FileSystem, Path> ofCalls = Collections.synchronizedMap(new WeakHashMap<>());

    private final Map<Object, JarFile> jarsOfInitializers = Collections.synchronizedMap(new WeakHashMap<>());

    /** What the threads that functions have started have opened. */
    private final ThreadLocal<CallInputs> ofThreads = ThreadLocal.withInitial(CallInputs::new);

    /** The misses of the calls that are running. */
    private final Set<Miss> unsettled = ConcurrentHashMap.newKeySet();

    /** The refusal for a miss on which any later call may rest. */
    private volatile @Nullable String keptMiss;

    JarFileSystems(Machine machine) {
        this.machine = machine;
    }

    private CallInputs inputs() {
        CallInputs inputs = machine.call.inputs();
        return inputs != null ? inputs : ofThreads.get();
    }

    /** The jars that connections have handed to the asker. */
    Map<Object, JarFile> jarsFor(Asker asker) {
        return asker.inAnyInitializer() ? jarsOfInitializers : inputs().jars;
    }

    Map<Path, FileSystem> tableFor(Asker asker) {
        CallInputs inputs = inputs();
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
                if (found == null && mayBeInCache(jar)) {
                    machine.lookups.everything();
                    found = open((Path) jar);
                    own.put((Path) jar, found);
                }
                if (found != null || asker.isExempt()) {
                    settle(inputs.missedJars.remove(jar));
                } else if (isHelper) {
                    throw machine.refuse(
                            asker,
                            "looks for the file system of " + nameOf((Path) jar) + " on another thread",
                            REMEDY + "(Path).");
                } else {
                    note(inputs, (Path) jar, new Miss((Path) jar, asker));
                }
                return found;
            }

            @Override
            public @Nullable FileSystem put(Path jar, FileSystem opened) {
                if (!inInitializer && !isHelper) {
                    ofCalls.put(opened, jar);
                }
                settle(inputs.missedJars.remove(jar));
                return (inInitializer ? ofInitializers : own).put(jar, opened);
            }

            @Override
            public Set<Entry<Path, FileSystem>> entrySet() {
                return own.entrySet();
            }
        };
    }

    private void note(CallInputs inputs, Path jar, Miss miss) {
        Miss earlier = inputs.missedJars.get(jar);
        if (earlier == null || (miss.inInitializer && !earlier.inInitializer)) {
            unsettled.add(miss);
            settle(inputs.missedJars.put(jar, miss));
        }
    }

    private void settle(@Nullable Miss miss) {
        if (miss != null) {
            unsettled.remove(miss);
            miss.settled.complete(true);
        }
    }

    private void settleAll(CallInputs inputs) {
        inputs.missedJars.values().forEach(this::settle);
        inputs.missedJars.clear();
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

    private static String nameOf(Path jar) {
        return Libraries.nameOfArchive(jar).orElse(jar.toString());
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
    void ended(CallInputs inputs, boolean hasUsedCache) {
        inputs.fileSystems.forEach((jar, system) -> {
            if (hasUsedCache && system.isOpen()) {
                ofCaches.putIfAbsent(jar, system);
            }
        });
        inputs.fileSystems.clear();
        inputs.jars.clear();
        settleAll(inputs);
    }

    /** Fails a call whose code has ended, if it or the static state has done without a file system. */
    void refuseMisses(@Nullable CallInputs inputs, boolean hasUsedCache) {
        if (inputs != null && !inputs.missedJars.isEmpty()) {
            for (Miss miss : inputs.missedJars.values()) {
                if (miss.inInitializer || hasUsedCache) {
                    keptMiss = miss.refusal;
                    machine.faults.spoil();
                }
                var _ = machine.refuse(miss.refusal);
            }
            settleAll(inputs);
        }
        if (!unsettled.isEmpty()) {
            awaitOthers(hasUsedCache);
        }
        String kept = keptMiss;
        if (kept != null) {
            var _ = machine.refuse(kept);
        }
    }

    /** Another call's miss may be in static state already, long before that call ends. */
    private void awaitOthers(boolean hasUsedCache) {
        for (Miss miss : unsettled) {
            if ((miss.inInitializer || hasUsedCache) && !Parking.awaitDespiteInterrupts(miss.settled, MILLIS_TO_OPEN)) {
                var _ = machine.refuse(miss.refusal);
            }
        }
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
