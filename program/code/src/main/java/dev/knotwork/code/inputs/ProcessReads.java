package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.code.library.Library;
import dev.knotwork.guard.runtime.Scope;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a call from resting on what its processes find where something of the class path has stayed behind. A file has a
 * stand-in, which is watched. A folder's files have none, so no process may start once the program may know the way there.
 */
public final class ProcessReads {
    private final Machine machine;
    private final List<Library> folders;
    private final Map<Library, Optional<String>> foundByCodeSource = new ConcurrentHashMap<>();

    /** The refusal for each watched stand-in. A process can outlast its call, and serve another. */
    private final Map<Integer, String> watched = new ConcurrentHashMap<>();

    ProcessReads(Machine machine, List<Library> libraries) {
        this.machine = machine;
        this.folders =
                libraries.stream().filter(library -> library.id().isFolder()).toList();
    }

    void beforeStart(Asker asker, ProcessBuilder plan) {
        if (asker.inLogger()) {
            return;
        }
        namedIn(plan)
                .or(machine.lookups::withheldInFolder)
                .or(this::foundByCodeSource)
                .ifPresent(why -> refuse(asker, why));
        for (Library library : folders) {
            library.standIns().forEach((file, refusal) -> {
                int watch = asRuntime(() -> OpenWatch.add(file));
                if (watch < 0) {
                    refuse(asker, refusal + " Or raise the worker's limits under fs.inotify.");
                }
                watched.put(watch, refusal);
            });
        }
    }

    /** A body that began then has ended. It runs again after such a read, which may have been another call's. */
    public void afterBody(long beganMillis) {
        if (!watched.isEmpty() && machine.call.acceptsFirstAnswer()) {
            asRuntime(() -> OpenWatch.openedSince(watched.keySet(), beganMillis))
                    .ifPresent(watch -> machine.call.mishap(new PassingFault(
                            "a read of a file that stayed behind",
                            "The program starts a process, which may have opened it. " + watched.get(watch))));
        }
    }

    private void refuse(Asker asker, String why) {
        throw machine.refuse(asker, "starts a process that could read a folder of its class path", why);
    }

    private static Optional<String> namedIn(ProcessBuilder plan) {
        return Stream.of(
                        plan.command().stream(),
                        plan.environment().values().stream(),
                        Stream.ofNullable(plan.directory()).map(File::getPath))
                .flatMap(words -> words)
                .map(word -> new File(word).exists()
                        ? FileAccess.realPath(Path.of(word), true).toString()
                        : word)
                .flatMap(Library::namedIn)
                .flatMap(library -> Stream.concat(library.withheld("").stream(), library.standIns().values().stream()))
                .findFirst();
    }

    private Optional<String> foundByCodeSource() {
        return folders.stream()
                .flatMap(library ->
                        foundByCodeSource
                                .computeIfAbsent(
                                        library, _ -> library.withheld("").filter(_ -> asksForCodeSource(library)))
                                .stream())
                .findFirst();
    }

    private boolean asksForCodeSource(Library library) {
        return library.files().stream()
                .filter(name -> name.endsWith(Library.CLASS)
                        && machine.isOwn(Library.className(name).replace('/', '.')))
                .flatMap(name -> Stream.ofNullable(library.read(name)))
                .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains("getCodeSource"));
    }

    private static <T> T asRuntime(Supplier<T> work) {
        Scope scope = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            return work.get();
        } finally {
            scope.exit();
        }
    }
}
