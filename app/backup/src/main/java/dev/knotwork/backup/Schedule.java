package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.net.Credentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Keeps a place up to date: it takes a backup now and then, and copies orders as they come. A failure is told and tried again. */
public final class Schedule {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration ORDERS_RETRY = Duration.ofSeconds(2);
    private static final Duration BACKUP_RETRY = Duration.ofMinutes(1);

    /** Another command's backup may have ended with older orders, so the place is looked at this often too. */
    private static final Duration REVIEW = Duration.ofSeconds(10);

    private final Reporter reporter;
    private final Credentials credentials;
    private final BackupPlace place;
    private final Rate rate;
    private final Consumer<String> trouble;
    private final AtomicBoolean reviewDue = new AtomicBoolean();

    /** It has a permit while the latest backup can take no orders. */
    private final Semaphore outdated = new Semaphore(0);

    /** How many backups it has taken. */
    private volatile int count;

    public Schedule(
            Reporter reporter, Credentials credentials, BackupPlace place, Rate rate, Consumer<String> trouble) {
        this.reporter = reporter;
        this.credentials = credentials;
        this.place = place;
        this.rate = rate;
        this.trouble = trouble;
    }

    /** Takes a backup now and in each such time, until it is interrupted. It throws if the first fails. */
    public void takeEvery(Duration time, OptionalInt keep, boolean firstIsFull, Consumer<Backups.Taken> told)
            throws IOException, InterruptedException {
        for (boolean isFirst = true; ; isFirst = false) {
            long begun = System.nanoTime();
            try (Backups backups = connect()) {
                requireSamePlace();
                told.accept(backups.take(keep, isFirst && firstIsFull));
            } catch (IOException | KnotworkException e) {
                if (isFirst) {
                    throw e;
                }
                fail(Reporter.Job.BACKUPS, "The backup has failed, and will be tried again. " + e.getMessage());
                // Orders wait for a backup that is called for, so that one is tried again sooner.
                Duration pause = outdated.availablePermits() > 0 ? REVIEW : BACKUP_RETRY;
                CoordinatorLinks.pause(time.compareTo(pause) < 0 ? time : pause);
                reporter.findAgain();
                continue;
            }
            Duration took = Duration.ofNanos(System.nanoTime() - begun);
            reporter.works(Reporter.Job.BACKUPS, time.plus(took).multipliedBy(2));
            noteBackup();
            reviewDue.set(true); // The orders that came as it ended may have gone to the one before.
            var _ = outdated.tryAcquire(time.minus(took).toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void noteBackup() {
        count = count + 1;
        outdated.drainPermits();
    }

    /** @param taken the count before the place was found to need one */
    private synchronized void callForBackup(int taken) {
        if (taken == count && outdated.availablePermits() == 0) {
            outdated.release();
        }
    }

    /** Runs until it is interrupted. */
    public void followOrders(Consumer<BackupManifest> told) throws InterruptedIOException {
        for (String complaint = ""; ; CoordinatorLinks.pause(ORDERS_RETRY)) {
            int taken = count;
            try (Backups backups = connect()) {
                for (Optional<BackupManifest> before = Optional.empty(); ; ) {
                    taken = count;
                    requireSamePlace();
                    Optional<BackupManifest> latest = backups.copyOrders();
                    if (!latest.equals(before)) {
                        latest.filter(backup -> backup.revision() > 0).ifPresent(told);
                    }
                    before = latest;
                    complaint = "";
                    reporter.works(Reporter.Job.ORDERS, REVIEW.plus(BACKUP_RETRY));
                    awaitOrder(backups, latest.map(backup -> backup.orders().mark()));
                }
            } catch (IOException | KnotworkException e) {
                String line = "Orders are not being copied. " + e.getMessage();
                if (e instanceof Backups.Outdated) {
                    line += " They will be in a new backup.";
                    callForBackup(taken);
                }
                if (!line.equals(complaint)) {
                    fail(Reporter.Job.ORDERS, line);
                }
                complaint = line;
                reporter.findAgain();
            }
        }
    }

    /** A folder that is not mounted looks empty, and backups into it would be hidden once it is. */
    private void requireSamePlace() throws IOException {
        if (count > 0 && new BackupList(place).revisions().isEmpty()) {
            throw new IOException(
                    place + " has lost its backups. Mount it again, or restart this command to begin anew.");
        }
    }

    private Backups connect() {
        return new Backups(reporter::stripes, credentials, place, rate);
    }

    private void fail(Reporter.Job job, String line) {
        reporter.fails(job, line);
        trouble.accept(line);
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
