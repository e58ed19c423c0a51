package org.library;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A third party's class with a registry and two counters, of which the tests vouch for one. */
public final class Tables {
    private static final Map<String, String> ENTRIES = new ConcurrentHashMap<>();
    private static int lookups;
    private static int tickets;

    private Tables() {}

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
