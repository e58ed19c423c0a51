package dev.knotwork.code.statics;

import dev.knotwork.code.inputs.ClientOrders;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of the keys in a field's hash tables, which follows its digest as in {@code digest^order.changes}. It can
 * differ although the client has changed nothing, if an initializer fills a table from a {@code Map.of}.
 *
 * @param changes how often keys have come and gone, as far as the tables count that
 */
record TableOrder(String order, String changes) {
    static final String MARK = "^";

    private static final Pattern TEXT = Pattern.compile("\\^(\\w+)\\.(-?\\d+)");

    static String textOf(Fingerprint.Taken taken) {
        int changes = fieldsOf(taken.tables(), "modCount")
                .mapToInt(count -> count instanceof Integer number ? number : 0)
                .sum();
        return taken.tables().isEmpty()
                ? ""
                : MARK + Long.toUnsignedString(taken.order(), Character.MAX_RADIX) + "." + changes;
    }

    static TableOrder in(String digest) {
        Matcher found = TEXT.matcher(digest);
        return found.find() ? new TableOrder(found.group(1), found.group(2)) : new TableOrder("", "");
    }

    static String without(String digest) {
        return TEXT.matcher(digest).replaceFirst("");
    }

    /** On a worker: the notes which say that one of these tables has been gone through. */
    static Stream<String> notesOf(List<Object> tables) {
        return fieldsOf(tables, "table")
                .flatMap(field -> field instanceof Object[] buckets ? Stream.of(ClientOrders.noteOf(buckets)) : null);
    }

    private static Stream<@Nullable Object> fieldsOf(List<Object> tables, String name) {
        Pattern wanted = Pattern.compile(name);
        return tables.stream().flatMap(table -> {
            try {
                return JdkContents.fieldsOf(table, wanted).stream();
            } catch (Throwable e) {
                throw new Contents.Unreadable(table.getClass(), e);
            }
        });
    }
}
