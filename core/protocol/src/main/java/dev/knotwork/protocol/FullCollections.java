package dev.knotwork.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;

/**
 * The only place that forces a full garbage collection. One stops the whole process, for about 200 ms on a worker with a
 * hundred programs, so those who can do without it share one allowance, which is a part of the process's time.
 *
 * <p>Any thread may call it.
 */
public final class FullCollections {
    /** Why a collection is wanted, and so how much of the process's time it may take. */
    public enum Reason {
        /** Content is freed sooner, once the names of it have been collected. Nobody waits for that. */
        CENSUS(500),
        /** The same where no call is delayed, although the user's own work may be. */
        IDLE_CLIENT(50),
        /** A run is held up by memory that may be garbage. */
        HELD_UP_RUN(20),
        /** A call's need of memory is about to be measured, after such calls have filled the heap. */
        MEASURING(0),
        /** The pause delays nobody. */
        IDLE(0),
        /** The process will restart unless memory is freed. */
        LAST_RESORT(0);

        /** It takes at most one part in this many. */
        private final int timePerPause;

        Reason(int timePerPause) {
            this.timePerPause = timePerPause;
        }
    }

    @GuardedBy("FullCollections.class")
    private static long lastAt = System.nanoTime();

    @GuardedBy("FullCollections.class")
    private static long lastNanos;

    private FullCollections() {}

    /** The time for which collections of any kind have paused this JVM. */
    public static long pausedNanos() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : Collectors.ALL) {
            millis += collector.getCollectionTime();
        }
        return 1_000_000 * millis;
    }

    /** Apart, so that a client never loads the management classes. */
    private static final class Collectors {
        static final GarbageCollectorMXBean[] ALL = ManagementFactory.getGarbageCollectorMXBeans().stream()
                // ZGC and Shenandoah also time their concurrent work.
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toArray(GarbageCollectorMXBean[]::new);
    }

    /** Collects, unless the last forced collection is too recent for this reason. */
    public static synchronized void request(Reason reason) {
        long start = System.nanoTime();
        if (start - lastAt >= reason.timePerPause * lastNanos) {
            System.gc();
            lastAt = start;
            lastNanos = System.nanoTime() - start;
        }
    }
}
