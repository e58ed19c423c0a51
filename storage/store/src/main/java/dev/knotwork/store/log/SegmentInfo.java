package dev.knotwork.store.log;

/**
 * What a checkpoint records of one file of the log.
 *
 * @param start the log position of its first byte
 * @param count how many records it holds that are not forgotten
 * @param newest the time of its last batch
 * @param names whether any of its records may name content
 */
public record SegmentInfo(long start, long length, long count, long newest, boolean names) {
    public long end() {
        return start + length;
    }
}
