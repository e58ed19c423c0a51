package dev.knotwork.replication;

import java.util.concurrent.CompletableFuture;

/** This coordinator's member of one Raft group. Any thread may call it. */
public interface Group {
    int MAX_ENTRY_BYTES = 2 * 1024 * 1024;

    /**
     * Appends an entry if this member leads. Several may be under way at once.
     *
     * @return completes once the entry is on a majority's disks and applied here. After a failure it may or may not
     *     be applied later.
     */
    CompletableFuture<?> append(byte[] entry);
}
