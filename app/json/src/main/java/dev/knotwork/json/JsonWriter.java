package dev.knotwork.json;

import static dev.knotwork.json.ClassJson.ELEMENTS;
import static dev.knotwork.json.ClassJson.TYPE;
import static dev.knotwork.json.JsonReader.CONSTANT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JavaType;
import dev.knotwork.Codec;
import dev.knotwork.Ref;
import dev.knotwork.json.JsonText.Numeral;
import dev.knotwork.json.SharedJson.Shape;
import dev.knotwork.values.raw.RawObjects;
import dev.knotwork.values.show.ConstantNames;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the tree of JSON for one value. Each part is written by its own class, which is named wherever {@link JsonReader}
 * would not infer it from the declared type. A class that has no rule here is an error.
 */
public final class JsonWriter {
    /** How to write the numbers that JSON lacks, or does not tell apart. */
    public enum Numbers {
        /** NaN and the infinities are strings. */
        STANDARD,
        /** They have no quotes, as in Python, so that a reader can tell them from text. */
        BARE_NAN,
        /** The same, and a {@code BigDecimal} always has an exponent with a small e, which no double has. A float is widened. */
        MARKED_DECIMALS
    }

    /** JSON has no references, and a lattice of 60 objects may have 2^60 paths. */
    private static final int MOST_REPEATS = 5_000_000;

    private final ValueJson json;
    private final ClassJson classes;
    private final Numbers numbers;
    private final Predicate<Class<?>> wraps;
    private final ConstantNames constants;
    private final Set<Object> open = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<Object> written = Collections.newSetFromMap(new IdentityHashMap<>());
    private int repeats;

    final SharedJson shared = new SharedJson();
    final Unordered unordered = new Unordered();

    /** How many constants enclose what is being written. They are read whole, so their parts need no ids. */
    private int inConstants;

    /** Whether this is inside an object whose fields are set as they are, and whose code may cast them. */
    private boolean amongFields;

    JsonWriter(ValueJson json, Numbers numbers) {
        this(json, numbers, json.mayBeCompared);
    }

    /** @param wraps whether a shared or static array or collection of some class always gets a wrapper */
    JsonWriter(ValueJson json, Numbers numbers, Predicate<Class<?>> wraps) {
        this.wraps = wraps;
        this.json = json;
        this.classes = json.classes;
        this.numbers = numbers;
        this.constants = new ConstantNames(json.values);
    }

    @Nullable
    Object write(@Nullable Object value, JavaType declared) {
        if (value == null) {
            return null;
        }
        if (!open.add(value)) {
            throw new JsonMismatch("a " + value.getClass().getTypeName() + " holds itself");
        }
        try {
            Object tree = writeAny(value, declared);
            if ((tree instanceof Map || tree instanceof List) && !written.add(value) && ++repeats > MOST_REPEATS) {
                throw new JsonMismatch("it would repeat its shared parts over " + MOST_REPEATS + " times");
            }
            if (inConstants == 0 && (tree instanceof Map || tree instanceof List) && needsWrapper(value, tree)) {
                mark(value, declared, shared.wrapperOf(tree));
            }
            return tree;
        } catch (ReflectiveOperationException e) {
            throw new JsonMismatch("a " + value.getClass().getTypeName() + " cannot be read: " + e);
        } finally {
            open.remove(value);
        }
    }

    /** A collection that is written by its fields has its marks among them. */
    private static boolean needsWrapper(Object value, Object tree) {
        return SharedJson.isWrapped(value.getClass())
                && !(SharedJson.isOrdinary(value)
                        && tree instanceof Map<?, ?> members
                        && members.containsKey(ELEMENTS));
    }

    private void mark(Object value, JavaType declared, Map<String, @Nullable Object> wrapper) {
        String constant = constants.nameOf(value);
        if (constant == null) {
            shared.written(value, wrapper, _ -> isMarked(value.getClass()));
        } else if (isMarked(value.getClass())) {
            wrapper.put(CONSTANT, constant);
        }
        if (JsonContainers.mayBeReordered(value, declared.getRawClass()) && json.hasFirstAnswers.getAsBoolean()) {
            wrapper.put(SharedJson.ORDERED, true);
        }
    }

    private boolean isMarked(Class<?> type) {
        return wraps.test(type) || json.mayBeNoticed.test(type);
    }

    private @Nullable Object writeAny(Object value, JavaType declared) throws ReflectiveOperationException {
        Class<?> place = ScalarJson.boxed(declared.getRawClass());
        Class<?> type = classOf(value);
        JavaType actual = type == place ? declared : classes.narrowed(declared, type);
        JavaType content = classes.content(actual);
        if (content != null) {
            Object inner = writeContent(value, content);
            return type == place ? inner : named(type, place, inner);
        }
        Codec<Object, @Nullable Object> codec = classes.codecOf(type);
        Codec<Object, @Nullable Object> expected = classes.codecOf(place);
        if (codec != null) {
            Object encoded = write(codec.encode(value), classes.encodedType(codec));
            if (encoded == null) {
                throw new JsonMismatch("the codec of " + type.getName() + " encodes it to null");
            }
            return namedUnless(expected != null && expected.getClass() == codec.getClass(), type, place, encoded);
        }
        boolean inferred = type == place || (place == ZoneId.class && type == ZoneOffset.class);
        ScalarJson.Scalar scalar = ScalarJson.of(type);
        if (scalar != null || value instanceof Boolean) {
            Object tree = scalar == null ? value : scalar(value, scalar);
            return inferred || (expected == null && isUsual(value, tree)) ? tree : named(type, place, tree);
        }
        JodaJson.Text text = json.joda.text(type);
        if (text != null && text.print(value) instanceof String printed) {
            if (readsBack(printed, declared, value)) {
                return printed;
            }
            if (readsBack(printed, actual, value)) {
                return named(type, place, printed);
            }
        }
        if (ClassJson.isContainer(type) && !type.isRecord() && !type.isEnum() && isOnlyElements(value)) {
            return container(value, declared);
        }
        Object tree = builtIn(value, actual);
        if (tree != null) {
            boolean kept =
                    type.isArray() ? place.isArray() && !amongFields : place == Map.Entry.class && isEntry(value);
            return namedUnless(inferred || kept, type, place, tree);
        }
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        if (!inferred || value instanceof Map) {
            members.put(TYPE, classes.nameOf(type, place));
        }
        String constant = type == Object.class ? null : constants.nameOf(value);
        if (constant != null) {
            members.put(CONSTANT, constant);
        }
        inConstants += constant == null ? 0 : 1;
        try {
            addFields(value, actual, members);
            if (inConstants == 0 && type != Object.class) {
                shared.written(value, members, json.values::hasIdentity);
            }
        } finally {
            inConstants -= constant == null ? 0 : 1;
        }
        return members;
    }

    /** The class by which it is named. */
    private static Class<?> classOf(Object value) {
        return switch (value) {
            case Enum<?> constant -> constant.getDeclaringClass();
            case ZoneOffset _ -> ZoneOffset.class;
            case ZoneId _ -> ZoneId.class;
            case Charset _ -> Charset.class;
            case Map.Entry<?, ?> _
            when isEntry(value) && value.getClass() != AbstractMap.SimpleEntry.class ->
                AbstractMap.SimpleImmutableEntry.class;
            default -> value.getClass();
        };
    }

    private static boolean isEntry(Object value) {
        return value instanceof Map.Entry && JsonContainers.isStandard(value.getClass());
    }

    private Object named(Class<?> type, Class<?> place, @Nullable Object tree) {
        return shared.shaped(Arrays.asList(classes.nameOf(type, place), tree), Shape.NAMED);
    }

    /** JSON that only looks as if it named a class is named too. */
    private Object namedUnless(boolean inferred, Class<?> type, Class<?> place, Object tree) {
        return inferred && classes.named(tree, place) == null ? tree : named(type, place, tree);
    }

    private @Nullable Object writeContent(Object holder, JavaType type) {
        Object content = switch (holder) {
            case Optional<?> optional -> optional.orElse(null);
            case OptionalInt number -> number.isPresent() ? number.getAsInt() : null;
            case OptionalLong number -> number.isPresent() ? number.getAsLong() : null;
            case OptionalDouble number -> number.isPresent() ? number.getAsDouble() : null;
            case AtomicBoolean truth -> truth.get();
            case AtomicReference<?> reference -> reference.get();
            default -> ((Ref<?>) holder).get();
        };
        Object tree = write(content, type);
        if (tree == null && content != null && holder instanceof Optional) {
            throw new JsonMismatch("an Optional of something empty would look empty itself");
        }
        return tree;
    }

    private Object scalar(Object value, ScalarJson.Scalar scalar) {
        String text = scalar.print().apply(value);
        if (!scalar.isNumber() || (numbers == Numbers.STANDARD && ScalarJson.NOT_FINITE.contains(text))) {
            return text;
        }
        if (numbers == Numbers.MARKED_DECIMALS && value instanceof BigDecimal) {
            return new Numeral(text.contains("E") ? text.toLowerCase(Locale.ROOT) : text + "e0");
        }
        if (numbers == Numbers.MARKED_DECIMALS && value instanceof Float narrow) {
            return new Numeral(Double.toString(narrow.doubleValue()));
        }
        return new Numeral(text);
    }

    /** Whether it is what its JSON is read as where no class is declared. */
    private static boolean isUsual(Object value, Object tree) {
        return switch (value) {
            case String _, Boolean _, Integer _ -> true;
            case Double _ -> tree instanceof Numeral;
            case Long _, BigInteger _ -> value.equals(ScalarJson.undeclared((Numeral) tree));
            default -> false;
        };
    }

    private boolean readsBack(String text, JavaType type, Object value) {
        try {
            Object parsed = json.reader.readAs(text, type);
            // A parser may make a twin of a constant, which encodes differently. Its equals may compare only names.
            return json.same(parsed, value)
                    || (parsed != null
                            && parsed.getClass() == value.getClass()
                            && parsed.equals(value)
                            && classes.fields(value.getClass()).values().stream()
                                    .filter(field -> !Modifier.isTransient(field.getModifiers()))
                                    .allMatch(field ->
                                            json.same(RawObjects.get(field, parsed), RawObjects.get(field, value))));
        } catch (JsonMismatch _) {
            return false;
        }
    }

    /** Null for a value that is written by its fields. */
    private @Nullable Object builtIn(Object value, JavaType type) {
        return switch (value) {
            case Enum<?> constant -> constant.name();
            case Class<?> named -> named.getName();
            case BitSet bits -> builtIn(bits.stream().toArray(), classes.type(int[].class));
            case IntSummaryStatistics all ->
                statistics(all.getCount(), all.getSum(), all.getMin(), all.getAverage(), all.getMax());
            case LongSummaryStatistics all ->
                statistics(all.getCount(), all.getSum(), all.getMin(), all.getAverage(), all.getMax());
            case DoubleSummaryStatistics all ->
                statistics(all.getCount(), all.getSum(), all.getMin(), all.getAverage(), all.getMax());
            case Map.Entry<?, ?> entry when isEntry(value) -> entries(List.of(entry), type, Map.Entry.class);
            case Object[] array -> items(Arrays.asList(array), type.getContentType());
            default -> type.isArrayType() ? primitives(value, type.getContentType()) : null;
        };
    }

    /** Its items are made as they are printed, since a tree of them all would be ten times the array's size. */
    private List<@Nullable Object> primitives(Object array, JavaType item) {
        return new AbstractList<>() {
            @Override
            public @Nullable Object get(int index) {
                return write(Array.get(array, index), item);
            }

            @Override
            public int size() {
                return Array.getLength(array);
            }
        };
    }

    private Object statistics(Object... figures) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (String name : List.of("count", "sum", "min", "average", "max")) {
            Object figure = figures[members.size()];
            members.put(name, write(figure, classes.type(figure.getClass())));
        }
        return members;
    }

    private boolean isOnlyElements(Object container) {
        Class<?> type = container.getClass();
        try {
            return JsonContainers.isStandard(type)
                    || classes.fields(type).isEmpty()
                    || json.same(JsonContainers.make(type, null, container), container);
        } catch (ReflectiveOperationException | RuntimeException _) {
            return false;
        }
    }

    private Object container(Object value, JavaType declared) {
        Class<?> place = declared.getRawClass();
        List<Object> behind = SortedViews.behind(value, this::isText);
        if (!behind.isEmpty() && place != Iterable.class) {
            Object copy = SortedViews.copy(value, behind.getFirst());
            return copy != null
                    ? container(copy, declared)
                    : sorted(value, value instanceof Map ? TreeMap.class : TreeSet.class, null, declared);
        }
        Class<?> kind = JsonContainers.kindOf(value.getClass());
        Class<?> made = JsonContainers.kindOf(JsonContainers.madeFor(place));
        boolean isDeclared = ClassJson.isContainer(place);
        Comparator<?> order = JsonContainers.ownOrder(value);
        boolean mustStaySorted = place != Iterable.class && JsonContainers.findsUnequal(value, this::isText);
        if (order != null) {
            if (made == TreeMap.class || made == TreeSet.class || Queue.class.isAssignableFrom(place)) {
                throw new JsonMismatch(
                        "a " + place.getName() + " has a comparator of its own. Declare a List, a Set or a Map,"
                                + " whose JSON keeps the order");
            }
            // Through its declared interface, a reversed one behaves as any other with the same order.
            boolean isPlain = order.equals(Comparator.reverseOrder()) && isDeclared && !amongFields && !mustStaySorted;
            if (!isPlain && kind != PriorityQueue.class) {
                return sorted(value, kind, order, declared);
            }
            kind = value instanceof Map
                    ? LinkedHashMap.class
                    : value instanceof Set ? LinkedHashSet.class : ArrayList.class;
        }
        Class<?> type = place.isAssignableFrom(kind) ? kind : JsonContainers.nearestPublic(value.getClass(), place);
        boolean asDeclared =
                isDeclared && (made == kind || (!amongFields && !mustStaySorted && kind != PriorityQueue.class));
        Object tree = elements(value, asDeclared ? declared : classes.narrowed(declared, type));
        boolean usual = !isDeclared
                && type == kind
                && (tree instanceof Map<?, ?> members
                        ? kind == LinkedHashMap.class && !members.containsKey(TYPE)
                        : kind == ArrayList.class);
        return namedUnless((asDeclared || usual) && classes.codecOf(place) == null, type, place, tree);
    }

    private boolean isText(Class<?> type) {
        return json.joda.text(type) != null;
    }

    private Object sorted(Object value, Class<?> kind, @Nullable Comparator<?> order, JavaType declared) {
        if (!declared.isTypeOrSuperTypeOf(kind)) {
            throw new JsonMismatch(
                    "a " + declared.getRawClass().getName() + " has a comparator of its own. Declare a Set or a Map");
        }
        Object elements = write(
                plainCopy(value),
                classes.narrowed(declared, kind).findSuperType(value instanceof Map ? Map.class : Collection.class));
        boolean before = amongFields;
        Object tree = SortedJson.write(kind, order, Objects.requireNonNull(elements), this, classes);
        amongFields = before;
        return tree;
    }

    private static Object plainCopy(Object sorted) {
        return sorted instanceof Map<?, ?> map ? new LinkedHashMap<>(map) : new ArrayList<>((Collection<?>) sorted);
    }

    private Object elements(Object container, JavaType type) {
        Object tree = container instanceof Map<?, ?> map
                ? entries(map.entrySet(), type, Map.class)
                : items((Collection<?>) container, classes.argument(type, Iterable.class, 0));
        unordered.written(container, tree);
        return tree;
    }

    private List<@Nullable Object> items(Collection<?> items, JavaType type) {
        List<@Nullable Object> trees = new ArrayList<>();
        for (Object item : items) {
            try {
                trees.add(write(item, type));
            } catch (JsonMismatch e) {
                throw e.within("item " + trees.size());
            }
        }
        return trees;
    }

    /** An object if each key has a name of its own that is read back as that key, and else an array of pairs. */
    private Object entries(Collection<? extends Map.Entry<?, ?>> entries, JavaType type, Class<?> generic) {
        JavaType keys = classes.argument(type, generic, 0);
        JavaType values = classes.argument(type, generic, 1);
        List<Object> pairs = new ArrayList<>();
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : entries) {
            Object key = write(entry.getKey(), keys);
            Object value = write(entry.getValue(), values);
            pairs.add(Arrays.asList(key, value));
            String name = switch (key) {
                case Numeral number -> number.text();
                case String _, Boolean _ -> String.valueOf(key);
                case null, default -> null;
            };
            // Parsers refuse half a surrogate pair in a name.
            if (name != null
                    && !name.equals(SortedJson.COMPARATOR)
                    && !name.equals(ELEMENTS)
                    && !name.equals(SharedJson.PARTS)
                    && UTF_8.newEncoder().canEncode(name)
                    && Objects.equals(key, json.reader.keyOf(name, keys))) {
                members.put(entry.getKey() instanceof BigDecimal decimal ? decimal.toString() : name, value);
            }
        }
        if (members.size() < pairs.size()) {
            return shared.shaped(pairs, Shape.PAIRS);
        }
        return members.keySet().stream().anyMatch(name -> name.startsWith("@"))
                ? shared.shaped(members, Shape.ENTRIES)
                : members;
    }

    private void addFields(Object value, JavaType type, Map<String, @Nullable Object> members)
            throws ReflectiveOperationException {
        Class<?> raw = value.getClass();
        if (raw.isHidden() || (ClassJson.isJdk(raw) && raw != Object.class)) {
            throw new JsonMismatch((raw.isHidden() ? "a lambda" : "a " + raw.getName())
                    + " has no JSON. Use a record, or register a dev.knotwork.Codec for it");
        }
        Map<String, Field> properties = json.joda.properties(raw);
        boolean before = amongFields;
        amongFields = properties == null && !raw.isRecord();
        (properties == null ? classes.fields(raw) : properties).forEach((name, field) -> {
            Object held = RawObjects.get(field, value);
            // A result has these only as a library's caches, which start empty in every copy.
            if (!(held instanceof ThreadLocal || held instanceof Reference)) {
                try {
                    members.put(name, write(held, classes.fieldType(type, field)));
                    if (held != null && SharedJson.isWrapped(held.getClass())) {
                        shared.field(members, name, () -> wraps.test(held.getClass()));
                    }
                } catch (JsonMismatch e) {
                    throw e.within(name);
                }
            }
        });
        amongFields = before;
        if (ClassJson.isContainer(raw) && !raw.isRecord()) {
            members.put(ELEMENTS, elements(value, type));
        }
    }
}
