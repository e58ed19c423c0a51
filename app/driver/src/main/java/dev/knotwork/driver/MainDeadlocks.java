package dev.knotwork.driver;

import dev.knotwork.code.deadlock.InitializerWatch;
import dev.knotwork.code.deadlock.Suspects;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Guards {@code main} against class initializers that deadlock on its helper threads. It cannot start over, as a worker
 * can. So the run ends with an error, and later runs use no helpers until the program has initialized those classes.
 */
final class MainDeadlocks {
    private final AtomicBoolean watching = new AtomicBoolean();
    private final Runnable halt;

    MainDeadlocks(Runnable halt) {
        this.halt = halt;
    }

    /** Whether a helper may start, on behalf of the calling thread. */
    boolean allowHelper() {
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        if (loader instanceof Suspects.Owner program && !program.suspects().areInitialized()) {
            return false;
        }
        if (!watching.getAndSet(true)) {
            Thread watcher =
                    Thread.ofPlatform().name("knotwork-initializers").daemon().unstarted(this::watch);
            watcher.setContextClassLoader(null);
            watcher.start();
        }
        return true;
    }

    private void watch() {
        InitializerWatch watch = new InitializerWatch(null);
        List<String> reported = List.of();
        StuckCarriers carriers = new StuckCarriers();
        for (long looks = 1; ; looks++) {
            LockSupport.parkNanos(
                    Duration.ofMillis(InitializerWatch.LOOK_MILLIS).toNanos());
            if (looks * InitializerWatch.LOOK_MILLIS % 1000 == 0) {
                carriers.look();
            }
            for (InitializerWatch.Stall stall : watch.look()) {
                if (!stall.classes().equals(reported)) {
                    reported = stall.classes();
                    report(stall);
                }
            }
        }
    }

    private void report(InitializerWatch.Stall stall) {
        String advice = "Use those classes in main before its first map or fork.";
        try {
            if (stall.record()) {
                advice = "Run the program again, and they will be initialized on one thread.";
            }
        } catch (IOException _) {
            // The first advice needs no cache.
        }
        System.err.println("knotwork: The initializers of " + String.join(", ", stall.classes())
                + (stall.waitsForLock() ? " may be" : " are") + " deadlocked in the lambdas of main. " + advice);
        if (!stall.waitsForLock()) {
            halt.run();
        }
    }
}
