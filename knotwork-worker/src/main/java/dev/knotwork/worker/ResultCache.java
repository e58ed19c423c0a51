package dev.knotwork.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Outcome;
import org.jspecify.annotations.Nullable;

/** The saved outcomes that this worker has seen of late. A saved value never changes, so none goes stale. */
final class ResultCache {
    /** An entry's own objects. Its bytes are counted three times over, to allow for a decoded copy. */
    private static final int ENTRY_BYTES = 160;

    private final Cache<Key, Outcome> cache = Caffeine.newBuilder()
            .maximumWeight(Heap.RESULT_CACHE_BYTES)
            .weigher((Key _, Outcome outcome) -> ENTRY_BYTES + 3 * outcome.bytes.length)
            .executor(Runnable::run)
            .build();

    @Nullable
    Outcome get(Key key) {
        return cache.getIfPresent(key);
    }

    void put(Key key, Outcome outcome) {
        cache.put(key, outcome);
    }
}
