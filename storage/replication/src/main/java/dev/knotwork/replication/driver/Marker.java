package dev.knotwork.replication.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.replication.folder.LogFiles;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The second half of a write. It syncs the mark of what the {@link MemberWriter} has synced, and only then reports the write,
 * while the writer goes on with the next. All that arrive during one mark share the next. See {@code
 * journal/two-syncs.md}.
 */
final class Marker implements AutoCloseable {
    private final LogFiles log;
    private final IntConsumer onSynced;
    private final Runnable onFailure;
    private final ExecutorService marking;

    @GuardedBy("this")
    private @Nullable Synced waiting;

    private volatile @Nullable IOException failure;

    private record Synced(int writes, OptionalLong last) {}

    /**
     * @param onSynced takes how many more writes are on the disk
     * @param onFailure has the writer call {@link #close}, which throws the cause
     */
    Marker(LogFiles log, IntConsumer onSynced, Runnable onFailure) {
        this.log = log;
        this.onSynced = onSynced;
        this.onFailure = onFailure;
        Thread writer = Thread.currentThread();
        marking = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .group(writer.getThreadGroup())
                .name("mark-" + writer.getName())
                .daemon()
                .factory());
    }

    /** @param last the end of the log after these writes, if any of them was to the log */
    synchronized void add(int writes, OptionalLong last) {
        if (waiting == null) {
            waiting = new Synced(writes, last);
            marking.execute(this::markWaiting);
        } else {
            waiting = new Synced(waiting.writes + writes, last.isPresent() ? last : waiting.last);
        }
    }

    /** Waits until all that were added are marked. */
    void awaitAll() throws IOException {
        CompletableFuture.runAsync(() -> {}, marking).join();
        throwIfFailed();
    }

    private void throwIfFailed() throws IOException {
        IOException cause = failure;
        if (cause != null) {
            throw new IOException(cause.getMessage(), cause);
        }
    }

    private synchronized @Nullable Synced take() {
        Synced taken = waiting;
        waiting = null;
        return taken;
    }

    private void markWaiting() {
        Synced synced = take();
        // Writes are counted off in order, so after one that failed none may be.
        if (synced == null || failure != null) {
            return;
        }
        try {
            if (synced.last.isPresent()) {
                log.mark(synced.last.getAsLong());
            }
            onSynced.accept(synced.writes);
        } catch (IOException e) {
            failure = e;
            onFailure.run();
        }
    }

    /** Waits for the marks under way, so that none can reach a folder that has been opened again. */
    @Override
    public void close() throws IOException {
        marking.close();
        throwIfFailed();
    }
}
