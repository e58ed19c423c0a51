package dev.knotwork.guard.runtime;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where the entries of one shared cache came from. To forget that costs a load, and never an answer. */
final class CacheLedger {
    /** @param loader the {@link Likeness#hashOf hash} of the loader that gave this value */
    record Origin(long loader, WeakReference<Object> value) {}

    /** One key. Whoever changes its entry holds its lock, and so knows that what the cache then gives is their own. */
    static final class Line {
        final ReentrantLock lock = new ReentrantLock();
        volatile @Nullable Origin origin;
    }

    /** Holds a cache or a weak key by its identity, and not alive. */
    private static final class Handle extends WeakReference<Object> {
        private final int hash;

        Handle(Object cache, @Nullable ReferenceQueue<Object> queue) {
            super(cache, queue);
            hash = System.identityHashCode(cache);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            Object cache = get();
            return other == this || (cache != null && other instanceof Handle handle && handle.refersTo(cache));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private static final int FEWEST_SWEPT = 64;

    /** The lines keep keys alive that the cache has evicted, so their number has a bound of its own. */
    private static final int MOST_LINES = 1 << 20;

    /** The entries that class initializers have put there, which are the same in every process, by {@link #tagOf tag}. */
    final Map<Object, Object> fixed = new ConcurrentHashMap<>();

    /** For the tags of the keys that {@code main} has loaded, its {@link StaticState#defaults} at the time. */
    private final Map<Object, Object> loadedUnder = new ConcurrentHashMap<>();

    /** The defaults of all those loads, or a token that is none if they have differed. */
    private volatile @Nullable Object allLoadedUnder;

    /** The static fields that lead to the cache, once they have been searched for. */
    volatile @Nullable Set<String> roots;

    /** How often calls have invalidated entries. */
    final AtomicLong removals = new AtomicLong();

    private final boolean hasWeakKeys;

    /** The fields that lead to the cache, once they have been searched for. */
    volatile @Nullable List<Layout.Slot> path;

    private final Map<Object, Line> lines = new ConcurrentHashMap<>();
    private volatile int sweepAt = FEWEST_SWEPT;

    private CacheLedger(Map<Object, Object> cache) {
        hasWeakKeys = hasWeakKeys(cache);
        cache.forEach((key, value) -> fixed.put(tagOf(key), value));
    }

    /** Guava keeps that in a field, and Caffeine in the first letter of a generated class's name. */
    private static boolean hasWeakKeys(Object cache) {
        return cache.getClass().getName().startsWith("com.github.benmanes.caffeine.cache.W")
                || Layout.of(cache.getClass()).declared().stream()
                        .anyMatch(field -> field.fullName().endsWith(".keyStrength")
                                && field.valueIn(cache) instanceof Enum<?> strength
                                && strength.name().equals("WEAK"));
    }

    /** What stands for a key in a hash table. Both libraries compare weak keys by their identity. */
    Object tagOf(Object key) {
        return hasWeakKeys ? new Handle(key, null) : key;
    }

    static @Nullable Object keyOf(Object tag) {
        return tag instanceof Handle handle ? handle.get() : tag;
    }

    static boolean holds(Map<Object, Object> cache, Object tag) {
        Object key = keyOf(tag);
        return key != null && cache.containsKey(key);
    }

    /** The ledgers of one program. Each is opened before the first use of its cache after that has become shared. */
    static final class All {
        private final Map<Handle, CacheLedger> ledgers = new ConcurrentHashMap<>();
        private final ReferenceQueue<Object> gone = new ReferenceQueue<>();

        @SuppressWarnings("unchecked")
        void forEach(BiConsumer<Map<Object, Object>, CacheLedger> visitor) {
            ledgers.forEach((handle, ledger) -> {
                if (handle.get() instanceof Map<?, ?> cache) {
                    visitor.accept((Map<Object, Object>) cache, ledger);
                }
            });
        }

        boolean isEmpty() {
            return ledgers.isEmpty();
        }

        CacheLedger of(Map<Object, Object> cache) {
            CacheLedger known = ledgers.get(new Handle(cache, null));
            if (known != null) {
                return known;
            }
            for (Reference<?> dead = gone.poll(); dead != null; dead = gone.poll()) {
                ledgers.remove((Handle) dead);
            }
            return ledgers.computeIfAbsent(new Handle(cache, gone), _ -> new CacheLedger(cache));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    synchronized void noteLoad(Map<Object, Object> cache, Object key, Object defaults) {
        if (loadedUnder.size() > nextSweep(cache.size())) {
            loadedUnder.keySet().removeIf(tag -> !holds(cache, tag));
        }
        loadedUnder.put(tagOf(key), defaults);
        allLoadedUnder = allLoadedUnder == null || allLoadedUnder == defaults ? defaults : this;
    }

    @SuppressWarnings("ReferenceEquality")
    Map<Object, Object> loadedUnderOthers(Map<Object, Object> cache, Supplier<Object> defaults) {
        if (allLoadedUnder == null || allLoadedUnder == defaults.get()) {
            return Map.of();
        }
        Object now = defaults.get();
        Map<Object, Object> entries = new HashMap<>();
        // A look-up would count as a use of the entry.
        cache.forEach((key, value) -> {
            if (loadedUnder.getOrDefault(tagOf(key), now) != now) {
                entries.put(key, value);
            }
        });
        return entries;
    }

    /** The origin of the value that the cache has now for a key, if that is known. */
    @Nullable
    Origin originOf(Object key, @Nullable Object value) {
        Line line = lines.get(tagOf(key));
        Origin origin = line == null ? null : line.origin;
        return value != null && origin != null && origin.value.refersTo(value) ? origin : null;
    }

    @SuppressWarnings({"LockNotBeforeTry", "ReferenceEquality"})
    Line lock(Map<Object, Object> cache, Object key) {
        if (lines.size() > sweepAt) {
            sweep(cache);
        }
        Object tag = tagOf(key);
        while (true) {
            Line line = lines.computeIfAbsent(tag, _ -> new Line());
            line.lock.lock();
            if (lines.get(tag) == line) {
                return line;
            }
            line.lock.unlock();
        }
    }

    private void sweep(Map<Object, Object> cache) {
        boolean isFull = lines.size() > MOST_LINES;
        sweepAt = Integer.MAX_VALUE;
        lines.forEach((key, line) -> {
            if ((isFull || !holds(cache, key)) && !line.lock.isHeldByCurrentThread() && line.lock.tryLock()) {
                try {
                    lines.remove(key, line);
                } finally {
                    line.lock.unlock();
                }
            }
        });
        sweepAt = Math.min(MOST_LINES, nextSweep(lines.size()));
    }

    /** The size at which a table that follows a cache next drops the keys which that has evicted. */
    static int nextSweep(int size) {
        return 2 * size + FEWEST_SWEPT;
    }
}
