package dev.knotwork.cli.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One reading of a call's arguments. It decides which of their objects are one and the same. */
final class ArgumentReading {
    private static final ScopedValue<ArgumentReading> CURRENT = ScopedValue.newInstance();

    /** After the label, it names the member that gives a dict's keys which are no strings. */
    private static final String KEYS = "-keys";

    private record Read(Map<?, ?> json, Object object) {}

    /** A first answer must go on being found, so such a function's arguments are built as they always were. */
    private final boolean keepsKeys;

    private final @Nullable String label;
    private final BiPredicate<@Nullable Object, @Nullable Object> same;
    private final IdentityHashMap<Object, Object> labels = new IdentityHashMap<>();

    /** The objects that have been read under each id or label. There are several if some were edited. */
    private final Map<Object, List<Read>> named = new HashMap<>();

    private final IdentityHashMap<Object, Map<?, ?>> keys = new IdentityHashMap<>();
    private final IdentityHashMap<Object, Map<String, Object>> marks = new IdentityHashMap<>();
    final Twins twins = new Twins();

    /** Like objects with one of these {@linkplain Twins#likeness likenesses} are read as one. */
    private Set<Object> merged = Set.of();

    /** @param label the member by which the client marks an object that it passes twice, or null if it does not say */
    ArgumentReading(ValueJson values, @Nullable String label, boolean keepsKeys) {
        this.same = values::same;
        this.label = label;
        this.keepsKeys = keepsKeys;
    }

    /** A reading that takes for one all the objects that may be. */
    static ArgumentReading merging(ValueJson values, Set<Object> likenesses) {
        ArgumentReading reading = new ArgumentReading(values, null, false);
        reading.merged = likenesses;
        return reading;
    }

    static boolean isUnderWay() {
        return CURRENT.isBound();
    }

    static ArgumentReading current() {
        return CURRENT.get();
    }

    static boolean keepsKeys() {
        return isUnderWay() && current().keepsKeys;
    }

    <T extends @Nullable Object> T during(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** Reads the next argument. */
    @Nullable
    Object argument(@Nullable Object tree, Supplier<@Nullable Object> reader) {
        if (label != null) {
            takeLabels(tree);
        }
        Object value = reader.get();
        twins.argument(value);
        return value;
    }

    private void takeLabels(@Nullable Object tree) {
        if (tree instanceof Map<?, ?> members) {
            Object found = members.remove(label);
            if (found != null) {
                labels.put(members, found);
            }
            if (members.remove(label + KEYS) instanceof Map<?, ?> given) {
                keys.put(members, given);
            }
            members.values().forEach(this::takeLabels);
        } else if (tree instanceof List<?> list) {
            list.forEach(this::takeLabels);
        }
    }

    /** Is told of each item, key and value of a collection, an array or a map. */
    static void held(@Nullable Object json, @Nullable Object item) {
        if (json instanceof Map && isUnderWay()) {
            current().twins.item(item);
        }
    }

    /** An earlier object that this JSON stands for too, or else this one. One label may be read as several types. */
    static @Nullable Object identified(@Nullable Object json, @Nullable Object made) {
        if (made == null || !(json instanceof Map<?, ?> members) || !isUnderWay() || !SharedJson.isOrdinary(made)) {
            return made;
        }
        ArgumentReading reading = current();
        Object object = reading.labelled(members, made);
        if (!members.containsKey(JsonReader.CONSTANT) && !SharedJson.hasUsersId(members)) {
            Object likeness = reading.merged.isEmpty() ? null : Twins.likeness(members, object);
            if (likeness != null && reading.merged.contains(likeness)) {
                object = reading.first(likeness, members, object, false);
            }
            reading.twins.part(members, object);
        }
        return object;
    }

    private Object labelled(Map<?, ?> json, Object made) {
        Object name = labels.get(json);
        if (name == null) {
            return made;
        }
        Object first = keepsKeys ? made : first(name, json, made, false);
        return marked(first, Objects.requireNonNull(label), name);
    }

    /** An earlier object with this id and the same content, or else this one. */
    Object withId(String id, Map<?, ?> json, Object made) {
        return marked(first(id, json, made, true), SharedJson.ID, id);
    }

    private Object marked(Object object, String member, Object name) {
        marks.computeIfAbsent(object, _ -> new LinkedHashMap<>(2)).putIfAbsent(member, name);
        return object;
    }

    private Object first(Object name, Map<?, ?> json, Object made, boolean trustsJson) {
        List<Read> earlier = named.computeIfAbsent(name, _ -> new ArrayList<>(1));
        for (Read read : earlier) {
            if (read.object.getClass() == made.getClass()
                    && ((trustsJson && read.json.equals(json)) || same.test(read.object, made))) {
                return read.object;
            }
        }
        earlier.add(new Read(json, made));
        return made;
    }

    /** The members by which the client knows each of its objects again, if a result holds it. */
    Map<String, Object> marksOf(Object object) {
        return marks.getOrDefault(object, Map.of());
    }

    /**
     * The keys that were no strings for the client, by the names that JSON gave them. It is empty if the declared class
     * says how to read a name.
     */
    static Map<?, ?> keysOf(Map<?, ?> members, Class<?> declared) {
        boolean isOpen = declared.isAssignableFrom(String.class) ? declared != String.class : declared == Number.class;
        Map<?, ?> keys = isOpen && isUnderWay() ? current().keys.get(members) : null;
        if (keys != null && keepsKeys()) {
            throw new JsonMismatch("a dict has keys that are no strings, and their class is not declared. This function"
                    + " can reach a first answer, which earlier releases saved as if they were strings. Pass"
                    + " [\"java.util.LinkedHashMap\", [[key, value], ...]], or strings to reach such an answer");
        }
        return keys == null ? Map.of() : keys;
    }
}
