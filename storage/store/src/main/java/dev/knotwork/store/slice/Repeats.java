package dev.knotwork.store.slice;

import dev.knotwork.store.index.Index;
import dev.knotwork.store.log.Log;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.Arrays;

/** Knows the records that reach a copy twice, because it resumes at the time of its newest batch. For the store's writer. */
public final class Repeats {
    private final Log log;
    private final Index index;
    private long time = Long.MIN_VALUE;

    /** Where the batches of that time begin. */
    private long start;

    public Repeats(Log log, Index index) {
        this.log = log;
        this.index = index;
    }

    /** Comes before each batch. */
    public void expect(long batchTime) throws IOException {
        if (batchTime != time || start < log.floor()) {
            time = batchTime;
            start = log.firstSince(batchTime);
        }
    }

    public boolean contains(Key key, byte[] value) throws IOException {
        return Arrays.equals(value, index.findNewest(key, start, log.end()));
    }
}
