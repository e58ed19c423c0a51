package dev.knotwork.coordinator.shard;

import dev.knotwork.store.Sighting;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a shard has applied. */
public interface Results {
    /**
     * The saved value, or null if there is none.
     *
     * @throws UncheckedIOException if it cannot tell. The shard then stops leading.
     */
    byte @Nullable [] get(Key key);

    /** The chunk of content with this key, even a retired one, which {@link #get} does not find. */
    default byte @Nullable [] content(Key key) {
        return null;
    }

    /** How far forgetting has come. */
    default Marks marks() {
        return Marks.NONE;
    }

    /** How many results it holds. */
    long count();

    /** How many applied values have lost to an earlier one for the same key. It counts them as they are applied. */
    long losses();

    /**
     * Tests up to 64 keys together, which is much cheaper than looking each up.
     *
     * @throws UncheckedIOException as {@link #get} does
     */
    default Sighting screen(List<Key> keys) {

        long found = 0;
        for (int i = 0; i < keys.size(); i++) {
            found |= get(keys.get(i)) == null ? 0 : 1L << i;
        }
        return new Sighting(found, 0);
    }

    /** The threads on which to {@link #get} the keys that may be among the older results. */
    default Executor readers() {
        return Runnable::run;
    }
}
