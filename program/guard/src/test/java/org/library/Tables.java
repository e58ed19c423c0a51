package org.library;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A third party's class with registries, settings and two counters, of which the tests vouch for one. */
public final class Tables {
    private static final Map<String, String> ENTRIES = new ConcurrentHashMap<>();
    private static final Map<String, String> ALIASES = new HashMap<>();
    private static final AtomicReference<String> ZONE = new AtomicReference<>();
    private static final Splitter SPLITTER = new Splitter();
    private static int lookups;
    private static int tickets;

    /** The library sets it up again before each use. */
    public static final class Splitter {
        final Executor executor = Runnable::run;
        int threshold;

        public Splitter threshold(int rows) {
            threshold = rows;
            return this;
        }
    }

    /** A collection of the library's own make, which is safe for threads. */
    public static final class Pairs extends AbstractMap<String, Integer> {
        private final Map<String, Integer> entries = new HashMap<>();

        public synchronized Integer getIfAbsentPut(String key, Supplier<Integer> value) {
            return entries.computeIfAbsent(key, _ -> value.get());
        }

        @Override
        public Set<Entry<String, Integer>> entrySet() {
            return entries.entrySet();
        }
    }

    private Tables() {}

    public static int product(int a, int b) {
        SPLITTER.threshold(8).executor.execute(() -> {});
        return a * b;
    }

    public static String zone() {
        ZONE.compareAndSet(null, "UTC");
        return ZONE.get();
    }

    public static void setZone(String zone) {
        ZONE.set(zone);
    }

    public static String alias(String name) {
        return ALIASES.computeIfAbsent(name, String::strip);
    }

    public static void addAlias(String name, String alias) {
        ALIASES.put(name, alias);
    }

    public static void register(String name, String value) {
        ENTRIES.put(name, value);
    }

    public static String lookUp(String name) {
        lookups++;
        return ENTRIES.getOrDefault(name, lookups > 0 ? "none" : "");
    }

    public static synchronized int ticket() {
        return ++tickets;
    }
}
