package dev.knotwork.worker;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a broken worker with a fresh JVM under the same process id.
 *
 * <p>When a call fills the heap, the error goes to whichever thread allocates next. If that one was in the worker's own
 * code, its state cannot be trusted. Halting would let a function that is called with many arguments end every worker.
 * All is made ready beforehand, since by then there is no memory, and the thread that was hit may have no stack.
 */
public final class Restart {
    private static final long POLL_NANOS = 100_000_000;
    private static final int HALT_STATUS = 70;
    private static final int MOST_FILES = 4096;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    /** What broke the worker. Setting it takes neither memory nor stack. */
    static volatile @Nullable Throwable cause;

    private final FileOutputStream log = new FileOutputStream(FileDescriptor.err);
    private final byte[] notice =
            "The worker is starting again, because its own code was hit by an error, as when a call fills the heap.\n"
                    .getBytes(UTF_8);
    private final MethodHandle fcntl = function(
            "fcntl", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private final MethodHandle execv = function("execv", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private final long program = Arena.global().allocateFrom("/proc/self/exe").address();
    private final long arguments = ownArguments();

    private Restart() throws IOException {}

    /** Reports what ended a thread that the worker cannot do without. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    public static void after(Throwable failure) {
        cause = failure;
    }

    /** Builds such a thread. */
    static Thread.Builder.OfPlatform essential(String name) {
        return Thread.ofPlatform().name(name).daemon().uncaughtExceptionHandler((_, failure) -> after(failure));
    }

    /** @param isChild this process is a {@link Child}, so it just ends, and its parent draws the conclusions */
    static void standBy(boolean isChild) {
        Runtime runtime = Runtime.getRuntime();
        // Halting loads classes, and this does it while there is memory.
        runtime.removeShutdownHook(Thread.currentThread());
        Thread.ofPlatform().name("restart").daemon().start(() -> {
            int status = HALT_STATUS;
            try {
                Restart restart = isChild ? null : prepare();
                Throwable failure;
                // A rehearsal, since the first use of a class's name takes memory.
                statusOf(new OutOfMemoryError());
                while ((failure = cause) == null) {
                    LockSupport.parkNanos(POLL_NANOS);
                }
                status = statusOf(failure);
                describe(failure);
                if (restart != null && status != HALT_STATUS) {
                    restart.log.write(restart.notice);
                    restart.replaceProcess(restart.program);
                }
            } catch (Throwable failure) {
                describe(failure);
            } finally {
                runtime.halt(status);
            }
        });
    }

    /** An exception is a fault in the worker, and halts it. An error is taken for exhaustion. */
    private static int statusOf(Throwable failure) {
        return failure instanceof Error ? Dock.EXHAUSTED : HALT_STATUS;
    }

    private static Restart prepare() throws Throwable {
        Restart restart = new Restart();
        // A rehearsal, with no program to run, links all that the real thing needs.
        restart.log.write(new byte[0]);
        restart.replaceProcess(Arena.global().allocateFrom("").address());
        return restart;
    }

    @SuppressWarnings("CatchAndPrintStackTrace")
    private static void describe(Throwable failure) {
        try {
            failure.printStackTrace();
        } catch (Throwable _) {
            // There is no memory to do it in.
        }
    }

    private void replaceProcess(long path) throws Throwable {
        for (int file = 3; file < MOST_FILES; file++) {
            fcntl.invokeExact(file, F_SETFD, FD_CLOEXEC);
        }
        execv.invokeExact(path, arguments);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
    }

    /** The address of this process's command line, as an array of strings that ends in null. */
    private static long ownArguments() throws IOException {
        byte[] line = Files.readAllBytes(Path.of("/proc/self/cmdline"));
        MemorySegment words = Arena.global().allocateFrom(JAVA_BYTE, line);
        int count = 0;
        for (byte each : line) {
            count += each == 0 ? 1 : 0;
        }
        MemorySegment pointers = Arena.global().allocate(ADDRESS, count + 1L);
        for (int at = 0, word = 0; at < line.length; at++) {
            if (at == 0 || line[at - 1] == 0) {
                pointers.setAtIndex(ADDRESS, word++, words.asSlice(at));
            }
        }
        return pointers.address();
    }
}
