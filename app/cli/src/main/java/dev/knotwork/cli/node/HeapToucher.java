package dev.knotwork.cli.node;

import dev.knotwork.host.Posix;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the system provide the heap's pages before they are needed. On a virtual machine a page's first use can take 3 ms a
 * megabyte, and a collection that copies to fresh pages pauses for all of that. The JVM's {@code AlwaysPreTouch} would delay a
 * worker's restart, and would also touch gigabytes during a pause when the heap grows. See journal/workers-pauses.md.
 */
final class HeapToucher {
    private static final Logger LOG = LoggerFactory.getLogger(HeapToucher.class);

    /** Set in {@code large-worker.args}. Workers that share a machine leave it off, since it takes memory at once. */
    private static final String PROPERTY = "knotwork.touchHeap";

    private static final int BLOCK_BYTES = 256 * 1024;
    private static final Duration LOOK = Duration.ofMillis(100);

    /** The process can map no memory while the system provides one such piece. */
    private static final long PIECE_BYTES = 2 << 20;

    /** Keeps the compiler from dropping the allocations. */
    @SuppressWarnings("UnusedVariable")
    private static volatile byte[] block = {};

    private HeapToucher() {}

    static void startIfWanted() {
        if (Boolean.getBoolean(PROPERTY)) {
            Thread.ofPlatform().name("touch-heap").daemon().start(HeapToucher::run);
        }
    }

    private static void run() {
        touchEden();
        NextPages next = new NextPages();
        try {
            for (long seen = collections(); ; Thread.sleep(LOOK)) {
                long count = collections();
                if (count != seen) {
                    seen = count;
                    next.after(layout()).forEach(HeapToucher::populate);
                }
            }
        } catch (InterruptedException | JMException | OutOfMemoryError e) {
            LOG.info("The heap's pages are no longer prepared: {}", e.toString());
        }
    }

    /** This way works on any system. */
    private static void touchEden() {
        for (var pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().contains("Eden")) {
                MemoryUsage usage = pool.getUsage();
                for (long left = usage.getCommitted() - usage.getUsed(); left > 0; left -= BLOCK_BYTES) {
                    block = new byte[BLOCK_BYTES];
                }
            }
        }
    }

    private static long collections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    /** What {@code jcmd GC.heap_info} prints. */
    private static String layout() throws JMException {
        return String.valueOf(ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null));
    }

    private static void populate(NextPages.Range range) {
        long at = range.from() / PIECE_BYTES * PIECE_BYTES;
        while (at < range.to() && Posix.populate(at, PIECE_BYTES)) {
            at += PIECE_BYTES;
        }
    }
}
