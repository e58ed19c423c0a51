package dev.knotwork.json;

import static dev.knotwork.json.ClassJson.ELEMENTS;
import static dev.knotwork.json.ClassJson.TYPE;

import com.fasterxml.jackson.databind.JavaType;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A sorted map or set with a comparator of its own, which decides what it finds as well as its order. */
final class SortedJson {
    static final String COMPARATOR = "@comparator";

    private static final Map<String, Comparator<?>> NAMED = Map.of(
            "String.CASE_INSENSITIVE_ORDER", String.CASE_INSENSITIVE_ORDER, "reverseOrder", Comparator.reverseOrder());

    /** Stands for one that has no JSON, such as a lambda. The elements can still be printed. */
    private static final String UNKNOWN = "unknown";

    private SortedJson() {}

    /** @param order null if no comparator would make it find the same keys */
    static Object write(
            Class<?> kind, @Nullable Comparator<?> order, Object elements, JsonWriter writer, ClassJson classes) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        members.put(TYPE, kind.getName());
        members.put(COMPARATOR, order == null ? UNKNOWN : treeOf(order, writer, classes));
        members.put(ELEMENTS, elements);
        return members;
    }

    private static @Nullable Object treeOf(Comparator<?> order, JsonWriter writer, ClassJson classes) {
        for (Map.Entry<String, Comparator<?>> known : NAMED.entrySet()) {
            if (known.getValue().equals(order)) {
                return known.getKey();
            }
        }
        try {
            return writer.write(order, classes.type(Comparator.class));
        } catch (JsonMismatch _) {
            return UNKNOWN;
        }
    }

    static boolean isIn(Map<?, ?> members, Class<?> type) {
        return (type == TreeMap.class || type == TreeSet.class)
                && members.keySet().equals(Set.of(COMPARATOR, ELEMENTS));
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Object read(Map<?, ?> members, JavaType type, JsonReader reader, ClassJson classes) {
        Object tree = members.get(COMPARATOR);
        if (UNKNOWN.equals(tree)) {
            throw new JsonMismatch("it was sorted by a comparator that JSON cannot hold. Pass its \"" + ELEMENTS
                    + "\" alone if only their order matters, or write the comparator as a record");
        }
        Comparator order = tree instanceof String name && NAMED.containsKey(name)
                ? NAMED.get(name)
                : (Comparator) reader.read(tree, classes.type(Comparator.class));
        boolean isMap = type.hasRawClass(TreeMap.class);
        Object parts = reader.read(members.get(ELEMENTS), type.findSuperType(isMap ? Map.class : Collection.class));
        Object sorted = isMap ? new TreeMap(order) : new TreeSet(order);
        if (parts == null
                || JsonContainers.sizeOf(JsonContainers.fill(sorted, parts)) != JsonContainers.sizeOf(parts)) {
            throw new JsonMismatch("its " + ELEMENTS + " are null, or its comparator takes two of them for one");
        }
        return sorted;
    }
}
