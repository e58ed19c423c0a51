package dev.knotwork.worker.slot;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;

/**
 * What a slot has allocated. The patched JDK takes the bean's method for an input, and walks the stack to see whether a
 * program asks. That costs more than a short call, so this goes straight to the JVM.
 */
final class Allocation {
    private static final long CURRENT_THREAD = 0;
    private static final MethodHandle BYTES;

    static {
        try {
            var _ = ManagementFactory.getThreadMXBean(); // It loads the native library.
            Class<?> bean = Class.forName("sun.management.ThreadImpl");
            BYTES = JdkInternals.lookupIn(bean)
                    .findStatic(bean, "getThreadAllocatedMemory0", MethodType.methodType(long.class, long.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("A worker needs JDK 25", e);
        }
    }

    private Allocation() {}

    /** The bytes that the calling platform thread has ever allocated, with those of the virtual threads that it carried. */
    static long ofThisThread() {
        return of(CURRENT_THREAD);
    }

    /** The same for any platform thread. */
    static long of(long threadId) {
        try {
            return (long) BYTES.invokeExact(threadId);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }
}
