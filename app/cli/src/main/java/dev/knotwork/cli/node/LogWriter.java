package dev.knotwork.cli.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes a server's log on a thread of its own, so that a disk or a pipe that hangs cannot hold up a leader's loop.
 *
 * <p>A caller waits for its line, since it may be about to halt. Once a line is late nobody waits until the log has caught
 * up, and lines that find the queue full are dropped.
 */
final class LogWriter implements Executor {
    private static final long PATIENCE_MILLIS = 250;
    private static final int QUEUED_LINES = 10_000;

    private final Executor thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_LINES),
            Thread.ofPlatform().name("log").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    @GuardedBy("this")
    private CountDownLatch last = new CountDownLatch(0);

    @Override
    public synchronized void execute(Runnable write) {
        boolean behind = last.getCount() > 0;
        CountDownLatch written = new CountDownLatch(1);
        last = written;
        thread.execute(() -> {
            write.run();
            written.countDown();
        });
        try {
            var _ = written.await(behind ? 0 : PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
