package dev.knotwork.net;

import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.PulseMeter;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures this process's {@link Pulse}. It sleeps again and again, and whatever part of its lateness was spent neither
 * waiting for a core nor in a collection is time for which the process was stopped.
 */
final class PulseThread {
    private static final long NAP_NANOS = 50_000_000;

    /** A stop that begins during a nap is seen only from the nap's end, so naps are short while stops are about. */
    private static final long SHORT_NAP_NANOS = 1_000_000;

    /** A timer may be this late on a sound machine. */
    private static final long SLACK_NANOS = 2_000_000;

    /** How long naps stay short after the last stop. */
    private static final long ALERT_NANOS = 250_000_000;

    /** The same for looking at the other threads, which needs two windows in a row. */
    private static final long SCANS_NANOS = 1_000_000_000;

    /** The other threads are looked at once this one waits for a core for one part in so many of a window. */
    private static final int NOTABLE_WAIT = 200;

    private static final long CORES = RunQueues.cores();
    private static final Pulse UNMEASURED = new PulseMeter(CORES).pulse();

    private static volatile Pulse latest = UNMEASURED;

    /** The total of the collections' pauses as the last whole window began. */
    private static volatile long collectedEarlier;

    static {
        Thread.ofPlatform()
                .name("pulse")
                .daemon()
                .inheritInheritableThreadLocals(false)
                .start(() -> new PulseThread().run());
    }

    private final PulseMeter meter = new PulseMeter(CORES);
    private final RunQueues queues = new RunQueues();
    private final Yardstick yardstick = new Yardstick();
    private long shortNapsUntil = System.nanoTime();
    private long scansUntil = shortNapsUntil;
    private long waited = RunQueues.ownWaitNanos();
    private long collected = FullCollections.pausedNanos();

    private PulseThread() {}

    static Pulse latest() {
        return latest;
    }

    /** How long collections have paused the process in the last window or two. */
    static long recentCollectionNanos() {
        return FullCollections.pausedNanos() - collectedEarlier;
    }

    private void run() {
        while (true) {
            try {
                measureWindow();
            } catch (OutOfMemoryError e) {
                // A call may fill the heap for a moment. The window is lost, and says nothing against the machine.
                latest = UNMEASURED;
            }
        }
    }

    private void measureWindow() {
        long start = System.nanoTime();
        long waitedBefore = waited;
        long collectedBefore = collected;
        long stopped = 0;
        long now = start;
        while (now - start < PulseMeter.WINDOW_NANOS) {
            long due = now + (shortNapsUntil - now > 0 ? SHORT_NAP_NANOS : NAP_NANOS);
            LockSupport.parkNanos(due - System.nanoTime());
            now = System.nanoTime();
            long unexplained = now - due > SLACK_NANOS ? now - due - takeExcuses() : 0;
            if (unexplained > SLACK_NANOS) {
                stopped += unexplained;
                shortNapsUntil = now + ALERT_NANOS;
            }
        }
        takeExcuses();
        if (waited - waitedBefore > (now - start) / NOTABLE_WAIT) {
            scansUntil = now + SCANS_NANOS;
        }
        // Peers need this before the look at the threads, which takes a starved process seconds.
        meter.moveTo(RunQueues.cores());
        latest = meter.pulse();
        double served = scansUntil - now > 0 ? queues.servedShare() : queues.skip();
        double unpaused = 1 - (double) (stopped + collected - collectedBefore) / (now - start);
        double usable = unpaused * (1 - queues.stolenShare(now - start));
        latest = meter.add(1 - (double) stopped / (now - start), served, yardstick.speed(), usable);
        collectedEarlier = collectedBefore;
    }

    /** How long this thread has waited for a core or a collection since it last asked. */
    private long takeExcuses() {
        long before = waited + collected;
        waited = RunQueues.ownWaitNanos();
        collected = FullCollections.pausedNanos();
        return waited + collected - before;
    }
}
