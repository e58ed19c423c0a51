package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a library's object that it inherits from one of the JDK's collections. It is written as a plain collection
 * of that class with the same fields, so none of the subclass's methods runs.
 */
final class CollectionBase {
    private static final Set<Class<?>> SUPPORTED =
            Set.of(ArrayList.class, HashMap.class, LinkedHashMap.class, HashSet.class, LinkedHashSet.class);

    /** The views that a map keeps lead back to the object that made them. */
    private static final Set<String> VIEWS = Set.of("keySet", "values", "entrySet");

    private final Class<?> type;
    private final Constructor<?> allocator;
    private final List<Member> fields;

    private CollectionBase(Class<?> type) {
        this.type = type;
        allocator = RawObjects.allocator(type);
        fields = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(owner -> Member.declaredBy(owner).stream())
                .filter(field -> !VIEWS.contains(field.getName()))
                .map(Member::new)
                .toList();
    }

    /** Null unless the class's nearest superclass in the JDK is such a collection. */
    static @Nullable CollectionBase of(Class<?> subclass) {
        Class<?> base = Member.nearestInJdk(subclass);
        return SUPPORTED.contains(base) ? new CollectionBase(base) : null;
    }

    /** It shares the object's table, so it must not be changed. */
    Object plain(Object value) {
        Object plain = RawObjects.reflect(allocator::newInstance);
        transfer(value, plain);
        return plain;
    }

    void fill(Object copy, @Nullable Object plain) {
        if (plain == null || plain.getClass() != type) {
            throw new Refusal("the order of a " + copy.getClass().getTypeName()
                    + " in it cannot be kept. Copy it into a LinkedHashMap or a LinkedHashSet");
        }
        transfer(plain, copy);
    }

    void transfer(Object from, Object to) {
        fields.forEach(field -> field.set(to, field.get(from)));
    }
}
