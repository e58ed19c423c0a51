package dev.knotwork.replication.member;

import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.driver.RaftNode;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import dev.knotwork.values.FileCheck.Pace;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage to what nobody reads, while the other members still have it. It goes round one running member's files soon
 * after the start, since files are most often harmed while their coordinator is down, and then once a day. Each round
 * begins after the file that was checked last, so restarts keep no file from its turn.
 */
final class Scrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);
    private static final Duration PERIOD = Duration.ofDays(1);
    private static final Duration LONGEST_ROUND = PERIOD.dividedBy(2);
    private static final long LEAST_BYTES_PER_SECOND = 10 << 20;
    private static final String AFTER = "after";

    private final MemberContext context;
    private final Path place;
    private final CountDownLatch closed = new CountDownLatch(1);

    Scrubber(MemberContext context) {
        this.context = context;
        place = context.folder().path().resolve("scrubbed");
    }

    void start(RaftNode node) {
        context.spawn(
                "scrub",
                () -> report(() -> {
                    for (long due = System.nanoTime() + FIRST_PAUSE.toNanos(); ; due += PERIOD.toNanos()) {
                        waitUntil(due);
                        scrubState();
                        context.folder().repairMemberFile();
                        node.verifyLog(paceOf(LEAST_BYTES_PER_SECOND));
                    }
                }));
    }

    /** Checks at once a file of which a peer got a damaged copy. */
    void checkNow(String name) {
        report(() -> recheck(context.folder().state().resolve(name), Pace.FULL_SPEED));
    }

    private void scrubState() throws IOException {
        String last = lastChecked();
        List<FileCheck> checks = checks().stream()
                .sorted(Comparator.comparing((FileCheck check) -> nameOf(check).compareTo(last) <= 0)
                        .thenComparing(this::nameOf))
                .toList();
        long bytes = checks.stream()
                .mapToLong(check -> check.file().toFile().length())
                .sum();
        Pace pace = paceOf(Math.max(LEAST_BYTES_PER_SECOND, bytes / LONGEST_ROUND.toSeconds()));
        for (FileCheck check : checks) {
            try {
                check.reading().run(pace);
            } catch (DamagedDataException | NoSuchFileException e) {
                recheck(check.file(), pace);
            }
            noteChecked(nameOf(check));
        }
    }

    /** A checkpoint may have removed the file meanwhile, and then it no longer counts. */
    private void recheck(Path file, Pace pace) throws IOException {
        for (FileCheck check : checks()) {
            if (check.file().equals(file)) {
                try {
                    check.reading().run(pace);
                } catch (DamagedDataException | NoSuchFileException e) {
                    if (checks().stream().map(FileCheck::file).anyMatch(file::equals)) {
                        throw e;
                    }
                }
            }
        }
    }

    /** No checkpoint is recorded meanwhile, so at most one can replace the files that are being listed. */
    private List<FileCheck> checks() throws IOException {
        synchronized (context.folder()) {
            if (context.folder().isWitness()) {
                return List.of();
            }
            try {
                return context.checks().of(context.folder().state());
            } catch (DamagedDataException | NoSuchFileException e) {
                return context.checks().of(context.folder().state());
            }
        }
    }

    private String nameOf(FileCheck check) {
        return context.folder().state().relativize(check.file()).toString();
    }

    private String lastChecked() throws IOException {
        try {
            return Files.exists(place) ? Disk.readFields(place).getProperty(AFTER, "") : "";
        } catch (DamagedDataException e) {
            return "";
        }
    }

    /** A full disk is no reason to stop checking. */
    private synchronized void noteChecked(String name) throws InterruptedIOException {
        waitUntil(System.nanoTime());
        try {
            Disk.writeFields(place, Map.of(AFTER, name));
        } catch (IOException e) {
            LOG.debug("Cannot write {}", place, e);
        }
    }

    private Pace paceOf(long bytesPerSecond) {
        return new Pace() {
            private long due = System.nanoTime();

            @Override
            public void passed(int bytes) throws InterruptedIOException {
                due += TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
                waitUntil(due);
            }
        };
    }

    private void waitUntil(long nanos) throws InterruptedIOException {
        try {
            if (closed.await(nanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                throw new InterruptedIOException("The member has stopped");
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts this thread", e);
        }
    }

    private interface Chore {
        void run() throws IOException;
    }

    private void report(Chore job) {
        try {
            job.run();
        } catch (IOException e) {
            synchronized (this) {
                if (closed.getCount() > 0) {
                    context.onFailure().accept(e);
                }
            }
        }
    }

    /** From now on it reports and notes nothing, since the folder may be another. */
    @Override
    public synchronized void close() {
        closed.countDown();
    }
}
