package dev.knotwork.replication;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** This coordinator's member of one Raft group. Any thread may call it. No call waits for an entry to be written. */
public interface Group {
    int MAX_ENTRY_BYTES = 2 * 1024 * 1024;

    /**
     * Appends an entry if this member leads. Several may be under way at once, up to 4,096 entries or 64 MB, and they
     * apply in the order of the calls. The array must not change afterwards.
     *
     * @return completes once the entry is on a majority's disks and applied here. After a failure it may or may not be
     *     applied later, and this member gives up the lead if it still has it.
     * @throws IllegalArgumentException if the entry is empty, or over {@link #MAX_ENTRY_BYTES}
     */
    CompletableFuture<?> append(byte[] entry);

    /**
     * Reports that the replica's files could not be read. It is closed and opened again, on a peer's copy if the cause
     * is a {@code DamagedDataException}.
     */
    void failed(IOException cause);

    GroupStatus status();
}
