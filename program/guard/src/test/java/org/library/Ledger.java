package org.library;

import java.util.HashMap;
import java.util.Map;

/** A third party's mutable object, whose changes look like the filling of a cache. */
public final class Ledger implements Editable {
    private final Map<String, String> entries = new HashMap<>(Map.of("rate", "1"));
    private final String[] seats = new String[1];
    private String opener;
    private String title;

    private String store(String key, String value, int depth) {
        return depth == 0 ? entries.put(key, value) : store(key, value, depth - 1);
    }

    public String set(String key, String value) {
        return store(key, value, 8);
    }

    @Override
    public Editable with(String key, String value) {
        store(key, value, 8);
        return this;
    }

    public String bump(String key) {
        return store(key, entries.get(key) + "0", 0);
    }

    public String open(String name) {
        if (opener == null) {
            opener = name.strip();
        }
        return opener;
    }

    public String seat(String name) {
        if (seats[0] == null) {
            seats[0] = name;
        }
        return seats[0];
    }

    public String heading(String suffix) {
        if (title == null) {
            title = "Ledger".repeat(2);
        }
        return title + suffix;
    }

    public String upperCase(String key) {
        store(key, key.toUpperCase(java.util.Locale.ROOT), 8);
        return entries.get(key);
    }
}
