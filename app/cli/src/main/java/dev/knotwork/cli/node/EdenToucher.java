package dev.knotwork.cli.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;

/**
 * Writes to the free part of eden once, so that the system provides its pages before a run needs them. The JVM's
 * {@code AlwaysPreTouch} would delay a worker's restart, and would also touch gigabytes during a pause when the heap grows.
 */
final class EdenToucher {
    /** Set in {@code large-worker.args}. Workers that share a machine leave it off, since it takes memory at once. */
    private static final String PROPERTY = "knotwork.touchEden";

    private static final int BLOCK_BYTES = 256 * 1024;

    /** Keeps the compiler from dropping the allocations. */
    @SuppressWarnings("UnusedVariable")
    private static volatile byte[] block = {};

    private EdenToucher() {}

    static void startIfWanted() {
        if (Boolean.getBoolean(PROPERTY)) {
            Thread.ofPlatform().name("touch-eden").daemon().start(EdenToucher::touch);
        }
    }

    private static void touch() {
        for (var pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().contains("Eden")) {
                MemoryUsage usage = pool.getUsage();
                for (long left = usage.getCommitted() - usage.getUsed(); left > 0; left -= BLOCK_BYTES) {
                    block = new byte[BLOCK_BYTES];
                }
            }
        }
    }
}
