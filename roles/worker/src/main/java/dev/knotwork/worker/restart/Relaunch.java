package dev.knotwork.worker.restart;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the C library run this process's command line again, under the same process id, when the JVM exits or crashes.
 *
 * <p>No Java code runs after a crash, so it is done with three of the library's own functions. The JVM ends a crash
 * with SIGABRT, whose handler is {@code exit}. That calls {@code setcontext}, as an exit handler. And the context is
 * one that was made beforehand to call {@code execvp}.
 */
final class Relaunch {
    /** The variable in which the next JVM finds the last words of this one. */
    static final String LAST_WORDS = "KNOTWORK_LAST_WORDS";

    /**
     * The JVM's sockets would outlive it. A process that native code has forked has the exit handler too. In the pause,
     * which slows a worker that fails at every start, the shell reaps the JVM's children.
     */
    private static final String SCRIPT = """
            (($$ == %d)) || exit
            for file in /proc/$$/fd/*; do n=${file##*/}; ((n < 3)) || exec {n}>&-; done
            echo "The worker is starting again: for a forget, or because a call crashed or halted its JVM, or filled its heap." >&2
            sleep 0.5
            %s=$1 exec "${@:2}"
            """;

    private static final int SIGABRT = 6;

    /** More than a {@code ucontext_t}, which holds its stack's address and size at these offsets. */
    private static final int CONTEXT_BYTES = 8192;

    private static final int STACK_AT = 16;
    private static final int STACK_SIZE_AT = 32;
    private static final int STACK_BYTES = 256 * 1024;

    /** One shape serves every call here, since a C function ignores arguments that it does not expect. */
    @SuppressWarnings("restricted")
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(3));

    private final MemorySegment lastWords;
    private final MemorySegment context = Arena.global().allocate(CONTEXT_BYTES, 16);

    /** @param lastWords text that ends in a zero, and is passed on as it is when the JVM ends */
    Relaunch(MemorySegment lastWords) throws IOException {
        this.lastWords = lastWords;
        String script = SCRIPT.formatted(ProcessHandle.current().pid(), LAST_WORDS);
        List<MemorySegment> words = new ArrayList<>();
        for (String word : List.of("bash", "--norc", "-c", script, "knotwork")) {
            words.add(Arena.global().allocateFrom(word));
        }
        words.add(lastWords);
        words.addAll(ownCommandLine());
        MemorySegment pointers = Arena.global().allocate(ADDRESS, words.size() + 1L);
        for (int i = 0; i < words.size(); i++) {
            pointers.setAtIndex(ADDRESS, i, words.get(i));
        }
        call("getcontext", context.address(), 0, 0, 0, 0);
        context.set(ADDRESS, STACK_AT, Arena.global().allocate(STACK_BYTES, 16));
        context.set(JAVA_LONG, STACK_SIZE_AT, STACK_BYTES);
        endWith("execvp", words.getFirst().address(), pointers.address());
        call("__cxa_atexit", find("setcontext").address(), context.address(), 0, 0, 0);
        call("signal", SIGABRT, find("exit").address(), 0, 0, 0);
    }

    void omitLastWords() {
        lastWords.set(JAVA_BYTE, 0, (byte) 0);
    }

    /** From now on the process ends when its JVM does, with this status. */
    void cancel(int status) {
        endWith("_exit", status, 0);
    }

    private void endWith(String function, long first, long second) {
        call("makecontext", context.address(), find(function).address(), 2, first, second);
    }

    private static void call(String function, long a, long b, long c, long d, long e) {
        try {
            CALL.invokeExact(find(function), a, b, c, d, e);
        } catch (Throwable failure) {
            throw new IllegalStateException("Cannot call " + function + ", which glibc has", failure);
        }
    }

    private static MemorySegment find(String function) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(function);
    }

    private static List<MemorySegment> ownCommandLine() throws IOException {
        byte[] line = Files.readAllBytes(Path.of("/proc/self/cmdline"));
        MemorySegment text = Arena.global().allocateFrom(JAVA_BYTE, line);
        List<MemorySegment> words = new ArrayList<>();
        for (int at = 0; at < line.length; at++) {
            if (at == 0 || line[at - 1] == 0) {
                words.add(text.asSlice(at));
            }
        }
        return words;
    }
}
