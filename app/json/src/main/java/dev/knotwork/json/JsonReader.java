package dev.knotwork.json;

import static dev.knotwork.json.ClassJson.ELEMENTS;
import static dev.knotwork.json.ClassJson.TYPE;

import com.fasterxml.jackson.databind.JavaType;
import dev.knotwork.Codec;
import dev.knotwork.Ref;
import dev.knotwork.json.JsonText.Numeral;
import dev.knotwork.values.raw.RawObjects;
import dev.knotwork.values.show.ConstantNames;
import dev.knotwork.values.show.Preview;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Makes a value from a tree of JSON. It is strict, because a guess would give the answer to another question. */
final class JsonReader {
    /** The member that names the static field from which an object comes. */
    static final String CONSTANT = "@constant";

    /**
     * Around an array: a name or a key for each item, which count unless it is read as an array or a collection. Evenly
     * spaced whole numbers may be given as {@code {"start":0,"step":1}}.
     */
    static final String INDEX = "@index";

    /** Beside that: the first item is a frame's index, which an object gets only if its class has such a field. */
    static final String INDEX_FIRST = "@indexFirst";

    /** Beside that: members that an object gets only if its class has such fields. */
    static final String SPARE = "@spare";

    private static final int MOST_CHARS = 60;

    private final ClassJson classes;
    private final JodaJson joda;
    private final BiPredicate<@Nullable Object, @Nullable Object> same;

    private final ValueJson values;

    /** By a constant's name and type. Without it, each constant inside another would double the work. */
    private final Map<List<Object>, Object> uneditedCopies = new ConcurrentHashMap<>();

    JsonReader(ValueJson values) {
        this.values = values;
        this.classes = values.classes;
        this.joda = values.joda;
        this.same = values::same;
    }

    @Nullable
    Object read(@Nullable Object json, JavaType declared) {
        boolean mayBeNamed = classes.content(declared) == null && ArgumentReading.around(json, INDEX) == null;
        ClassJson.Named named = mayBeNamed ? classes.named(json, declared.getRawClass()) : null;
        if (named != null && json instanceof Map<?, ?> members && mayBeEntry(members, named.type(), declared)) {
            throw mismatch(
                    json,
                    declared,
                    "its \"@type\" could be an entry or the map's class. Write [CLASS, {...}] with"
                            + " only the entries inside");
        }
        return named == null
                ? readAs(json, declared)
                : identified(json, readAs(named.json(), classes.narrowed(declared, named.type())), declared);
    }

    /** The object that the marks of its JSON stand for. */
    private @Nullable Object identified(@Nullable Object json, @Nullable Object made, JavaType type) {
        if (made != null && SharedJson.isWrapped(made.getClass())) {
            if (ArgumentReading.around(json, CONSTANT) instanceof String name) {
                Object constant = ConstantNames.find(values.values, name);
                if (constant == null && values.mayBeCompared.test(made.getClass())) {
                    throw mismatch(json, type, "the program has no such constant at " + name);
                }
                if (constant != null && type.getRawClass().isInstance(constant) && isUnedited(constant, made, type)) {
                    return ArgumentReading.unwrapped(json, constant, made);
                }
            }
            if (ArgumentReading.keepsKeys() && ArgumentReading.around(json, SharedJson.ORDERED) != null) {
                requireOrder(json, made, type);
            }
        }
        return ArgumentReading.identified(json, made);
    }

    private void requireOrder(@Nullable Object json, Object table, JavaType type) {
        if (!JsonContainers.isHashTable(table.getClass())) {
            return;
        }
        Object given = read(json, type.findSuperType(table instanceof Map ? Map.class : Collection.class));
        if (given != null && !JsonContainers.hasOrderOf(given, table)) {
            throw new JsonMismatch("a new " + table.getClass().getName() + " would not have this order. This function"
                    + " can reach a first answer, which earlier releases saved for the new one's. Pass"
                    + " [\"java.util.LinkedHash" + (table instanceof Map ? "Map" : "Set") + "\", ELEMENTS] to keep the"
                    + " order, or a plain copy of the elements to reach such an answer");
        }
    }

    private boolean mayBeEntry(Map<?, ?> members, Class<?> named, JavaType declared) {
        boolean isOnlyEntries = JsonContainers.isStandard(named)
                ? !members.containsKey(SortedJson.COMPARATOR)
                : !named.isRecord() && !members.containsKey(ELEMENTS);
        return isOnlyEntries
                && declared.isTypeOrSubTypeOf(Map.class)
                && classes.argument(declared, Map.class, 0).isTypeOrSuperTypeOf(String.class)
                && classes.argument(declared, Map.class, 1).isTypeOrSuperTypeOf(String.class);
    }

    /** What the program's own code throws while it makes a value is a fault of the input. */
    @Nullable
    Object readAs(@Nullable Object json, JavaType type) {
        try {
            Object value = make(json, type);
            if (value != null && !ScalarJson.boxed(type.getRawClass()).isInstance(value)) {
                throw mismatch(json, type, "it would be a " + value.getClass().getTypeName());
            }
            ArgumentReading.noteRead(json, value);
            return identified(json, value, type);
        } catch (JsonMismatch e) {
            throw e;
        } catch (InvocationTargetException e) {
            throw mismatch(json, type, String.valueOf(e.getCause()));
        } catch (ReflectiveOperationException | RuntimeException e) {
            throw mismatch(json, type, e.getClass() == IllegalArgumentException.class ? "" + e.getMessage() : "" + e);
        }
    }

    private static JsonMismatch mismatch(@Nullable Object json, JavaType type, String why) {
        String given = switch (json) {
            case Map<?, ?> _ -> "an object";
            case List<?> _ -> "an array";
            case Numeral number -> Preview.clip(number.text(), MOST_CHARS);
            case String text -> '"' + Preview.clip(text, MOST_CHARS) + '"';
            case null, default -> String.valueOf(json);
        };
        String name = type.getRawClass().getTypeName().replace('$', '.');
        return new JsonMismatch(given + " is given, and it is no " + name + (why.isEmpty() ? "" : ": " + why));
    }

    private @Nullable Object make(@Nullable Object json, JavaType type) throws ReflectiveOperationException {
        Class<?> raw = ScalarJson.boxed(type.getRawClass());
        JavaType content = classes.content(type);
        if (content != null) {
            return wrap(raw, json == null ? null : read(json, content));
        }
        if (json == null) {
            if (type.isPrimitive()) {
                throw mismatch(null, type, "");
            }
            return null;
        }
        Codec<Object, @Nullable Object> codec = classes.codecOf(raw);
        if (codec != null) {
            return codec.decode(read(json, classes.encodedType(codec)));
        }
        ScalarJson.Scalar scalar = ScalarJson.of(raw);
        if (scalar != null) {
            return switch (json) {
                case Numeral number when scalar.isNumber() -> scalar.parse().apply(number.text());
                // Python names every Decimal, since it does not know what is declared.
                case List<?> pair
                when scalar.isNumber()
                        && pair.size() == 2
                        && BigDecimal.class.getName().equals(pair.getFirst())
                        && pair.getLast() instanceof Numeral number ->
                    scalar.parse().apply(number.text());
                case String text
                when !scalar.isNumber() || ScalarJson.NOT_FINITE.contains(text) ->
                    scalar.parse().apply(text);
                default -> throw mismatch(json, type, "that is a " + (scalar.isNumber() ? "number" : "string"));
            };
        }
        return switch (json) {
            case String text -> fromString(text, type);
            case Numeral number -> ScalarJson.undeclared(number);
            case List<?> items -> fromArray(items, type);
            case Map<?, ?> members -> fromObject(members, type);
            default -> json;
        };
    }

    private static @Nullable Object wrap(Class<?> type, @Nullable Object content) {
        if (type == Ref.class) {
            return content == null ? null : Ref.of(content);
        } else if (type == AtomicReference.class) {
            return new AtomicReference<@Nullable Object>(content);
        } else if (type == AtomicBoolean.class) {
            return content == null ? null : new AtomicBoolean((Boolean) content);
        } else if (type == OptionalInt.class) {
            return content == null ? OptionalInt.empty() : OptionalInt.of((Integer) content);
        } else if (type == OptionalLong.class) {
            return content == null ? OptionalLong.empty() : OptionalLong.of((Long) content);
        } else if (type == OptionalDouble.class) {
            return content == null ? OptionalDouble.empty() : OptionalDouble.of((Double) content);
        }
        return Optional.ofNullable(content);
    }

    private Object fromString(String text, JavaType type) throws ReflectiveOperationException {
        Class<?> raw = type.getRawClass();
        if (raw.isEnum()) {
            for (Object constant : raw.getEnumConstants()) {
                if (((Enum<?>) constant).name().equals(text)) {
                    return constant;
                }
            }
        }
        JodaJson.Text form = joda.text(raw);
        Object parsed = raw == Class.class ? classes.find(text) : form == null ? null : form.parse(text);
        if (parsed == null && !raw.isInstance(text)) {
            throw mismatch(text, type, raw.isEnum() ? "that is one of " + Arrays.toString(raw.getEnumConstants()) : "");
        }
        return Objects.requireNonNullElse(parsed, text);
    }

    private Object fromArray(List<?> items, JavaType type) throws ReflectiveOperationException {
        Class<?> raw = type.getRawClass();
        if (raw.isArray()) {
            Object array = Array.newInstance(raw.componentType(), items.size());
            for (int i = 0; i < items.size(); i++) {
                Array.set(array, i, readPart("item " + i, items.get(i), type.getContentType()));
            }
            return array;
        }
        if (raw == BitSet.class) {
            BitSet bits = new BitSet();
            Arrays.stream((int[]) fromArray(items, classes.type(int[].class))).forEach(bits::set);
            return bits;
        }
        if (!isEntry(raw)
                && !Iterable.class.isAssignableFrom(raw)
                && !raw.isAssignableFrom(ArrayList.class)
                && indexOf(items) instanceof List<?> index) {
            return fromIndexed(items, index, type);
        }
        if (Map.class.isAssignableFrom(raw) || isEntry(raw)) {
            return fromPairs(items, type);
        }
        if (!ClassJson.isContainer(raw) && !raw.isAssignableFrom(ArrayList.class)) {
            throw mismatch(items, type, "");
        }
        JavaType element = classes.argument(type, Iterable.class, 0);
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object item : items) {
            elements.add(readPart("item " + elements.size(), item, element));
        }
        return ClassJson.isContainer(raw) ? whole(JsonContainers.make(raw, element, elements), items, type) : elements;
    }

    private static @Nullable Object indexOf(List<?> items) {
        Object index = ArgumentReading.around(items, INDEX);
        if (index instanceof Map<?, ?> range
                && range.get("start") instanceof Numeral(String start)
                && range.get("step") instanceof Numeral(String step)) {
            return LongStream.range(0, items.size())
                    .mapToObj(i -> new Numeral(Long.toString(Long.parseLong(start) + i * Long.parseLong(step))))
                    .toList();
        }
        return index;
    }

    private Object fromIndexed(List<?> items, List<?> index, JavaType type) throws ReflectiveOperationException {
        if (index.size() != items.size()) {
            throw mismatch(items, type, "its " + INDEX + " has another length");
        }
        if (type.isTypeOrSubTypeOf(Map.class)) {
            JavaType key = classes.argument(type, Map.class, 0);
            List<List<@Nullable Object>> pairs = new ArrayList<>();
            for (int i = 0; i < items.size(); i++) {
                pairs.add(Arrays.asList(
                        index.get(i) instanceof String name ? keyOf(name, key) : index.get(i), items.get(i)));
            }
            try {
                return fromPairs(pairs, type);
            } catch (JsonMismatch e) {
                throw e.within("the map by its index");
            }
        }
        Map<Object, @Nullable Object> members = new LinkedHashMap<>();
        for (int i = 0; i < items.size(); i++) {
            if (!(index.get(i) instanceof String name) || members.containsKey(name)) {
                throw mismatch(items, type, "that needs a name of its own for each item");
            }
            members.put(name, items.get(i));
        }
        if (ArgumentReading.around(items, INDEX_FIRST) != null
                && !classes.fields(type.getRawClass()).containsKey(index.getFirst())) {
            members.remove(index.getFirst());
        }
        if (ArgumentReading.around(items, SPARE) instanceof Map<?, ?> spare && !ClassJson.isJdk(type.getRawClass())) {
            Map<String, Field> fields = classes.fields(type.getRawClass());
            spare.forEach((name, value) -> {
                if (name != null && fields.containsKey(name) && !members.containsKey(name)) {
                    members.put(name, value);
                }
            });
        }
        return fromObject(members, type);
    }

    private static boolean isEntry(Class<?> type) {
        return ClassJson.isJdk(type) && Map.Entry.class.isAssignableFrom(type);
    }

    private Object fromPairs(List<?> pairs, JavaType type) throws ReflectiveOperationException {
        Class<?> raw = type.getRawClass();
        Class<?> generic = isEntry(raw) ? Map.Entry.class : Map.class;
        JavaType key = classes.argument(type, generic, 0);
        JavaType value = classes.argument(type, generic, 1);
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (Object item : pairs) {
            if (!(item instanceof List<?> pair && pair.size() == 2)) {
                throw mismatch(pairs, type, "that is an object, or an array of [key, value]");
            }
            String place = "entry " + entries.size();
            entries.put(readPart(place, pair.getFirst(), key), readPart(place, pair.getLast(), value));
        }
        if (generic == Map.class) {
            return whole(ClassJson.isContainer(raw) ? JsonContainers.make(raw, key, entries) : entries, pairs, type);
        }
        if (pairs.size() != 1) {
            throw mismatch(pairs, type, "that has one key");
        }
        Map.Entry<?, ?> entry = entries.entrySet().iterator().next();
        return raw == AbstractMap.SimpleEntry.class || (raw == Map.Entry.class && ArgumentReading.keepsKeys())
                ? new AbstractMap.SimpleEntry<>(entry)
                : new AbstractMap.SimpleImmutableEntry<>(entry);
    }

    private static Object whole(Object container, List<?> given, JavaType type) {
        if (JsonContainers.sizeOf(container) != given.size()) {
            throw mismatch(given, type, "two of its " + (container instanceof Map ? "keys" : "items") + " are equal");
        }
        return container;
    }

    /** The JSON that a member's name stands for, as the key of a map. */
    @Nullable
    Object keyOf(String name, JavaType key) {
        Class<?> raw = ScalarJson.boxed(key.getRawClass());
        Codec<Object, @Nullable Object> codec = classes.codecOf(raw);
        if (codec != null) {
            return keyOf(name, classes.encodedType(codec));
        }
        if (raw == Boolean.class && (name.equals("true") || name.equals("false"))) {
            return Boolean.valueOf(name);
        }
        boolean isNumber = Number.class.isAssignableFrom(raw)
                && ClassJson.isJdk(raw)
                && ScalarJson.NUMBER.matcher(name).matches();
        return isNumber ? new Numeral(name) : name;
    }

    private Object fromObject(Map<?, ?> members, JavaType type) throws ReflectiveOperationException {
        Class<?> raw = type.getRawClass();
        if (SortedJson.isIn(members, raw)) {
            return SortedJson.read(members, type, this, classes);
        }
        boolean isMap = (Map.class.isAssignableFrom(raw) && !raw.isRecord()) || isEntry(raw);
        if (!isMap && members.containsKey(TYPE)) {
            throw mismatch(
                    members,
                    type,
                    "Not a subtype, or the name of several: '" + members.get(TYPE) + "'. Give its full name");
        }
        boolean hasFields = !JsonContainers.isStandard(raw) && members.containsKey(ELEMENTS);
        if ((isMap && !hasFields) || raw.isAssignableFrom(LinkedHashMap.class)) {
            if (ArgumentReading.hadParts(members)) {
                throw mismatch(members, type, "its key \"@parts\" is a mark. Pass an array of [key, value]");
            }
            JavaType key = classes.argument(type, isEntry(raw) ? Map.Entry.class : Map.class, 0);
            Map<?, ?> unnamed = ArgumentReading.keysOf(members, key.getRawClass());
            return fromPairs(
                    members.entrySet().stream()
                            .map(member -> Arrays.asList(
                                    unnamed.containsKey(member.getKey())
                                            ? unnamed.get(member.getKey())
                                            : keyOf((String) member.getKey(), key),
                                    member.getValue()))
                            .toList(),
                    type);
        }
        if (Modifier.isAbstract(raw.getModifiers())) {
            throw mismatch(members, type, raw.isArray() || ClassJson.isContainer(raw) ? "" : "it needs an \"@type\"");
        }
        if (ClassJson.isJdk(raw) || raw.isEnum()) {
            throw mismatch(members, type, "");
        }
        if (members.get(CONSTANT) instanceof String name) {
            return constantOrCopy(name, members, type);
        }
        if (members.get(SharedJson.ID) instanceof String || members.containsKey(SharedJson.LIKE)) {
            Map<?, ?> fields = new LinkedHashMap<>(members);
            fields.remove(SharedJson.LIKE);
            return fields.remove(SharedJson.ID) instanceof String id
                    ? ArgumentReading.current().withId(id, fields, fromObject(fields, type))
                    : fromObject(fields, type);
        }
        Map<String, Field> properties = joda.properties(raw);
        if (properties != null) {
            return joda.build(raw, readFields(members, type, properties, JodaJson::isOptional));
        }
        Map<?, ?> own = new LinkedHashMap<>(members);
        if (hasFields && ClassJson.isContainer(raw)) {
            own.remove(ELEMENTS);
        }
        // No field may be left out, because no constructor runs that could derive it.
        Map<String, Field> fields = classes.fields(raw);
        Map<String, @Nullable Object> given = readFields(own, type, fields, _ -> false);
        if (raw.isRecord()) {
            return construct(raw, given);
        }
        if (inheritsState(raw)) {
            throw mismatch(members, type, "that inherits fields from the JDK, which JSON cannot set");
        }
        Object made = RawObjects.allocate(raw);
        fields.forEach((name, field) -> RawObjects.set(field, made, given.get(name)));
        if (hasFields) {
            checkElements(made, members.get(ELEMENTS), type);
        }
        return made;
    }

    /** Code compares a constant with {@code ==}, so it is read as itself. If its JSON has been edited, it is a new object. */
    private Object constantOrCopy(String name, Map<?, ?> members, JavaType type) throws ReflectiveOperationException {
        Object constant = ConstantNames.find(values.values, name);
        if (constant == null || constant.getClass() != type.getRawClass()) {
            throw mismatch(members, type, "the program has no such constant at " + name);
        }
        Object unedited = uneditedCopies.get(List.of(name, type));
        if (unedited == null) {
            if (!(new JsonWriter(values, JsonWriter.Numbers.STANDARD).write(constant, type) instanceof Map<?, ?> own)) {
                throw mismatch(members, type, "that is not written by its fields");
            }
            unedited = copyOf(own, type);
            uneditedCopies.put(List.of(name, type), unedited);
        }
        Object copy = copyOf(members, type);
        return same.test(copy, unedited) || isUnedited(constant, copy, type) ? constant : copy;
    }

    private boolean isUnedited(Object constant, Object copy, JavaType type) {
        JsonWriter writer = new JsonWriter(values, JsonWriter.Numbers.STANDARD);
        Object own = writer.write(constant, type);
        if (own instanceof Map<?, ?> fields) {
            fields.remove(CONSTANT);
        }
        return writer.unordered.matches(own, writer.write(copy, type));
    }

    private Object copyOf(Map<?, ?> members, JavaType type) throws ReflectiveOperationException {
        Map<?, ?> fields = new LinkedHashMap<>(members);
        fields.keySet().removeAll(List.of(CONSTANT, TYPE));
        return fromObject(fields, type);
    }

    private static boolean inheritsState(Class<?> type) {
        return ClassJson.supertypes(type)
                .filter(owner -> ClassJson.isJdk(owner) && owner != AbstractList.class && owner != AbstractMap.class)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .anyMatch(field -> !Modifier.isStatic(field.getModifiers()));
    }

    /** They follow from the fields, so an edit to them alone would be lost. */
    private void checkElements(Object made, @Nullable Object json, JavaType type) {
        JavaType plain = type.findSuperType(made instanceof Map ? Map.class : Collection.class);
        Object held = made instanceof Map<?, ?> map ? new LinkedHashMap<>(map) : new ArrayList<>((Collection<?>) made);
        if (!same.test(held, readAs(json, plain))) {
            throw new JsonMismatch("the fields of a " + made.getClass().getName() + " give it other " + ELEMENTS);
        }
    }

    private Map<String, @Nullable Object> readFields(
            Map<?, ?> members, JavaType type, Map<String, Field> fields, Predicate<Field> optional) {
        for (Object name : members.keySet()) {
            if (!fields.containsKey(name)) {
                throw mismatch(members, type, "that has no field '" + name + "', but " + fields.keySet());
            }
        }
        Map<String, @Nullable Object> given = new LinkedHashMap<>();
        fields.forEach((name, field) -> {
            if (members.containsKey(name)) {
                given.put(name, readPart(name, members.get(name), classes.fieldType(type, field)));
            } else if (!optional.test(field)) {
                throw new JsonMismatch(type.getRawClass().getName() + " needs its field '" + name + "'");
            }
        });
        return given;
    }

    /** A constructor may check and tidy its arguments. If it changes its own work too, a printed record would change. */
    private Object construct(Class<?> type, Map<String, @Nullable Object> given) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Constructor<?> canonical = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        @Nullable
        Object[] arguments = Arrays.stream(components)
                .map(component -> given.get(component.getName()))
                .toArray();
        Object made = canonical.newInstance(arguments);
        @Nullable Object[] held = componentsOf(made);
        if (!Arrays.deepEquals(arguments, held)) {
            @Nullable Object[] again = componentsOf(canonical.newInstance(held));
            if (!Arrays.deepEquals(held, again) && !same.test(held, again)) {
                throw new JsonMismatch("the constructor of " + type.getName() + " changes its components each time, so"
                        + " JSON cannot say which record is meant. Make it in the function, from plain values");
            }
        }
        return made;
    }

    private @Nullable Object[] componentsOf(Object record) {
        Map<String, Field> fields = classes.fields(record.getClass());
        return Arrays.stream(record.getClass().getRecordComponents())
                .map(component -> RawObjects.get(Objects.requireNonNull(fields.get(component.getName())), record))
                .toArray();
    }

    private @Nullable Object readPart(String place, @Nullable Object json, JavaType type) {
        try {
            return read(json, type);
        } catch (JsonMismatch e) {
            throw e.within(place);
        }
    }
}
