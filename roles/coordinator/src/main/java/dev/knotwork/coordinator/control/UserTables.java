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

    synchronized void put(Change.Row row) {
        table(row.table()).put(row.key(), row);
    }

    synchronized <T> Optional<T> find(String table, String key, Class<T> type) {
        return Optional.ofNullable(table(table).get(key)).map(row -> Json.read(row.json(), type));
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
