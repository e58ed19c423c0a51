package dev.knotwork.host;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The calls to Linux that nodes and a {@link MainWatcher} need, and that the JDK lacks. */
public final class Posix {
    private static final int PR_SET_CHILD_SUBREAPER = 36;
    private static final int WNOHANG = 1;
    private static final int RLIMIT_FSIZE = 1;

    private static final int MADV_POPULATE_WRITE = 23;

    private static final int CLOSE_RANGE = 436;
    private static final int UNSHARE_AND_CLOSE_ON_EXEC = 6;
    private static final int CLONE_FILES = 0x400;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int FIRST_OWN_DESCRIPTOR = 3;

    private Posix() {}

    /** Runs this process's command again in its place, with only the standard streams left open. It returns only by throwing. */
    public static void startAgain() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            byte[] line = Files.readAllBytes(Path.of("/proc/self/cmdline"));
            long text = arena.allocateFrom(JAVA_BYTE, line).address();
            LongStream starts = IntStream.range(0, line.length)
                    .filter(i -> i == 0 || line[i - 1] == 0)
                    .mapToLong(i -> text + i);
            MemorySegment words = arena.allocateFrom(
                    JAVA_LONG, LongStream.concat(starts, LongStream.of(0)).toArray());
            MemorySegment program =
                    arena.allocateFrom(Path.of("/proc/self/exe").toRealPath().toString());
            // This thread gets a table of its own, so that no file which another opens meanwhile stays open.
            if (call("syscall", CLOSE_RANGE, FIRST_OWN_DESCRIPTOR, Integer.MAX_VALUE, UNSHARE_AND_CLOSE_ON_EXEC) < 0) {
                closeEachOnExec();
            }
            require("execv", program.address(), words.address());
        }
    }

    /** Does what {@code close_range} cannot before Linux 5.11. A container may refuse the table, and the rest still helps. */
    static void closeEachOnExec() throws IOException {
        call("unshare", CLONE_FILES);
        try (Stream<Path> open = Files.list(Path.of("/proc/thread-self/fd"))) {
            open.mapToInt(link -> Integer.parseInt(link.getFileName().toString()))
                    .filter(descriptor -> descriptor >= FIRST_OWN_DESCRIPTOR)
                    .forEach(descriptor -> call("fcntl", descriptor, F_SETFD, FD_CLOEXEC));
        }
    }

    /** Has the system provide some of this process's pages, and changes nothing in them. It fails before Linux 5.14. */
    public static boolean populate(long address, long bytes) {
        return call("madvise", address, bytes, MADV_POPULATE_WRITE) == 0;
    }

    /** From now on no descendant can leave this process's tree, and no signal to its parent's group reaches any. */
    static void adoptOrphans() throws IOException {
        require("setsid");
        require("prctl", PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0);
    }

    /** Lets go of an adopted process, if it has ended. */
    static void reap(long pid) {
        call("waitpid", pid, 0, WNOHANG);
    }

    /** Lets go of every child that has ended. Returns whether any is left. */
    static boolean reapAll() {
        int ended;
        do {
            ended = call("waitpid", -1, 0, WNOHANG);
        } while (ended > 0);
        return ended == 0;
    }

    static void umask(int mask) {
        call("umask", mask);
    }

    /** The most bytes that this process may write to one file, or a negative number. */
    static long mostFileBytes() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment limits = arena.allocate(JAVA_LONG, 2);
            require("getrlimit", RLIMIT_FSIZE, limits.address());
            return limits.get(JAVA_LONG, 0);
        }
    }

    /** Returns the descriptors for reading and for writing. */
    static int[] pipe() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment ends = arena.allocate(JAVA_INT, 2);
            require("pipe", ends.address());
            return ends.toArray(JAVA_INT);
        }
    }

    static void close(int descriptor) throws IOException {
        require("close", descriptor);
    }

    private static void require(String name, long... arguments) throws IOException {
        if (call(name, arguments) < 0) {
            throw new IOException("The system refuses " + name + ".");
        }
    }

    @SuppressWarnings("restricted")
    private static int call(String name, long... arguments) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] words = LongStream.of(arguments).mapToObj(_ -> JAVA_LONG).toArray(MemoryLayout[]::new);
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, words))
                    .invokeWithArguments(LongStream.of(arguments).boxed().toList());
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call " + name, e);
        }
    }
}
