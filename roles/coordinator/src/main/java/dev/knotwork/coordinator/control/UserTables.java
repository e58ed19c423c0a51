package dev.knotwork.coordinator.control;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The ledger's tables about users: their rights, their usage and the audit record. Any thread may call it. */
final class UserTables {
    private final Map<String, NavigableMap<String, Change.Row>> tables = new TreeMap<>();

    static Change.Row row(String table, String key, Object value) {
        return new Change.Row(table, key, Json.write(value));
    }

    static Change.Row removal(String table, String key) {
        return new Change.Row(table, key, new byte[0]);
    }

    synchronized void put(Change.Row row) {
        if (row.json().length == 0) {
            table(row.table()).remove(row.key());
        } else {
            table(row.table()).put(row.key(), row);
        }
    }

    /** So many of the rows whose keys come after this one, in the order of their keys. */
    synchronized <T> List<T> after(String table, String key, int most, Class<T> type) {
        return table(table).tailMap(key, false).values().stream()
                .limit(most)
                .map(row -> Json.read(row.json(), type))
                .toList();
    }

    <T> List<T> read(String table, Class<T> type) {
        return after(table, "", Integer.MAX_VALUE, type);
    }

    synchronized Optional<String> lastKey(String table) {
        return Optional.ofNullable(table(table).lastEntry()).map(Map.Entry::getKey);
    }

    synchronized List<Change.Row> all() {
        return tables.values().stream().flatMap(rows -> rows.values().stream()).toList();
    }

    private NavigableMap<String, Change.Row> table(String name) {
        return tables.computeIfAbsent(name, _ -> new TreeMap<>());
    }
}
