package dev.knotwork.store.index;

/**
 * What a checkpoint records of one run of the index.
 *
 * @param oldest the least log position in it
 * @param outdated it has the filter of format 3, so {@link RunUpgrade} must rewrite it before it is used
 */
public record RunInfo(long id, int partition, long count, long oldest, boolean outdated) {
    /** The length of the part of its file that counts. */
    public long fileBytes() {
        return blockBytes() + (outdated ? 0 : FilterLines.count(count) * FilterLines.BYTES);
    }

    long blockBytes() {
        return Blocks.count(count) * Blocks.BYTES;
    }
}
