package dev.knotwork.store.log;

import dev.knotwork.store.base.Folder;
import java.nio.file.Path;

/**
 * What a checkpoint records of one file of the log.
 *
 * @param start the log position of its first byte
 * @param count how many records it holds that are not forgotten
 * @param newest the time of its last batch
 * @param names whether any of its records may name content
 * @param plain whether all its records are known to be {@linkplain Records#isPlain plain}
 * @param shared whether it was written as a file of the replicated log
 */
public record SegmentInfo(
        long start, long length, long count, long newest, boolean names, boolean plain, boolean shared) {
    public Path file(Folder folder) {
        return shared ? folder.sharedSegment(start) : folder.segment(start);
    }

    public long end() {
        return start + length;
    }

    long meanRecordBytes() {
        return length / Math.max(1, count);
    }
}
