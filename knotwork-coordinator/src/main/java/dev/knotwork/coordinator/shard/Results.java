package dev.knotwork.coordinator.shard;

import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/** What a shard has applied. */
public interface Results {
    /**
     * The saved value, or null if there is none.
     *
     * @throws UncheckedIOException if it cannot tell. The shard then stops leading.
     */
    byte @Nullable [] get(Key key);

    long count();
}
