package dev.knotwork.cli.past;

import dev.knotwork.Cache;
import dev.knotwork.Ref;
import dev.knotwork.driver.PastCall;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes values apart by names and places alone, since two runs' classes are in different loaders. */
final class Parts {
    private static final int MOST_KEY_LEAVES = 16;

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> owner = type; owner != null && !isJdk(owner); owner = owner.getSuperclass()) {
                fields.addAll(
                        0,
                        Arrays.stream(owner.getDeclaredFields())
                                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                                .filter(field -> !field.isAnnotationPresent(Cache.class))
                                .toList());
            }
            return fields;
        }
    };

    private Parts() {}

    private static boolean isJdk(Class<?> type) {
        return type.getModule().isNamed();
    }

    /** The items of an array, a collection or a holder of one value, or else null. */
    static @Nullable List<@Nullable Object> items(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case Collection<?> items -> new ArrayList<>(items);
            case Optional<?> optional -> new ArrayList<>(optional.stream().toList());
            case AtomicReference<?> reference -> Collections.singletonList(reference.get());
            case Object array
            when array.getClass().isArray() -> {
                List<@Nullable Object> items = new ArrayList<>();
                for (int i = 0; i < Array.getLength(array); i++) {
                    items.add(Array.get(array, i));
                }
                yield items;
            }
            default -> null;
        };
    }

    /** The values of a map or the fields of an object, by name, or else null. */
    static @Nullable Map<String, @Nullable Object> members(@Nullable Object value) {
        if (!(value instanceof Map || value instanceof Map.Entry || hasFields(value))) {
            return null;
        }
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        if (value instanceof Map<?, ?> map) {
            map.forEach((key, member) -> {
                String name =
                        leaves(key, MOST_KEY_LEAVES).stream().map(Parts::text).collect(Collectors.joining(" "));
                members.put(members.containsKey(name) ? name + " #" + members.size() : name, member);
            });
        } else if (value instanceof Map.Entry<?, ?> entry) {
            members.put("key", entry.getKey());
            members.put("value", entry.getValue());
        } else if (value != null) {
            FIELDS.get(value.getClass()).forEach(field -> members.put(field.getName(), RawObjects.get(field, value)));
        }
        return members;
    }

    private static boolean hasFields(@Nullable Object value) {
        return value != null
                && !(value instanceof Enum || value instanceof Ref || value instanceof PastCall.Thrown)
                && !value.getClass().isArray()
                && !isJdk(value.getClass());
    }

    /** What stands for a value that has no parts. */
    static String text(@Nullable Object leaf) {
        return switch (leaf) {
            case null -> "null";
            case Enum<?> constant -> constant.name();
            case PastCall.Thrown thrown -> thrown.text();
            case String text -> text;
            case Number number -> number.toString();
            default -> leaf.toString().replaceFirst("^([\\w.$]+)@\\p{XDigit}+$", "$1");
        };
    }

    /** The values in it that have no parts, the nearest first, among so many that it looks at. No {@code Ref} is fetched. */
    static List<@Nullable Object> leaves(@Nullable Object value, int most) {
        List<@Nullable Object> leaves = new ArrayList<>();
        Queue<Collection<? extends @Nullable Object>> open = new ArrayDeque<>();
        open.add(Collections.singletonList(value));
        for (int seen = 0; !open.isEmpty(); ) {
            for (Object next : open.remove()) {
                if (seen++ == most) {
                    return leaves;
                }
                List<Collection<? extends @Nullable Object>> inside = inside(next);
                if (inside.isEmpty()) {
                    leaves.add(next);
                }
                open.addAll(inside);
            }
        }
        return leaves;
    }

    /** Whether any value in it that has no parts passes a test. It looks at all of them, until one does. */
    static boolean hasLeaf(@Nullable Object value, boolean opensRefs, Predicate<@Nullable Object> test) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Queue<Collection<? extends @Nullable Object>> open = new ArrayDeque<>();
        open.add(Collections.singletonList(value));
        while (!open.isEmpty()) {
            for (Object next : open.remove()) {
                List<Collection<? extends @Nullable Object>> inside = opensRefs && next instanceof Ref<?> ref
                        ? List.of(Collections.singletonList(ref.get()))
                        : inside(next);
                if (inside.isEmpty()) {
                    if (test.test(next)) {
                        return true;
                    }
                } else if (seen.add(next)) {
                    open.addAll(inside);
                }
            }
        }
        return false;
    }

    /** Its parts, in one or two groups. A value that cannot have parts has no group. */
    private static List<Collection<? extends @Nullable Object>> inside(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            return List.of(map.keySet(), map.values());
        }
        Collection<? extends @Nullable Object> items = value instanceof Collection<?> all ? all : items(value);
        if (items != null) {
            return List.of(items);
        }
        Map<String, @Nullable Object> members = members(value);
        return members == null ? List.of() : List.of(members.values());
    }

    /** The part that some names and indexes lead to, in a list, which is empty if there is none. */
    static List<@Nullable Object> at(@Nullable Object value, List<String> steps) {
        if (steps.isEmpty()) {
            return Collections.singletonList(value);
        }
        String step = steps.getFirst();
        List<String> rest = steps.subList(1, steps.size());
        if (value instanceof Ref<?> ref) {
            return at(ref.get(), steps);
        }
        List<@Nullable Object> items = items(value);
        if (items != null) {
            boolean exists = step.matches("\\d{1,9}") && Integer.parseInt(step) < items.size();
            return exists ? at(items.get(Integer.parseInt(step)), rest) : List.of();
        }
        Map<String, @Nullable Object> members = members(value);
        return members != null && members.containsKey(step) ? at(members.get(step), rest) : List.of();
    }
}
