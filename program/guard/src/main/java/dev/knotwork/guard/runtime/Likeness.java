package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Layout.Slot;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the loaders, keys and values of a shared cache by their contents, since few of them have {@code equals}. */
final class Likeness {
    /** The hash of what is too large to read. It matches nothing. */
    static final long UNKNOWN = 0;

    private static final int MOST_PARTS = 1 << 20;
    private static final int DEPTH = 5;

    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>(4);
    private final ArrayDeque<Object> open = new ArrayDeque<>(4);
    private long hash;
    private int parts;

    private Likeness() {}

    /** A hash of a loader's code and of all that it has captured. Shared objects cannot change, and go by their identity. */
    static long hashOf(Object loader) {
        Likeness walk = walk(loader);
        return walk.parts < MOST_PARTS ? walk.hash : UNKNOWN;
    }

    /** The classes of a key and its unshared parts, but for those of the JDK and of listed libraries. */
    static List<Class<?>> unlistedClassesIn(Object key) {
        return walk(key).numbers.keySet().stream()
                .<Class<?>>flatMap(
                        part -> Stream.<Class<?>>iterate(part.getClass(), Objects::nonNull, Class::getSuperclass))
                .distinct()
                .filter(type -> !type.isArray()
                        && (Layout.of(type).author == Layout.Author.PROGRAM
                                || (Layout.of(type).author == Layout.Author.LIBRARY
                                        && !Trust.listsMakerOf(type.getName()))))
                .toList();
    }

    private static Likeness walk(Object root) {
        Likeness walk = new Likeness();
        walk.add(root);
        while (!walk.open.isEmpty() && walk.parts < MOST_PARTS) {
            walk.addContents(walk.open.removeFirst());
        }
        return walk;
    }

    private void mix(long bits) {
        long mixed = (hash + 0x9e3779b97f4a7c15L) ^ bits;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        hash = mixed ^ (mixed >>> 31);
        parts++;
    }

    private void add(@Nullable Object object) {
        if (object == null) {
            mix(0);
            return;
        }
        mix(System.identityHashCode(object.getClass()));
        if (object instanceof String text) {
            mix(text.length());
            text.chars().forEach(this::mix);
        } else if (isValue(object)) {
            open.add(object);
        } else if (Marks.isMarkable(object, true) || (object.getClass().isArray() && Marks.state(object) == 0)) {
            Integer number = numbers.putIfAbsent(object, numbers.size());
            mix(number == null ? -1 : -2 - number);
            if (number == null) {
                open.add(object);
            }
        } else {
            mix(System.identityHashCode(object));
        }
    }

    private void addContents(Object object) {
        if (object.getClass().isArray()) {
            int length = Array.getLength(object);
            mix(length);
            for (int i = 0; i < length && parts < MOST_PARTS; i++) {
                add(Array.get(object, i));
            }
            return;
        }
        for (Slot field : fieldsOf(object)) {
            if (field.isReference()) {
                add(field.valueIn(object));
            } else {
                mix(field.bitsIn(object));
            }
        }
    }

    /** Whether a new value shows a difference from an older one, which may since have had empty fields filled lazily. */
    static boolean differ(@Nullable Object one, @Nullable Object other) {
        return differ(one, other, DEPTH);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean differ(@Nullable Object one, @Nullable Object other, int depth) {
        if (one == other || one == null || other == null || depth == 0) {
            return false;
        } else if (isValue(one) || one instanceof Enum) {
            return !one.equals(other);
        } else if (one instanceof Optional<?> some && other instanceof Optional<?> otherSome) {
            return some.isPresent() != otherSome.isPresent()
                    || differ(some.orElse(null), otherSome.orElse(null), depth);
        } else if (one instanceof OptionalDouble || one instanceof OptionalInt || one instanceof OptionalLong) {
            return !one.equals(other);
        } else if (one instanceof Map.Entry<?, ?> pair && other instanceof Map.Entry<?, ?> otherPair) {
            return differ(pair.getKey(), otherPair.getKey(), depth - 1)
                    || differ(pair.getValue(), otherPair.getValue(), depth - 1);
        } else if (one instanceof List<?> list && other instanceof List<?> otherList) {
            return differ(list.toArray(), otherList.toArray(), depth);
        } else if (one instanceof Map<?, ?> map && other instanceof Map<?, ?> otherMap) {
            return map.size() != otherMap.size()
                    || (map.getClass() == otherMap.getClass()
                            && map.entrySet().stream()
                                    .anyMatch(each -> differ(each.getValue(), otherMap.get(each.getKey()), depth - 1)));
        } else if (one instanceof Collection<?> set && other instanceof Collection<?> otherSet) {
            return set.size() != otherSet.size();
        } else if (one.getClass() != other.getClass() || Layout.of(one.getClass()).isOpaque) {
            return false;
        } else if (one instanceof @Nullable Object[] array && other instanceof @Nullable Object[] otherArray) {
            for (int i = 0; i < array.length && i < otherArray.length; i++) {
                if (differ(array[i], otherArray[i], depth - 1)) {
                    return true;
                }
            }
            return array.length != otherArray.length;
        } else if (one.getClass().isArray()) {
            return !Objects.deepEquals(one, other);
        }
        return fieldsOf(one).stream()
                .filter(field -> counts(field, other))
                .anyMatch(field -> field.isReference()
                        ? differ(field.valueIn(one), field.valueIn(other), depth - 1)
                        : field.bitsIn(one) != field.bitsIn(other));
    }

    private static boolean counts(Slot field, Object newer) {
        if (field.isVouched() || field.isCache()) {
            return false;
        }
        boolean isFinal = Modifier.isFinal(field.modifiers());
        return switch (field.owner().author) {
            case JDK -> false;
            case PROGRAM -> isFinal || field.isReference() || field.bitsIn(newer) != 0;
            default -> isFinal && !isMachinery(field.valueIn(newer));
        };
    }

    /** A library's object with no {@code equals}. Inside another, it may be a generator or a table with a seed of its own. */
    private static boolean isMachinery(@Nullable Object part) {
        if (part == null || part.getClass().isArray() || Layout.of(part.getClass()).author != Layout.Author.LIBRARY) {
            return false;
        }
        try {
            return part.getClass().getMethod("equals", Object.class).getDeclaringClass() == Object.class;
        } catch (NoSuchMethodException | LinkageError e) {
            return true;
        }
    }

    /** One of the JDK's texts, numbers and times. */
    private static boolean isValue(Object object) {
        return switch (object) {
            case Enum<?> _ -> false;
            case String _, Boolean _, Character _ -> true;
            case Number _, TemporalAccessor _, TemporalAmount _ -> !Layout.canChange(object);
            default -> false;
        };
    }

    private static List<Slot> fieldsOf(Object object) {
        List<Slot> fields = new ArrayList<>();
        for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
            for (Slot field : Layout.of(type).declared()) {
                if (!Modifier.isStatic(field.modifiers())) {
                    fields.add(field);
                }
            }
        }
        return fields;
    }
}
