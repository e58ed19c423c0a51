package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a place up to date: it takes a backup now and then, and copies orders as they come. A failure is told and tried again. */
public final class Schedule {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration ORDERS_RETRY = Duration.ofSeconds(2);
    private static final Duration BACKUP_RETRY = Duration.ofMinutes(1);

    /** Another command's backup may have ended with older orders, so the place is looked at this often too. */
    private static final Duration REVIEW = Duration.ofSeconds(10);

    private final Supplier<Backups> cluster;
    private final Consumer<String> trouble;
    private final AtomicBoolean reviewDue = new AtomicBoolean();

    /** @param cluster finds the coordinators afresh, since they may move and gain stripes */
    public Schedule(Supplier<Backups> cluster, Consumer<String> trouble) {
        this.cluster = cluster;
        this.trouble = trouble;
    }

    /** Takes a backup in each such time from this one on, until it is interrupted. */
    public void takeEvery(Duration time, long firstBegunMillis, int keep, Consumer<Backups.Taken> told)
            throws InterruptedIOException {
        for (long due = firstBegunMillis + time.toMillis(); ; ) {
            reviewDue.set(true); // The orders that came as the last backup ended may have gone to the one before.
            CoordinatorLinks.pause(Duration.ofMillis(Math.clamp(due - System.currentTimeMillis(), 0, time.toMillis())));
            due = System.currentTimeMillis() + time.toMillis();
            try (Backups backups = cluster.get()) {
                told.accept(backups.take(keep, false));
            } catch (IOException | KnotworkException e) {
                trouble.accept("The backup has failed, and will be tried again. " + e.getMessage());
                due = System.currentTimeMillis() + Math.min(time.toMillis(), BACKUP_RETRY.toMillis());
            }
        }
    }

    /** Runs until it is interrupted. */
    public void followOrders(Consumer<BackupManifest> told) throws InterruptedIOException {
        for (String complaint = ""; ; CoordinatorLinks.pause(ORDERS_RETRY)) {
            try (Backups backups = cluster.get()) {
                for (Optional<BackupManifest> before = Optional.empty(); ; ) {
                    Optional<BackupManifest> latest = backups.copyOrders();
                    if (!latest.equals(before)) {
                        latest.filter(backup -> backup.revision() > 0).ifPresent(told);
                    }
                    before = latest;
                    complaint = "";
                    awaitOrder(backups, latest.map(backup -> backup.orders().mark()));
                }
            } catch (IOException | KnotworkException e) {
                String line = "Orders are not being copied. " + e.getMessage();
                if (!line.equals(complaint)) {
                    trouble.accept(line);
                }
                complaint = line;
            }
        }
    }

    private void awaitOrder(Backups backups, Optional<String> mark) throws IOException {
        long start = System.nanoTime();
        do {
            CoordinatorLinks.pause(POLL);
        } while (System.nanoTime() - start < REVIEW.toNanos()
                && !reviewDue.getAndSet(false)
                && (mark.isEmpty() || mark.get().equals(backups.ordersMark())));
    }
}
