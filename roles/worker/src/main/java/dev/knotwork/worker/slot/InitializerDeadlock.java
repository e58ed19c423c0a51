package dev.knotwork.worker.slot;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Notices class initializers that wait for each other.
 *
 * <p>Two classes whose initializers use each other are sound on one thread. But if two calls each begin with one, the JVM
 * makes each wait for the other for ever. Nothing can interrupt that wait, and the JVM reports no deadlock: both threads
 * look runnable. They show only by using no processor time, outside native code. So the JVM is replaced as after a
 * crash, and calls that go on deadlocking end up alone in a child process, where they cannot.
 */
final class InitializerDeadlock {
    private static final long LOOK_NANOS = 1_000_000_000;

    /** Looks are counted, and not time, so that a pause of the whole process counts once. */
    private static final int STILL_LOOKS = 3;

    /** The native methods that wait for an initializer. Any other may be waiting for the outside. */
    private static final Set<String> INITIALIZING = Set.of("forName0", "ensureClassInitialized0", "allocateInstance");

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Slots.Slot[] slots;
    private final long[] cpuNanos;
    private final int[] stillLooks;
    private long lookAt = System.nanoTime();

    InitializerDeadlock(Slots.Slot[] slots) {
        this.slots = slots;
        cpuNanos = new long[slots.length];
        stillLooks = new int[slots.length];
    }

    /** The error to end the JVM with, if two or more initializers are running and none of them can go on. */
    Optional<Error> look(long now) {
        if (now - lookAt < 0) {
            return Optional.empty();
        }
        lookAt = now + LOOK_NANOS;
        int still = 0;
        for (Slots.Slot slot : slots) {
            Thread thread = slot.carriedThread();
            boolean suspect =
                    slot.nanosInStep(now) > LOOK_NANOS && thread != null && thread.getState() == Thread.State.RUNNABLE;
            long cpu = suspect ? THREADS.getThreadCpuTime(slot.thread.threadId()) : -1;
            stillLooks[slot.index] = cpu >= 0 && cpu == cpuNanos[slot.index] ? stillLooks[slot.index] + 1 : 0;
            cpuNanos[slot.index] = cpu;
            still += stillLooks[slot.index] >= STILL_LOOKS ? 1 : 0;
        }
        return still < 2 ? Optional.empty() : examine();
    }

    private Optional<Error> examine() {
        List<String> classes = new ArrayList<>();
        for (Slots.Slot slot : slots) {
            Thread thread = slot.carriedThread();
            StackTraceElement[] stack = thread == null ? new StackTraceElement[0] : thread.getStackTrace();
            Optional<StackTraceElement> initializer = Arrays.stream(stack)
                    .filter(frame -> frame.getMethodName().equals("<clinit>"))
                    .findFirst();
            if (initializer.isPresent()) {
                if (stillLooks[slot.index] < STILL_LOOKS
                        || (stack[0].isNativeMethod() && !INITIALIZING.contains(stack[0].getMethodName()))) {
                    return Optional.empty(); // The others may only be waiting for this one.
                }
                classes.add(initializer.get().getClassName());
            }
        }
        return classes.size() < 2
                ? Optional.empty()
                : Optional.of(new LinkageError("The initializers of " + classes + " are waiting for each other."));
    }
}
