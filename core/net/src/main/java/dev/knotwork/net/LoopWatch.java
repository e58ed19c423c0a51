package dev.knotwork.net;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Notices that one of this process's loops has stopped turning, which only a bug can cause.
 *
 * <p>A paused or starved process is not stuck. So a wait is counted in this thread's own naps, of which a pause lengthens
 * only one, and a thread that can run is judged by the CPU that it has had.
 */
public final class LoopWatch {
    private static final Duration NAP = Duration.ofMillis(500);
    private static final int NAPS_WAITING = 30;

    /** A new leader may have millions of calls to take up in one turn. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(60);

    private static final Set<LoopWatch> ALL = ConcurrentHashMap.newKeySet();

    private final Thread thread;
    private volatile boolean hasTurned = true;
    private int naps;
    private long cpuAtTurn;

    LoopWatch(Thread thread) {
        this.thread = thread;
    }

    /** Starts a thread that watches all loops, and tells of the first that is stuck. */
    public static void start(Consumer<Throwable> onStuck) {
        Thread.ofPlatform().name("loop-watch").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(NAP.toNanos());
                try {
                    for (LoopWatch loop : ALL) {
                        long cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(loop.thread.threadId());
                        if (loop.isStuck(loop.thread.getState(), cpu)) {
                            onStuck.accept(new IllegalStateException(
                                    "The loop " + loop.thread.getName() + " has stopped turning"));
                            return;
                        }
                    }
                } catch (OutOfMemoryError _) {
                    // A call may fill the heap for a moment, which costs this one look.
                }
            }
        });
    }

    void begin() {
        ALL.add(this);
    }

    void end() {
        ALL.remove(this);
    }

    void turned() {
        hasTurned = true;
    }

    /** Call it after each nap. */
    boolean isStuck(Thread.State state, long cpuNanos) {
        if (hasTurned) {
            hasTurned = false;
            naps = 0;
            cpuAtTurn = cpuNanos;
        } else if (state != Thread.State.RUNNABLE) {
            naps++;
        }
        return naps >= NAPS_WAITING || cpuNanos - cpuAtTurn >= LONGEST_TURN.toNanos();
    }
}
