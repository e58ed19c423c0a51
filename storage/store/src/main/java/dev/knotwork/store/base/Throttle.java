package dev.knotwork.store.base;

import java.io.InterruptedIOException;
import java.time.Duration;

/** Holds a pass over the stored bytes to a limited rate. */
public final class Throttle {
    private final long bytesPerSecond;
    private final long startNanos = System.nanoTime();
    private long bytes;

    public Throttle(long bytesPerSecond) {
        if (bytesPerSecond <= 0) {
            throw new IllegalArgumentException("The rate must be positive, not " + bytesPerSecond);
        }
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Sleeps until it is time for so many more bytes to have been read. */
    public void passed(int read) throws InterruptedIOException {
        bytes += read;
        long early = (long) (bytes * 1e9 / bytesPerSecond) - (System.nanoTime() - startNanos);
        try {
            if (early > 0) {
                Thread.sleep(Duration.ofNanos(early));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Verifying was interrupted");
        }
    }
}
