package dev.knotwork.code.deadlock;

import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.Initializers.Running;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices when all of a program's running initializers are waiting for classes or locks, and stay so.
 *
 * <p>The JVM's own search for deadlocks does not cover the wait for a class. A thread in that wait calls itself
 * runnable, but uses no CPU time at all, which is how we know it. An initializer that sleeps, reads a file or waits for
 * a thread of its own is not counted as stalled.
 */
public final class InitializerWatch {
    /** Times are counted in looks, ten to a second, so that a pause of the whole process counts for nothing. */
    public static final long LOOK_MILLIS = 100;

    /** How long a stall must last if no thread that could end it is using the CPU. */
    private static final int LOOKS_IF_QUIET = 15;

    /** And otherwise, since the thread that holds the lock or the class may just be slow. */
    private static final int LOOKS_IF_BUSY = 100;

    /**
     * The initializers of one program that have stalled.
     *
     * @param classes their names, sorted
     * @param waitsForLock whether any waits for a lock, whose holder might yet let go
     */
    public record Stall(Suspects suspects, List<String> classes, boolean waitsForLock) {
        /** Keeps the classes for the next JVM. Returns false if that would do no better than this one. */
        public boolean record() throws IOException {
            return suspects.add(classes);
        }
    }

    /** A virtual thread that waits for a monitor in an initializer wakes now and then, but uses less than this in a look. */
    private static final long QUIET_NANOS = 1_000_000;

    /** A thread's CPU time, and for how many looks in a row that has grown by nothing, and by next to nothing. */
    private record Idleness(long cpuNanos, int stillLooks, int quietLooks) {}

    /** It is in a class of its own, so that a process which never looks at an initializer need not open the JDK. */
    private static final class Carriers {
        static final VarHandle CARRIER;

        static {
            try {
                Class<?> type = Class.forName("java.lang.VirtualThread");
                CARRIER = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                        .findVarHandle(type, "carrierThread", Thread.class);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private final @Nullable Supplier<Collection<Thread>> others;
    private Map<Thread, Idleness> idleness = Map.of();

    /** @param others gives the threads that may be holding what an initializer waits for, or is null if they are unknown */
    public InitializerWatch(@Nullable Supplier<Collection<Thread>> others) {
        this.others = others;
    }

    /** One thread calls it, every {@link #LOOK_MILLIS}. */
    public List<Stall> look() {
        List<Running> running = Initializers.running();
        if (running.isEmpty()) {
            idleness = Map.of();
            return List.of();
        }
        Map<Thread, Idleness> now = new HashMap<>();
        running.forEach(each -> now.computeIfAbsent(each.thread(), this::measure));
        boolean quiet = others != null;
        for (Thread other : others == null ? List.<Thread>of() : others.get()) {
            quiet &= now.computeIfAbsent(other, this::measure).quietLooks >= LOOKS_IF_QUIET;
        }
        idleness = now;
        int patience = quiet ? LOOKS_IF_QUIET : LOOKS_IF_BUSY;
        List<Stall> stalls = new ArrayList<>();
        running.stream()
                .filter(each -> each.type().getClassLoader() instanceof Suspects.Owner)
                .collect(Collectors.groupingBy(
                        each -> (Suspects.Owner) each.type().getClassLoader()))
                .forEach((program, group) -> {
                    List<Thread> threads = group.stream().map(Running::thread).toList();
                    if (threads.stream().allMatch(thread -> isStalled(thread, patience))) {
                        stalls.add(new Stall(
                                program.suspects(),
                                group.stream()
                                        .map(each -> each.type().getName())
                                        .sorted()
                                        .toList(),
                                threads.stream().anyMatch(InitializerWatch::waitsForLock)));
                    }
                });
        return stalls;
    }

    private Idleness measure(Thread thread) {
        // A virtual thread stays on its carrier for as long as it is in an initializer.
        Thread carrier = thread.isVirtual() ? (Thread) Carriers.CARRIER.getVolatile(thread) : thread;
        long cpuNanos =
                carrier == null ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(carrier.threadId());
        Idleness before = idleness.get(thread);
        if (before == null || cpuNanos - before.cpuNanos >= QUIET_NANOS) {
            return new Idleness(cpuNanos, 0, 0);
        }
        return new Idleness(cpuNanos, cpuNanos == before.cpuNanos ? before.stillLooks + 1 : 0, before.quietLooks + 1);
    }

    private boolean isStalled(Thread thread, int patience) {
        Idleness idle = idleness.get(thread);
        // The time is negative if the program has turned off its measurement.
        return idle != null
                && idle.cpuNanos > 0
                && ((idle.quietLooks >= patience && waitsForLock(thread))
                        || (idle.stillLooks >= patience && waitsForClass(thread)));
    }

    private static boolean waitsForLock(Thread thread) {
        return thread.getState() == Thread.State.BLOCKED
                || LockSupport.getBlocker(thread) instanceof AbstractOwnableSynchronizer;
    }

    /** For a thread that uses no CPU time. The native methods that can wait for a class are those of reflection. */
    private static boolean waitsForClass(Thread thread) {
        StackTraceElement[] stack =
                thread.getState() == Thread.State.RUNNABLE ? thread.getStackTrace() : new StackTraceElement[0];
        return stack.length > 0
                && (!stack[0].isNativeMethod()
                        || stack[0].getClassName()
                                .matches("java\\.lang\\.(Class|invoke).*|jdk\\.internal\\.(misc|reflect)\\..*"));
    }
}
