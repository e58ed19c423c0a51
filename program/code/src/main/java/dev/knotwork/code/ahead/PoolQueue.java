package dev.knotwork.code.ahead;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** The tasks that wait for one of an executor's threads. They are as certain to come as the next rounds of a loop. */
public final class PoolQueue {
    /** Going through these runs none of the program's code, and their tasks are due at once. */
    private static final Set<Class<?>> PLAIN =
            Set.of(LinkedBlockingQueue.class, ArrayBlockingQueue.class, LinkedBlockingDeque.class);

    private static final String ASYNC = "java.util.concurrent.CompletableFuture$Async";

    private PoolQueue() {}

    /** That of the {@link ThreadPoolExecutor} which this thread belongs to, if a pass can follow it. */
    public static @Nullable Queue<?> ofThisThread() {
        Object pool = Lookahead.AVAILABLE && !Thread.currentThread().isVirtual()
                ? LiveStack.receiverOf(ThreadPoolExecutor.class, "runWorker")
                : null;
        return pool instanceof ThreadPoolExecutor
                        && read(pool, ThreadPoolExecutor.class, "workQueue") instanceof Queue<?> queue
                        && PLAIN.contains(queue.getClass())
                ? queue
                : null;
    }

    /** Interprets the tasks in their order, until the pass halts. */
    static void run(Queue<?> queue, Pass pass, Invoker invoker) {
        Site call = site(Callable.class, "call", ConstantDescs.CD_Object);
        Site get = site(Supplier.class, "get", ConstantDescs.CD_Object);
        Site run = site(Runnable.class, "run", ConstantDescs.CD_void);
        for (Object task : queue) {
            String type = task.getClass().getName();
            // A future lets go of its work once it is cancelled or has begun.
            Object work = task instanceof FutureTask
                    ? read(task, FutureTask.class, "callable")
                    : type.startsWith(ASYNC) ? read(task, task.getClass(), "fn") : task;
            pass.spend(AheadLimits.HELPER_STEP_NANOS);
            if (work != null) {
                Site entry = task instanceof FutureTask ? call : type.equals(ASYNC + "Supply") ? get : run;
                try {
                    var _ = invoker.invoke(entry, new Object[] {work});
                } catch (Halt halt) {
                    if (halt != Halt.THROWS) {
                        throw halt;
                    }
                }
            }
        }
    }

    private static Site site(Class<?> face, String method, ClassDesc result) {
        return new Site(
                Shape.of(face),
                ClassDesc.of(face.getName()),
                method,
                MethodTypeDesc.of(result),
                Opcodes.INVOKEINTERFACE);
    }

    private static @Nullable Object read(Object object, Class<?> owner, String field) {
        return JvmInternals.read(
                object, Objects.requireNonNull(Shape.of(owner).field(field)).offset(), 'L');
    }
}
