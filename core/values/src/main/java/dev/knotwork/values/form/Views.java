package dev.knotwork.values.form;

import java.lang.reflect.Field;
import java.time.DayOfWeek;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of the JDK's classes are views, and of what. {@link ViewTies} decides how each is written. */
@SuppressWarnings({"JdkObsolete", "NonApiType"})
public final class Views {
    /** How the objects of a class stand to another that holds their content. */
    public enum Kind {
        NONE,
        /** An entry that is part of a map, and does not know which. */
        NODE,
        /** A view that shows only part of what it views, so that it is worth copying without the rest. */
        PARTIAL,
        /** A sorted set, which is a view if it is a range of another. */
        SORTED_SET,
        /** Any other view or wrapper. */
        WHOLE
    }

    /** The names under which the JDK's views hold what they view, nearest first. */
    private static final List<String> BACKING_FIELDS =
            List.of("parent", "root", "this$1", "this$0", "base", "m", "c", "map", "a", "e", "q", "s", "list");

    private static final Set<Class<?>> HOSTS = Set.of(
            Collections.class,
            AbstractList.class,
            AbstractMap.class,
            ArrayList.class,
            LinkedList.class,
            LinkedHashSet.class,
            HashMap.class,
            LinkedHashMap.class,
            TreeMap.class,
            EnumMap.class,
            ConcurrentHashMap.class,
            ConcurrentSkipListMap.class,
            Map.of().getClass().getNestHost());

    private static final Set<Class<?>> HOLDERS = Set.of(
            BitSet.class,
            PriorityQueue.class,
            AtomicBoolean.class,
            AtomicInteger.class,
            AtomicLong.class,
            AtomicReference.class);

    private static final Set<Class<?>> SUB_LISTS = classes(
            new ArrayList<>().subList(0, 0),
            new LinkedList<>().subList(0, 0),
            Arrays.asList().subList(0, 0));

    private static final Set<Class<?>> RANGES = classes(
            new TreeMap<>().descendingMap(),
            new TreeMap<>().descendingMap().descendingMap(),
            new ConcurrentSkipListMap<>().descendingMap());

    private static final Set<Class<?>> OTHER_PARTIAL = classes(
            Arrays.asList(),
            new HashMap<>().keySet(),
            new HashMap<>().values(),
            new LinkedHashMap<>().keySet(),
            new LinkedHashMap<>().values(),
            new TreeMap<>().keySet(),
            new TreeMap<>().values(),
            new EnumMap<>(DayOfWeek.class).keySet(),
            ConcurrentHashMap.newKeySet(),
            new ConcurrentHashMap<>(Map.of(1, 1)).entrySet().iterator().next(),
            new EnumMap<>(Map.of(DayOfWeek.MONDAY, 1)).entrySet().iterator().next());

    private static final Set<Class<?>> WHOLE_SORTED_SETS =
            classes(new TreeSet<>().spliterator(), new ConcurrentSkipListSet<>().spliterator());

    private static final ClassValue<Map<String, Member>> FIELDS = new ClassValue<>() {
        @Override
        protected Map<String, Member> computeValue(Class<?> type) {
            Map<String, Member> fields = new HashMap<>();
            for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
                Member.declaredBy(owner).forEach(field -> fields.putIfAbsent(field.getName(), new Member(field)));
            }
            return fields;
        }
    };

    /** Found without reading a field, so it needs no access. It is empty for a class that views nothing. */
    private static final ClassValue<Optional<String>> BACKING_FIELD = new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
            List<String> names = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .flatMap(owner -> Member.declaredBy(owner).stream())
                    .map(Field::getName)
                    .toList();
            return BACKING_FIELDS.stream().filter(names::contains).findFirst();
        }
    };

    private static final ClassValue<Kind> KINDS = new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
            return classify(type);
        }
    };

    private Views() {}

    public static Kind kindOf(Class<?> type) {
        return Member.isJdk(type) ? KINDS.get(type) : Kind.NONE;
    }

    private static Kind classify(Class<?> type) {
        if (SUB_LISTS.contains(type) || RANGES.contains(type) || OTHER_PARTIAL.contains(type)) {
            return Kind.PARTIAL;
        }
        if (type == TreeSet.class || type == ConcurrentSkipListSet.class) {
            return Kind.SORTED_SET;
        }
        Class<?> host = type.getNestHost();
        if (Map.Entry.class.isAssignableFrom(type)
                && (host == HashMap.class || host == LinkedHashMap.class || host == TreeMap.class)) {
            return Kind.NODE;
        }
        boolean container = Collection.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type)
                || Map.Entry.class.isAssignableFrom(type)
                || type.getName().equals("java.util.EnumMap$EntryIterator");
        boolean nested = HOSTS.contains(host) || host.getName().startsWith("java.util.ReverseOrder");
        if (type == List.of(1, 2, 3).subList(0, 1).getClass()) {
            return Kind.NONE; // What it views cannot change.
        }
        boolean views = container && nested && !HOSTS.contains(type);
        return HOLDERS.contains(type) || (views && BACKING_FIELD.get(type).isPresent()) ? Kind.WHOLE : Kind.NONE;
    }

    /** Whether code can get at all of the map behind it. */
    static boolean handsOutItsMap(Object view) {
        return view instanceof ConcurrentHashMap.KeySetView;
    }

    static boolean isSubList(Class<?> type) {
        return SUB_LISTS.contains(type);
    }

    static boolean isRange(Class<?> type) {
        return RANGES.contains(type);
    }

    /** A spliterator tells, where reading a field would make a client's JVM print a warning. */
    static boolean isRangeOfSet(Object sorted) {
        return !WHOLE_SORTED_SETS.contains(((Set<?>) sorted).spliterator().getClass());
    }

    /** Whether the container that a partial view's own form puts behind it behaves like the one that is there. */
    static boolean isFaithfulAlone(Object view) {
        Class<?> host = view.getClass().getNestHost();
        if (host == AbstractList.class) {
            Class<?> root = Objects.requireNonNull(field(view, "root")).getClass();
            return root == LinkedList.class || root == Arrays.asList().getClass();
        }
        if (host == LinkedHashMap.class) {
            return Boolean.FALSE.equals(field(view, "reversed"));
        }
        return host != TreeMap.class || !(view instanceof Set) || backing(view) instanceof TreeMap;
    }

    /** A map of the same class and order as the one behind a range, with only the entries in that range. */
    static Map<Object, Object> trimmed(Object range, Object whole) {
        var order = Traits.order(((SortedMap<?, ?>) whole).comparator());
        Map<Object, Object> trimmed =
                whole instanceof TreeMap ? new TreeMap<>(order) : new ConcurrentSkipListMap<>(order);
        ((Map<?, ?>) range).forEach(trimmed::put);
        return trimmed;
    }

    /** What a view views, or null for a holder. */
    static @Nullable Object backing(Object view) {
        Object backing = BACKING_FIELD
                .get(view.getClass())
                .map(name -> field(view, name))
                .orElse(null);
        return backing == null && isSubList(view.getClass()) ? field(view, "root") : backing;
    }

    /** The map's own entry. Its other lookups give a snapshot. */
    @SuppressWarnings("unchecked")
    static <K> Object entryOf(TreeMap<K, ?> map, @Nullable Object key) {
        return map.tailMap((K) key, true).entrySet().iterator().next();
    }

    static int offset(Object subList) {
        return (Integer) Objects.requireNonNull(field(subList, "offset"));
    }

    static @Nullable Object field(Object view, String name) {
        Member member = FIELDS.get(view.getClass()).get(name);
        return member == null ? null : member.get(view);
    }

    private static Set<Class<?>> classes(Object... samples) {
        return Arrays.stream(samples).map(Object::getClass).collect(Collectors.toUnmodifiableSet());
    }
}
