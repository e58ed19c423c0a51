package dev.knotwork.json;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One reading of a call's arguments. It decides which of their objects are one and the same. */
final class ArgumentReading {
    private static final ScopedValue<ArgumentReading> CURRENT = ScopedValue.newInstance();

    /** After the label, it names the member that gives a dict's keys which are no strings. */
    private static final String KEYS = "-keys";

    private static final Set<String> IN_WRAPPER = Set.of(
            ClassJson.ELEMENTS,
            SharedJson.ID,
            SharedJson.LIKE,
            SharedJson.ORDERED,
            JsonReader.CONSTANT,
            SharedJson.SHAPE,
            Rereadings.SORTED,
            JsonReader.INDEX,
            JsonReader.INDEX_FIRST,
            JsonReader.SPARE);

    /** The JDK leaves open whether two of these are one. */
    private static final Pattern VALUE_BASED =
            Pattern.compile("java\\.util\\.(ImmutableCollections|Collections\\$Empty).*");

    private record Read(Object json, Object object) {}

    /** A first answer must go on being found, so such a function's arguments are built as they always were. */
    private final boolean keepsKeys;

    private final @Nullable String label;
    private final ValueJson values;
    private final IdentityHashMap<Object, Object> labels = new IdentityHashMap<>();

    /** The objects that have been read under each id or label. There are several if some were edited. */
    private final Map<Object, List<Read>> named = new HashMap<>();

    private final IdentityHashMap<Object, Map<?, ?>> keys = new IdentityHashMap<>();
    private final IdentityHashMap<Object, Map<String, Object>> marks = new IdentityHashMap<>();
    private final IdentityHashMap<Object, Map<Object, Object>> wrappers = new IdentityHashMap<>();

    private final Set<Object> withParts = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The classes of the objects that this reading has made one or constant, where a first answer gets copies. */
    final Set<Class<?>> joined = new LinkedHashSet<>();

    /** Null unless it keeps keys, and has met one of the {@link Rereadings}. */
    @Nullable
    String rereading;

    final Twins twins = new Twins();

    /** Like objects with one of these {@linkplain Twins#likeness likenesses} are read as one. */
    private Set<Object> merged = Set.of();

    /** @param label the member by which the client marks an object that it passes twice, or null if it does not say */
    ArgumentReading(ValueJson values, @Nullable String label, boolean keepsKeys) {
        this.values = values;
        this.label = label;
        this.keepsKeys = keepsKeys;
    }

    /** A reading that takes for one all the objects that may be. */
    static ArgumentReading merging(ValueJson values, Set<Object> likenesses) {
        ArgumentReading reading = new ArgumentReading(values, null, false);
        reading.merged = likenesses;
        return reading;
    }

    boolean hasLabels() {
        return label != null;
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

    static void noteRead(@Nullable Object json, @Nullable Object value) {
        if (keepsKeys() && current().rereading == null) {
            current().rereading = Rereadings.of(json, value);
        }
    }

    <T extends @Nullable Object> T during(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** Reads the next argument. */
    @Nullable
    Object argument(@Nullable Object tree, Function<@Nullable Object, @Nullable Object> reader) {
        Object value = reader.apply(bare(tree));
        twins.endArgument();
        return value;
    }

    /** Takes the labels and the wrappers out of a tree. */
    @SuppressWarnings("unchecked")
    private @Nullable Object bare(@Nullable Object tree) {
        if (tree instanceof List<?> list) {
            ((List<@Nullable Object>) list).replaceAll(this::bare);
        }
        if (!(tree instanceof Map<?, ?> members)) {
            return tree;
        }
        Object name = label == null ? null : members.remove(label);
        if (label != null && members.remove(label + KEYS) instanceof Map<?, ?> given) {
            keys.put(members, given);
        }
        ((Map<?, @Nullable Object>) members).replaceAll((_, part) -> bare(part));
        if (members.get(SharedJson.PARTS) instanceof Map<?, ?> parts
                && !parts.isEmpty()
                && parts.values().stream().allMatch(SharedJson::isMarksOfPart)) {
            members.remove(SharedJson.PARTS);
            withParts.add(members);
            // A wrapper that the user has put around the field decides.
            parts.forEach((field, marks) -> {
                if (members.get(field) instanceof List || members.get(field) instanceof Map) {
                    wrappers.putIfAbsent(members.get(field), new HashMap<>((Map<?, ?>) marks));
                }
            });
        }
        Object inner = members.get(ClassJson.ELEMENTS);
        Object bare = members;
        if (inner != null
                && !keys.containsKey(members)
                && (name != null || members.size() > 1)
                && IN_WRAPPER.containsAll(members.keySet())) {
            wrappers.computeIfAbsent(inner, _ -> new HashMap<>(2)).putAll(members);
            bare = inner;
        }
        if (name != null) {
            labels.putIfAbsent(bare, name);
        }
        return bare;
    }

    /** Whether a member of this JSON was taken for the marks of its fields. */
    static boolean hadParts(Object json) {
        return isUnderWay() && current().withParts.contains(json);
    }

    /** A member of the wrapper that was around this JSON. */
    static @Nullable Object around(@Nullable Object json, String member) {
        return isUnderWay() ? current().wrappers.getOrDefault(json, Map.of()).get(member) : null;
    }

    /** An earlier object that this JSON stands for too, or else this one. One label may be read as several types. */
    static @Nullable Object identified(@Nullable Object json, @Nullable Object made) {
        if (made == null || !(json instanceof Map || json instanceof List) || !isUnderWay()) {
            return made;
        }
        ArgumentReading reading = current();
        if (json instanceof Map<?, ?> members && SharedJson.isOrdinary(made) && !reading.wrappers.containsKey(json)) {
            return reading.identified(json, members, made);
        }
        if (!SharedJson.isWrapped(made.getClass())) {
            return made;
        }
        Map<?, ?> wrapper = reading.wrappers.getOrDefault(json, Map.of());
        return reading.identified(
                json,
                wrapper,
                wrapper.get(SharedJson.ID) instanceof String id
                        ? unwrapped(json, reading.withId(id, json, made), made)
                        : made);
    }

    /**
     * The object that a wrapper stands for. Earlier releases printed no wrappers, so a first answer gets the copy, unless
     * the user has named it.
     */
    @SuppressWarnings("ReferenceEquality")
    static Object unwrapped(@Nullable Object json, Object meant, Object copy) {
        if (meant == copy || SharedJson.isUsers(around(json, SharedJson.ID))) {
            return meant;
        }
        current().joined.add(meant.getClass());
        return keepsKeys() ? copy : meant;
    }

    private Object identified(Object json, Map<?, ?> given, Object made) {
        Object object = labelled(json, made);
        if (label == null && !given.containsKey(JsonReader.CONSTANT) && !SharedJson.isUsers(given.get(SharedJson.ID))) {
            Object likeness = merged.isEmpty() ? null : Twins.likeness(json, object);
            if (likeness != null && merged.contains(likeness)) {
                object = first(likeness, json, object, false);
            }
            twins.part(json, object, given.containsKey(SharedJson.LIKE));
        }
        return object;
    }

    @SuppressWarnings("ReferenceEquality")
    private Object labelled(Object json, Object made) {
        Object name = labels.get(json);
        if (name == null) {
            return made;
        }
        Object first = keepsKeys ? made : first(name, json, made, false);
        if (first != made) {
            joined.add(made.getClass());
        }
        return marked(first, Objects.requireNonNull(label), name);
    }

    /** An earlier object with this id and the same content, or else this one. */
    Object withId(String id, Object json, Object made) {
        return marked(first(id, json, made, true), SharedJson.ID, id);
    }

    private Object marked(Object object, String member, Object name) {
        marks.computeIfAbsent(object, _ -> new LinkedHashMap<>(2)).putIfAbsent(member, name);
        return object;
    }

    private Object first(Object name, Object json, Object made, boolean trustsJson) {
        List<Read> earlier = named.computeIfAbsent(name, _ -> new ArrayList<>(1));
        for (Read read : earlier) {
            if (read.object.getClass() == made.getClass()
                    && ((trustsJson && read.json.equals(json)) || values.same(read.object, made))) {
                return read.object;
            }
        }
        earlier.add(new Read(json, made));
        return made;
    }

    /** The members by which the client knows each of its objects again, if a result holds it. */
    Map<String, Object> marksOf(Object object) {
        Map<String, Object> found = marks.getOrDefault(object, Map.of());
        return found.isEmpty() || !SharedJson.isWrapped(object.getClass()) || wraps(object.getClass())
                ? found
                : Map.of();
    }

    /** Whether the result gives such arrays or collections their marks. A client with labels hides the wrappers. */
    boolean wraps(Class<?> type) {
        return (label != null && !VALUE_BASED.matcher(type.getName()).matches()) || values.mayBeCompared.test(type);
    }

    /** A result that holds several like objects passes on the doubt whether they are one. */
    void markDoubts(Predicate<Object> isInResult) {
        twins.doubts(isInResult, _ -> true).stream()
                .filter(doubt -> values.mayBeCompared.test(doubt.type()))
                .forEach(doubt -> doubt.objects().forEach(object -> marked(object, SharedJson.LIKE, true)));
    }

    /**
     * The keys that were no strings for the client, by the names that JSON gave them. Only a null is among them if the
     * declared class says how to read a name.
     */
    static Map<?, ?> keysOf(Map<?, ?> members, Class<?> declared) {
        boolean isOpen = declared.isAssignableFrom(String.class) ? declared != String.class : declared == Number.class;
        Map<?, ?> keys = isUnderWay() ? current().keys.getOrDefault(members, Map.of()) : Map.of();
        if (declared == String.class && keys.containsKey("NaN")) {
            throw new JsonMismatch("a dict has the key NaN, which is no String. Use None for a missing key");
        }
        if (!isOpen) {
            keys = keys.containsKey("null") ? Collections.singletonMap("null", null) : Map.of();
        }
        if (!keys.isEmpty() && keepsKeys()) {
            throw new JsonMismatch("a dict has "
                    + (isOpen ? "keys that are no strings, and their class is not declared" : "the key None")
                    + ". This function"
                    + " can reach a first answer, which earlier releases saved as if they were strings. Pass"
                    + " [\"java.util.LinkedHashMap\", [[key, value], ...]], or strings to reach such an answer");
        }
        return keys;
    }
}
