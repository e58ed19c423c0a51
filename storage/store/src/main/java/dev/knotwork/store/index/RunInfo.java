package dev.knotwork.store.index;

/**
 * What a checkpoint records of one run of the index.
 *
 * @param oldest the least log position in it
 */
public record RunInfo(long id, int partition, long count, long oldest) {
    public long fileBytes() {
        return Blocks.count(count) * Blocks.BYTES + RunFilter.fileBytes(count);
    }
}
