package dev.knotwork.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object with an identity that occurs twice is written whole each time, with an id by which it is read as one. An array
 * or a collection has no place for such a mark, so it gets a wrapper, but only where a function could see the difference.
 */
final class SharedJson {
    static final String ID = "@id";

    /** Marks like objects of two arguments, which may have been one. */
    static final String LIKE = "@like";

    /** Marks a hash table whose order a new one would not repeat. */
    static final String ORDERED = "@ordered";

    /** Has the marks of an object's fields by their names, so that the fields themselves stay plain. */
    static final String PARTS = "@parts";

    /** Tells a client with labels what an array or an object stands for, where its JSON could be something else. */
    static final String SHAPE = "@shape";

    enum Shape {
        /** {@code [CLASS, JSON]}. */
        NAMED,
        /** A map as {@code [[key, value], ...]}. */
        PAIRS,
        /** A map that has a key which looks like a mark. */
        ENTRIES
    }

    private record Field(Map<String, @Nullable Object> holder, String name, BooleanSupplier keepsWrapper) {}

    private static final Pattern PRINTED_ID = Pattern.compile("[0-9a-f]{9,16}-[0-9]+");

    private final IdentityHashMap<Object, List<Map<String, @Nullable Object>>> occurrences = new IdentityHashMap<>();
    private final List<List<Map<String, @Nullable Object>>> repeated = new ArrayList<>();
    private final IdentityHashMap<Object, Map<String, @Nullable Object>> wrappers = new IdentityHashMap<>();
    private final List<Field> fields = new ArrayList<>();
    private final IdentityHashMap<Object, Shape> shapes = new IdentityHashMap<>();
    private Predicate<Object> isUnnamed = _ -> false;
    private boolean marksShapes;

    /** Whether its marks go in a wrapper. */
    static boolean isWrapped(Class<?> type) {
        return type.isArray() || type == Object.class || (ClassJson.isContainer(type) && !type.isRecord());
    }

    static String howToName(Class<?> type) {
        return isWrapped(type) ? " Write each as {\"" + ID + "\":\"NAME\",\"" + ClassJson.ELEMENTS + "\":...}." : "";
    }

    /** The marks around a part of the tree. It is printed bare while there are none. */
    Map<String, @Nullable Object> wrapperOf(Object tree) {
        return wrappers.computeIfAbsent(tree, _ -> new LinkedHashMap<>());
    }

    /** Whether it is neither the JDK's nor a record, so that a function may be able to tell it from its copy. */
    static boolean isOrdinary(Object value) {
        return !JsonContainers.isStandard(value.getClass()) && !value.getClass().isRecord();
    }

    /** Whether the user has said which object it is. An id that was printed says so only within its own result. */
    static boolean isUsers(@Nullable Object id) {
        return id instanceof String name && !PRINTED_ID.matcher(name).matches();
    }

    boolean holds(Object value) {
        return occurrences.containsKey(value);
    }

    /** Gives these objects no ids, however often they are written. */
    void leaveUnnamed(Predicate<Object> objects) {
        isUnnamed = objects;
    }

    void markShapes() {
        marksShapes = true;
    }

    Object shaped(Object tree, Shape shape) {
        if (marksShapes) {
            shapes.put(tree, shape);
        }
        return tree;
    }

    void written(Object value, Map<String, @Nullable Object> members, Predicate<Object> hasIdentity) {
        if (isOrdinary(value) || isWrapped(value.getClass())) {
            List<Map<String, @Nullable Object>> all = occurrences.computeIfAbsent(value, _ -> new ArrayList<>(1));
            all.add(members);
            if (all.size() == 2 && !isUnnamed.test(value) && hasIdentity.test(value)) {
                repeated.add(all);
            }
        }
    }

    /** Notes a field that holds an array or a collection. Its marks go beside it, unless it keeps its wrapper. */
    void field(Map<String, @Nullable Object> holder, String name, BooleanSupplier keepsWrapper) {
        fields.add(new Field(holder, name, keepsWrapper));
    }

    @SuppressWarnings("unchecked")
    private void moveMarksBesideFields() {
        for (Field field : fields) {
            Object tree = field.holder.get(field.name);
            Map<String, @Nullable Object> marks = wrappers.get(tree);
            if (isMarksOfPart(marks) && !field.keepsWrapper.getAsBoolean()) {
                Object parts = field.holder.computeIfAbsent(PARTS, _ -> new LinkedHashMap<>());
                ((Map<String, @Nullable Object>) Objects.requireNonNull(parts)).put(field.name, wrappers.remove(tree));
            }
        }
    }

    static boolean isMarksOfPart(@Nullable Object tree) {
        return tree instanceof Map<?, ?> marks
                && marks.size() == 1
                && (marks.containsKey(ID) || marks.containsKey(JsonReader.CONSTANT));
    }

    /** An id has a digest of the whole value, so that the same value prints alike, and no other has that id. */
    String print(@Nullable Object tree, Function<Object, Map<String, Object>> marks) throws IOException {
        if (!repeated.isEmpty()) {
            number("");
            number(Long.toHexString(Key.ofContent(JsonText.print(tree, wrappers).getBytes(UTF_8))
                            .low()) + "-");
        }
        occurrences.forEach((object, all) -> all.forEach(members -> members.putAll(marks.apply(object))));
        moveMarksBesideFields();
        shapes.forEach((part, shape) -> wrapperOf(part).put(SHAPE, shape.name()));
        return JsonText.print(tree, wrappers);
    }

    private void number(String prefix) {
        for (int i = 0; i < repeated.size(); i++) {
            String id = prefix + i;
            repeated.get(i).forEach(members -> members.put(ID, id));
        }
    }
}
