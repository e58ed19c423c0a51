package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Layout.Slot;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a program's writes to shared state go through, and notes their fields, so that one error can name them all. It
 * spoils the program's classes, so it is only for a loader whose results are thrown away.
 */
public final class Survey {
    private volatile @Nullable Map<String, String> met;

    Survey() {}

    public void begin() {
        met = new ConcurrentHashMap<>();
    }

    /** The fields that were written since it began, such as {@code org.lib.Table.rows}, each with the place of a write. */
    public Map<String, String> fields() {
        Map<String, String> known = met;
        return known == null ? Map.of() : new TreeMap<>(known);
    }

    boolean lets(Slot field, Writer writer) {
        Map<String, String> known = met;
        if (known != null && !known.containsKey(field.fullName())) {
            known.put(field.fullName(), writer.place());
        }
        return known != null;
    }
}
