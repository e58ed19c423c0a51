package dev.knotwork.json;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The Python values that an earlier release read as other Java values than this one does. Its first answers for those have
 * other keys. Any further change of a reading must be added here.
 */
final class Rereadings {
    /** Around an array: it is a set whose order Python draws at each start, and which the client has sorted. */
    static final String SORTED = "@sorted";

    private Rereadings() {}

    /** What an earlier release did otherwise with this JSON, and how to reach its answers; or null if none did. */
    static @Nullable String of(@Nullable Object json, @Nullable Object value) {
        return switch (value) {
            case String text
            when text.endsWith(ScalarJson.UNNAMED_ZONE) && text.matches("\\d{4}-\\d\\d-\\d\\dT.*") ->
                "passed a time whose zone has no name without \"[unnamed]\". To get such an answer, pass its isoformat()";
            case OffsetDateTime time
            when json instanceof String text && hasOtherOffsetInJava(text, time) ->
                "gave " + text + " the offset that Java's rules have for its zone. To get such an answer, take the zone"
                        + " from zoneinfo";
            case Map<?, ?> _
            when json instanceof List<?> items && isIndexedPairs(items) ->
                "read pairs in a Series, a frame or a named tuple as a map's keys and values. To get such an answer,"
                        + " pass a list of the pairs";
            case SortedSet<?> _, EnumSet<?> _ -> null;
            case null, default ->
                json instanceof List && ArgumentReading.around(json, SORTED) != null
                        ? "passed a set in the order that Python happened to give it"
                        : null;
        };
    }

    private static boolean hasOtherOffsetInJava(String text, OffsetDateTime time) {
        try {
            return text.endsWith("]") && !ZonedDateTime.parse(text).getOffset().equals(time.getOffset());
        } catch (DateTimeException _) {
            return false; // Java has no zone of that name.
        }
    }

    private static boolean isIndexedPairs(List<?> items) {
        return ArgumentReading.around(items, JsonReader.INDEX) != null
                && !items.isEmpty()
                && items.stream().allMatch(item -> item instanceof List<?> pair && pair.size() == 2);
    }
}
