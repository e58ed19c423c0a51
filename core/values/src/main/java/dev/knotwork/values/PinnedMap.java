package dev.knotwork.values;

import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A concurrent map that virtual threads share with their carriers or their scheduler. A change locks a bin, so those
 * threads may change it only by the methods here, which are {@link Pinned}.
 */
public final class PinnedMap<K, V> extends ConcurrentHashMap<K, V> {
    private static final long serialVersionUID = 1;

    public static <E> Set<E> newSet() {
        return Collections.newSetFromMap(new PinnedMap<>());
    }

    @Override
    public @Nullable V put(K key, V value) {
        Pinned.begin();
        try {
            return super.put(key, value);
        } finally {
            Pinned.end();
        }
    }

    @Override
    public @Nullable V putIfAbsent(K key, V value) {
        Pinned.begin();
        try {
            return super.putIfAbsent(key, value);
        } finally {
            Pinned.end();
        }
    }

    @Override
    public @Nullable V remove(Object key) {
        Pinned.begin();
        try {
            return super.remove(key);
        } finally {
            Pinned.end();
        }
    }

    @Override
    public boolean remove(Object key, Object value) {
        Pinned.begin();
        try {
            return super.remove(key, value);
        } finally {
            Pinned.end();
        }
    }

    @Override
    public V computeIfAbsent(K key, Function<? super K, ? extends V> make) {
        Pinned.begin();
        try {
            return super.computeIfAbsent(key, make);
        } finally {
            Pinned.end();
        }
    }

    @Override
    public V compute(K key, BiFunction<? super K, ? super @Nullable V, ? extends V> make) {
        Pinned.begin();
        try {
            return super.compute(key, make);
        } finally {
            Pinned.end();
        }
    }
}
