package dev.knotwork.code.inputs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Learns from Linux that some process has opened a file, which the JDK's {@code WatchService} does not tell. */
final class OpenWatch {
    private static final int NONBLOCK_AND_CLOEXEC = 0x80800;
    private static final int IN_OPEN = 0x20;

    /** The watch of an event which says that others were lost. */
    private static final int OVERFLOW = -1;

    /** An event about a file itself has no name. */
    private static final int EVENT_BYTES = 16;

    private static final MethodHandle INIT = link("inotify_init1", JAVA_INT, JAVA_INT);
    private static final MethodHandle ADD = link("inotify_add_watch", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle READ = link("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MemorySegment EVENT = Arena.global().allocate(EVENT_BYTES, Integer.BYTES);

    /** When each watch's last event was read. */
    private static final Map<Integer, Long> HEARD_AT = new HashMap<>();

    private static int queue = -1;

    private OpenWatch() {}

    /** Returns the number of the file's watch, which is negative if the system gives none. */
    static synchronized int add(Path file) {
        if (queue < 0) {
            queue = call(INIT, NONBLOCK_AND_CLOEXEC);
        }
        try (Arena arena = Arena.ofConfined()) {
            return call(ADD, queue, arena.allocateFrom(file.toString()), IN_OPEN);
        }
    }

    /** One of these watches whose file may have been opened since then. Linux has queued the event before an open returns. */
    static synchronized Optional<Integer> openedSince(Collection<Integer> watches, long millis) {
        while (call(READ, queue, EVENT, EVENT.byteSize()) > 0) {
            HEARD_AT.put(EVENT.get(JAVA_INT, 0), Math.max(millis, System.currentTimeMillis()));
        }
        return watches.stream()
                .filter(watch -> isHeardSince(watch, millis) || isHeardSince(OVERFLOW, millis))
                .findFirst();
    }

    private static boolean isHeardSince(int watch, long millis) {
        return HEARD_AT.getOrDefault(watch, Long.MIN_VALUE) >= millis;
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).intValue();
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot watch files", e);
        }
    }
}
