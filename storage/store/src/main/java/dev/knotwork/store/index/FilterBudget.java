package dev.knotwork.store.index;

import dev.knotwork.store.base.StoreLocks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the filters that are kept in memory. Every search asks each filter of its partition once, whatever its size,
 * so the smallest spare the most reads for their bytes. The next smallest are mapped. Only the merging thread uses it.
 */
final class FilterBudget {
    private final StoreLocks guard;
    private final long bytes;
    private final long mappedBytes;

    FilterBudget(StoreLocks guard, long bytes) {
        this(guard, bytes, 0);
    }

    FilterBudget(StoreLocks guard, long bytes, long mappedBytes) {
        this.guard = guard;
        this.bytes = bytes;
        this.mappedBytes = mappedBytes;
    }

    /** Drops the filters that no longer fit, and loads a piece of one that does. Returns whether there was one. */
    boolean share(List<IndexRun> runs) throws IOException {
        List<RunFilter> wanted = new ArrayList<>();
        long used = 0;
        long mapped = 0;
        for (RunFilter filter : runs.stream()
                .map(IndexRun::filter)
                .sorted(Comparator.comparingLong(RunFilter::bytes))
                .toList()) {
            // The margin keeps a large filter from being loaded and dropped in turn as small ones come and go.
            long limit = filter.hasMemory() ? bytes : bytes - bytes / 8;
            if (used + filter.bytes() <= limit) {
                used += filter.bytes();
                wanted.add(filter);
            } else if (filter.hasMemory()) {
                filter.unload(guard);
            }
            boolean map = !filter.isInMemory() && mapped + filter.bytes() <= mappedBytes;
            mapped += map ? filter.bytes() : 0;
            filter.setMapped(map, guard);
        }
        for (RunFilter filter : wanted) {
            if (!filter.isInMemory()) {
                filter.loadPiece(guard);
                return true;
            }
        }
        return false;
    }
}
