package dev.knotwork.coordinator.backup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.values.FileCheck;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Holds any number of threads to so many bytes a second between them. */
public final class Rate implements FileCheck.Pace {
    /** So much of a pause is made up for. */
    private static final long CREDIT_NANOS = 100_000_000;

    private final long bytesPerSecond;

    @GuardedBy("this")
    private long paidUntil = System.nanoTime();

    public Rate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public long bytesPerSecond() {
        return bytesPerSecond;
    }

    @Override
    public void passed(int bytes) throws InterruptedIOException {
        try {
            Thread.sleep(charge(bytes, System.nanoTime()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** Returns how long to wait. */
    synchronized Duration charge(int bytes, long now) {
        paidUntil += Math.max(0, now - CREDIT_NANOS - paidUntil) + bytes * 1_000_000_000L / bytesPerSecond;
        return Duration.ofNanos(Math.max(0, paidUntil - now));
    }
}
