package dev.knotwork.worker.slot;

import dev.knotwork.code.library.CodeCache;
import dev.knotwork.protocol.NodeMessage.Hung;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the calls that hang in a native method, as on a mount that no longer answers. Only one thread may use it. */
public final class HungCalls {
    private static final long LEAST_NANOS = 1_000_000_000;

    /** A pause of the whole worker counts for no more than this. */
    private static final long LONGEST_STEP_NANOS = 1_000_000_000;

    /** The native methods that take a path. A read may be of a pipe, whose other end can take as long as it likes. */
    private static final Set<String> PATH_CLASSES = Set.of("sun.nio.fs.UnixNativeDispatcher", "java.io.UnixFileSystem");

    private static final String OPEN_METHOD = "open0";
    private static final String CACHE_PACKAGE = CodeCache.class.getPackageName() + ".";
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** For how long a strand's slot has had this total of CPU. */
    private record Still(long cpuNanos, long nanos) {}

    private final Slots slots;
    private Map<Strand, Still> still = Map.of();
    private long lookedAt = System.nanoTime();

    public HungCalls(Slots slots) {
        this.slots = slots;
    }

    public List<Hung> look() {
        long now = System.nanoTime();
        long step = Math.min(now - lookedAt, LONGEST_STEP_NANOS);
        lookedAt = now;
        Map<Strand, Still> before = still;
        still = new HashMap<>();
        List<Hung> hung = new ArrayList<>();
        for (Strand strand : slots.carried()) {
            StrandThread own = strand.thread;
            if (own == null || !own.isRunnable()) {
                continue;
            }
            long cpu = THREADS.getThreadCpuTime(own.slot.thread.threadId());
            Still last = before.get(strand);
            long nanos = last != null && last.cpuNanos == cpu && cpu > 0 ? last.nanos + step : 0;
            still.put(strand, new Still(cpu, nanos));
            StackTraceElement[] stack = nanos < LEAST_NANOS ? new StackTraceElement[0] : own.stack();
            if (stack.length > 0 && stack[0].isNativeMethod()) {
                hung.add(new Hung(strand.frame.runId(), strand.label(), nanos, isOnFile(stack)));
            }
        }
        return hung;
    }

    /** Whether a native method surely waits for a file system. What Knotwork itself reads or writes in its cache is no pipe. */
    static boolean isOnFile(StackTraceElement[] stack) {
        return takesPath(stack[0])
                || Stream.of(stack)
                        .filter(frame -> frame.getModuleName() == null)
                        .limit(1)
                        .anyMatch(frame -> frame.getClassName().startsWith(CACHE_PACKAGE));
    }

    private static boolean takesPath(StackTraceElement method) {
        return PATH_CLASSES.contains(method.getClassName())
                || (method.getClassName().startsWith("java.io.")
                        && method.getMethodName().equals(OPEN_METHOD));
    }
}
