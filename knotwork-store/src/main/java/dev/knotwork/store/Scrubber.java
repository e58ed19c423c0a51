package dev.knotwork.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** One pass over every stored byte, at a limited rate, to find damage before anybody needs what it hit. */
final class Scrubber {
    private final long bytesPerSecond;
    private final long startNanos = System.nanoTime();
    private long bytes;

    Scrubber(long bytesPerSecond) {
        if (bytesPerSecond <= 0) {
            throw new IllegalArgumentException("The rate must be positive, not " + bytesPerSecond);
        }
        this.bytesPerSecond = bytesPerSecond;
    }

    void verify(Log log) throws IOException {
        try (LogReader reader = log.reader(0)) {
            for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
                pace(frame.size());
            }
        }
    }

    void verify(Index index, Guard guard) throws IOException {
        for (IndexRun run : runs(index, guard)) {
            // A second opening checks the filter on disk, and outlives a merge.
            try (IndexRun own = IndexRun.open(run.file(), run.info())) {
                ByteBuffer blocks = Blocks.buffer();
                for (long next = 0; own.entriesIn(next) > 0; next += blocks.limit() / Blocks.BYTES) {
                    pace(own.read(next, blocks).limit());
                }
            } catch (CorruptStoreException e) {
                // A run that was merged meanwhile may be gone, and the merge has checked it.
                if (runs(index, guard).contains(run)) {
                    throw e;
                }
            }
        }
    }

    private static List<IndexRun> runs(Index index, Guard guard) throws IOException {
        guard.beginRead();
        try {
            return index.runs();
        } finally {
            guard.endRead();
        }
    }

    private void pace(int read) throws InterruptedIOException {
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
