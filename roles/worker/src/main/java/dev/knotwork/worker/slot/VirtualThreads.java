package dev.knotwork.worker.slot;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.RunningCall;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Virtual threads with a scheduler of our own, which JDK 25 can make but does not export. */
final class VirtualThreads {
    /**
     * A new thread takes after the slot that makes it, which has no thread-locals to pass on. A thread that inherited
     * nothing would ask for the system class loader, and the patched JDK walks the stack to answer that.
     */
    private static final int INHERIT_FROM_SLOT = 0;

    private static final String NAME = RunningCall.THREAD_NAME;

    private static final MethodHandle CREATE;
    private static final VarHandle SCHEDULER;
    private static final VarHandle CONTINUATION;
    private static final VarHandle LAST_CHUNK;
    private static final VarHandle CHUNK_BEFORE;
    private static final VarHandle CHUNK_WORDS;

    /** {@code getName} would walk the stack, to see whether a program asks. */
    private static final VarHandle THREAD_NAME;

    private static final VarHandle STATE;
    private static final int IN_TIMED_WAIT;

    private static final VarHandle LOCALS;
    private static final VarHandle INHERITABLE_LOCALS;
    private static final VarHandle HANDLER;

    static {
        try {
            Class<?> type = Class.forName("java.lang.VirtualThread");
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodType shape =
                    MethodType.methodType(void.class, Executor.class, String.class, int.class, Runnable.class);
            CREATE = lookup.findConstructor(type, shape).asType(shape.changeReturnType(Thread.class));
            SCHEDULER = lookup.findVarHandle(type, "scheduler", Executor.class);
            Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
            Class<?> chunk = Class.forName("jdk.internal.vm.StackChunk");
            CONTINUATION = lookup.findVarHandle(type, "cont", continuation);
            MethodHandles.Lookup inChunk = JdkInternals.lookupIn(chunk);
            CHUNK_BEFORE = inChunk.findVarHandle(chunk, "parent", chunk);
            CHUNK_WORDS = inChunk.findVarHandle(chunk, "size", int.class);
            LAST_CHUNK = MethodHandles.privateLookupIn(continuation, MethodHandles.lookup())
                    .findVarHandle(continuation, "tail", chunk);
            STATE = lookup.findVarHandle(type, "state", int.class);
            IN_TIMED_WAIT = (int)
                    lookup.findStaticVarHandle(type, "TIMED_WAIT", int.class).get();
            Class<?> map = Class.forName("java.lang.ThreadLocal$ThreadLocalMap");
            MethodHandles.Lookup inThread = MethodHandles.privateLookupIn(Thread.class, MethodHandles.lookup());
            THREAD_NAME = inThread.findVarHandle(Thread.class, "name", String.class);
            LOCALS = inThread.findVarHandle(Thread.class, "threadLocals", map);
            INHERITABLE_LOCALS = inThread.findVarHandle(Thread.class, "inheritableThreadLocals", map);
            HANDLER = inThread.findVarHandle(
                    Thread.class, "uncaughtExceptionHandler", Thread.UncaughtExceptionHandler.class);
        } catch (ReflectiveOperationException e) {
            throw new KnotworkException("A worker needs JDK 25, with --add-opens java.base/java.lang=ALL-UNNAMED", e);
        }
    }

    private VirtualThreads() {}

    /** Makes a thread that, whenever it can run, hands the scheduler a task that runs it until it next parks. */
    static Thread create(Executor scheduler, Runnable body) {
        try {
            return (Thread) CREATE.invokeExact(scheduler, NAME, INHERIT_FROM_SLOT, body);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** Whether the calling thread has no thread-local, interrupt, name or handler that other code could find. */
    static boolean isAsNew(Thread current) {
        return LOCALS.get(current) == null
                && INHERITABLE_LOCALS.get(current) == null
                && HANDLER.get(current) == null
                && !current.isInterrupted()
                && NAME.equals(THREAD_NAME.get(current));
    }

    /** Whether a thread is in {@code Object.wait} with a limit, which its public state does not tell from a sleep. */
    static boolean isInTimedWait(Thread thread) {
        return (int) STATE.getVolatile(thread) == IN_TIMED_WAIT;
    }

    /** Reads the objects that a thread is resumed from, and returns any number made from that. */
    static int prefetch(Thread thread) {
        Object chunk = LAST_CHUNK.get(CONTINUATION.get(thread));
        return (chunk == null ? 0 : (int) CHUNK_WORDS.get(chunk))
                + (LOCALS.get(thread) == null ? 0 : 1)
                + (int) STATE.get(thread);
    }

    /** How much of the heap a parked thread's stack takes. It is far more while its code is not optimized. */
    static long stackBytes(Thread thread) {
        long words = 0;
        for (Object chunk = LAST_CHUNK.get(CONTINUATION.get(thread)); chunk != null; chunk = CHUNK_BEFORE.get(chunk)) {
            words += (int) CHUNK_WORDS.get(chunk);
        }
        return words * Long.BYTES;
    }

    static @Nullable Executor schedulerOf(Thread thread) {
        return thread.isVirtual() ? (Executor) SCHEDULER.get(thread) : null;
    }
}
