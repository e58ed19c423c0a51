package dev.knotwork.store.index;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes an index's next table on another thread, before it is needed. The system can take most of a second to provide a
 * large table's pages, and no commit of the shard would be answered meanwhile. Only the index's writer uses it.
 */
final class NextTable implements AutoCloseable {
    /** A smaller table is made in a few milliseconds. */
    static final int LEAST_CAPACITY = 1 << 17;

    /** It completes with null if there was no memory, so that the writer tries again and meets the error itself. */
    private @Nullable CompletableFuture<@Nullable RecentTable> coming;

    /** Starts to make one, unless it is small or one has been started. */
    void prepare(int capacity) {
        if (coming == null && capacity >= LEAST_CAPACITY) {
            coming = CompletableFuture.<@Nullable RecentTable>supplyAsync(
                            () -> new RecentTable(capacity, 0),
                            task -> Thread.ofPlatform()
                                    .name("store-table")
                                    .daemon()
                                    .start(task))
                    .exceptionally(_ -> null);
        }
    }

    /** An empty table of at least this capacity, which indexes from this log position. */
    RecentTable take(int capacity, long start) {
        RecentTable made = await();
        if (made != null && made.capacity() >= capacity) {
            return made.reusedFrom(start);
        }
        if (made != null) {
            made.close();
        }
        return new RecentTable(capacity, start);
    }

    private @Nullable RecentTable await() {
        RecentTable made = coming == null ? null : coming.join();
        coming = null;
        return made;
    }

    @Override
    public void close() {
        RecentTable made = await();
        if (made != null) {
            made.close();
        }
    }
}
