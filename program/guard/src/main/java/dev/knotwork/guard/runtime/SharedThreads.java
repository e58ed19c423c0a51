package dev.knotwork.guard.runtime;

import java.lang.StackWalker.StackFrame;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** The task of a static thread, and the queue, factory and counts of a static pool, are not watched. So no function may get at them, or shut one down. */
final class SharedThreads {
    private static final String POOL = "java.util.concurrent.ThreadPoolExecutor";
    private static final String HTTP_CLIENT = "jdk.internal.net.http.HttpClientFacade";

    /** A thread gets no mark, since the JDK writes to it whenever it waits. */
    private static final Set<Long> IDS = ConcurrentHashMap.newKeySet();

    /** Nor do most pools, timers and clients, whose threads write to them all the time. */
    private static final Set<Object> CLOSABLE =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private SharedThreads() {}

    static boolean isClosable(@Nullable Object object) {
        return object instanceof Timer
                || (object instanceof AutoCloseable
                        && (object instanceof ExecutorService
                                || object.getClass().getName().equals(HTTP_CLIENT)));
    }

    /** Later calls would find it closed on this worker, in this run and in others, and open on the rest. */
    @SuppressWarnings("ReferenceEquality")
    static void beforeClosing(Object pool) {
        if (Scope.current() instanceof Initializer
                || Scope.isRuntime()
                || !CLOSABLE.contains(pool)
                || pool == ForkJoinPool.commonPool()) {
            return;
        }
        Writer writer = Writer.find();
        StaticState program = writer.program();
        if (program == null || !writer.isPrograms() || writer.keeper() != null) {
            return;
        }
        if (program.place == StaticState.Place.MAIN) {
            program.recordChanged(pool, writer.place());
        } else {
            refuseOnWorker("shuts down a pool, a timer or a client");
        }
    }

    /** A virtual thread that has begun cannot run its task again. */
    static void noteShared(@Nullable Object object) {
        if (object instanceof Thread thread && (!thread.isVirtual() || thread.getState() == Thread.State.NEW)) {
            IDS.add(thread.threadId());
        } else if (isClosable(object)) {
            CLOSABLE.add(object);
        }
    }

    static void beforeTaskOf(Thread thread) {
        if (!IDS.isEmpty()
                && IDS.contains(thread.threadId())
                && !Thread.currentThread().equals(thread)) {
            refuseOnWorker("runs the task of a thread");
        }
    }

    /** A pool uses its own queue, and so may the handler to which it gives a task that does not fit. */
    static void beforeLookIntoPool() {
        List<StackFrame> callers = StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> !frame.getClassName().equals(POOL))
                        .toList());
        boolean isPoolsOwn = callers.stream()
                        .takeWhile(frame -> frame.getClassName().startsWith("java.util.concurrent."))
                        .anyMatch(frame -> !frame.getMethodName().startsWith("get"))
                || callers.stream()
                        .anyMatch(frame -> frame.getClassName().equals(POOL)
                                && frame.getMethodName().equals("reject"));
        if (!isPoolsOwn) {
            refuseOnWorker("asks for the queue, the factory or the counts of a pool");
        }
    }

    private static void refuseOnWorker(String use) {
        Writer writer = Writer.find();
        StaticState program = writer.program();
        if (program != null
                && program.place == StaticState.Place.WORKER
                && !(Scope.current() instanceof Initializer)
                && !Scope.isRuntime()) {
            throw Rules.refuse(program, Wording.ofSharedThreads(use, writer), null);
        }
    }
}
