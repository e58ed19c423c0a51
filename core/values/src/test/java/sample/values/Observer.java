package sample.values;

import dev.knotwork.Ref;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes down what plain Java code can see of a value. It shares no logic with the encoder. */
final class Observer {
    private Observer() {}

    static String observe(Object value) {
        return switch (value) {
            case null -> "null";
            case Double number -> "double " + Double.doubleToRawLongBits(number);
            case Float number -> "float " + Float.floatToRawIntBits(number);
            case String text -> "string " + Arrays.toString(text.chars().toArray());
            case Ref<?> ref -> "ref " + observe(ref.get());
            case Optional<?> optional -> "optional " + all(optional.stream());
            case SortedMap<?, ?> map -> kind(map) + map.comparator() + entries(map);
            case Map<?, ?> map -> kind(map) + nulls(() -> map.containsKey(null)) + entries(map);
            case Map.Entry<?, ?> entry -> kind(entry) + observe(entry.getKey()) + "=" + observe(entry.getValue());
            case SortedSet<?> set -> kind(set) + set.comparator() + all(set.stream());
            case Collection<?> items -> kind(items) + nulls(() -> items.contains(null)) + items(items);
            case Record record ->
                kind(record)
                        + all(Stream.of(record.getClass().getRecordComponents()).map(part -> read(part, record)));
            case Object array
            when array.getClass().isArray() ->
                kind(array) + all(IntStream.range(0, Array.getLength(array)).mapToObj(i -> Array.get(array, i)));
            default -> kind(value) + value;
        };
    }

    /** A hash table may come back as a subclass that keeps its order. */
    private static String kind(Object value) {
        return value.getClass()
                .getName()
                .replace("dev.knotwork.values.form.HashTables$Ordered", "java.util.Hash")
                .concat(" ");
    }

    private static String items(Collection<?> items) {
        Stream<String> seen = Arrays.stream(items.toArray()).map(Observer::observe);
        return (items instanceof Set && isUnordered(items) ? seen.sorted() : seen)
                .toList()
                .toString();
    }

    private static String entries(Map<?, ?> map) {
        Stream<String> seen =
                map.entrySet().stream().map(entry -> observe(entry.getKey()) + "=" + observe(entry.getValue()));
        return (isUnordered(map) ? seen.sorted() : seen).toList().toString();
    }

    private static boolean isUnordered(Object container) {
        return container.getClass().getName().startsWith("java.util.ImmutableCollections");
    }

    private static String all(Stream<?> values) {
        return values.map(Observer::observe).toList().toString();
    }

    private static String nulls(Supplier<Boolean> lookUp) {
        try {
            return lookUp.get().toString();
        } catch (NullPointerException _) {
            return "rejects null";
        }
    }

    private static Object read(RecordComponent component, Object record) {
        try {
            component.getAccessor().setAccessible(true);
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.toString(), e);
        }
    }
}
