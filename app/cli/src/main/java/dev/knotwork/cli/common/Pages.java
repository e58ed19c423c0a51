package dev.knotwork.cli.common;

import dev.knotwork.client.Session;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Reads a table that the control leader gives a page at a time. An empty page is the last. */
public final class Pages {
    private Pages() {}

    /** @param start what to ask for first. Each later query names the key of the last row. */
    public static <T> List<T> all(
            ClusterOptions cluster, Class<T[]> type, String verb, String start, Function<T, String> key) {
        List<T> rows = new ArrayList<>();
        try (Session session = Replies.connect(cluster)) {
            String after = start;
            while (Collections.addAll(rows, Replies.ask(session, type, verb, after))) {
                after = key.apply(rows.getLast());
            }
        }
        return rows;
    }
}
