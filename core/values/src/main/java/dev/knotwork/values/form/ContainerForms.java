package dev.knotwork.values.form;

import static dev.knotwork.values.form.Form.Nature.FIXED;
import static dev.knotwork.values.form.Form.Nature.MUTABLE;
import static dev.knotwork.values.form.Traits.keys;
import static dev.knotwork.values.form.Traits.order;
import static dev.knotwork.values.form.Traits.put;

import dev.knotwork.values.form.Form.Nature;
import java.time.DayOfWeek;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The forms of the JDK's containers. Each comes back as the class that it was. A view comes back as a view of a private
 * copy, so its form here is written only where {@link ViewTies} finds that nobody could tell.
 * A form's place in the list is its tag, so add only at the end.
 */
@SuppressWarnings({"JdkObsolete", "NonApiType"})
final class ContainerForms {
    private final List<ContainerForm> forms = new ArrayList<>();

    private ContainerForms() {}

    static List<ContainerForm> all() {
        ContainerForms table = new ContainerForms();
        table.plain(FIXED, parts -> parts.length == 0 ? Optional.empty() : Optional.of(parts[0]), Optional.empty());
        table.addLists();
        table.addSets();
        table.addMaps();
        table.addViewsOfMaps();
        table.addWrappers();
        table.addRareOnes();
        table.addEntries();
        return table.forms;
    }

    private void addLists() {
        plain(MUTABLE, ContainerForms::list, new ArrayList<>());
        plain(MUTABLE, ContainerForms::linked, new LinkedList<>());
        with(
                MUTABLE,
                _ -> null,
                (array, parts) -> Arrays.asList(
                        array instanceof ScalarForms.ClassName named
                                ? Arrays.copyOf(
                                        parts, parts.length, named.type().asSubclass(Object[].class))
                                : parts),
                Arrays.asList());
        plain(MUTABLE, parts -> new ArrayDeque<>(Arrays.asList(parts)), new ArrayDeque<>());
        plain(MUTABLE, parts -> new Vector<>(Arrays.asList(parts)), new Vector<>());
        plain(MUTABLE, CopyOnWriteArrayList::new, new CopyOnWriteArrayList<>());
        with(FIXED, Traits::allowsNulls, ContainerForms::immutableList, List.of(), List.of(1));
        plain(FIXED, _ -> Collections.emptyList(), Collections.emptyList());
        plain(FIXED, parts -> Collections.singletonList(parts[0]), Collections.singletonList(1));
        plain(
                FIXED,
                parts -> Collections.nCopies(parts.length, parts.length == 0 ? null : parts[0]),
                Collections.nCopies(1, 1));
        subList(ContainerForms::list);
        subList(ContainerForms::linked);
        subList(Arrays::asList);
        with(
                FIXED,
                Traits::allowsNulls,
                (nulls, parts) -> immutableList(nulls, parts).subList(0, parts.length),
                List.of(1, 2, 3).subList(0, 1));
        with(
                MUTABLE,
                _ -> null,
                (modifiable, parts) -> {
                    List<Object> base = Arrays.asList(parts).reversed();
                    return (Boolean.TRUE.equals(modifiable)
                                    ? new ArrayList<>(base)
                                    : base.stream().toList())
                            .reversed();
                },
                new ArrayList<>().reversed());
    }

    private void addSets() {
        with(MUTABLE, HashTables::shape, HashTables::set, new HashSet<>(), new HashTables.OrderedSet(0));
        plain(MUTABLE, parts -> new LinkedHashSet<>(Arrays.asList(parts)), new LinkedHashSet<>());
        with(MUTABLE, Traits::comparator, ContainerForms::treeSet, new TreeSet<>());
        with(
                MUTABLE,
                Traits::comparator,
                (order, parts) -> add(new ConcurrentSkipListSet<>(order(order)), parts),
                new ConcurrentSkipListSet<>());
        with(
                MUTABLE,
                Traits::enumType,
                (type, parts) -> add(Traits.enumSet(type), parts),
                EnumSet.noneOf(DayOfWeek.class),
                EnumSet.noneOf(Character.UnicodeScript.class));
        forms.add(new ContainerForm(FIXED, true, _ -> null, KeptOrder::set, Set.of(), Set.of(1)));
        plain(FIXED, _ -> Collections.emptySet(), Collections.emptySet());
        plain(FIXED, parts -> Collections.singleton(parts[0]), Collections.singleton(1));
    }

    private void addMaps() {
        with(MUTABLE, HashTables::shape, HashTables::map, new HashMap<>(), new HashTables.OrderedMap(0));
        with(
                MUTABLE,
                Traits::isAccessOrdered,
                (byAccess, parts) -> put(new LinkedHashMap<>(16, 0.75f, Boolean.TRUE.equals(byAccess)), parts),
                new LinkedHashMap<>());
        with(MUTABLE, Traits::comparator, ContainerForms::treeMap, new TreeMap<>());
        with(
                MUTABLE,
                Traits::comparator,
                (order, parts) -> treeMap(order, parts).descendingMap().descendingMap(),
                new TreeMap<>().descendingMap().descendingMap());
        with(
                MUTABLE,
                Traits::comparator,
                (order, parts) ->
                        treeMap(Collections.reverseOrder(order(order)), parts).descendingMap(),
                new TreeMap<>().descendingMap());
        with(
                MUTABLE,
                Traits::comparator,
                (order, parts) -> put(new ConcurrentSkipListMap<>(order(order)), parts),
                new ConcurrentSkipListMap<>());
        with(MUTABLE, HashTables::sizeBits, HashTables::concurrentMap, new ConcurrentHashMap<>());
        with(
                MUTABLE,
                Traits::enumType,
                (type, parts) -> put(Traits.enumMap(type), parts),
                new EnumMap<>(DayOfWeek.class));
        forms.add(new ContainerForm(
                FIXED,
                true,
                _ -> null,
                (isSent, parts) -> KeptOrder.restore(Map.copyOf(linkedMap(parts)), isSent, parts),
                Map.of(),
                Map.of(1, 1)));
        plain(FIXED, _ -> Collections.emptyMap(), Collections.emptyMap());
        plain(FIXED, parts -> Collections.singletonMap(parts[0], parts[1]), Collections.singletonMap(1, 1));
    }

    private void addViewsOfMaps() {
        with(
                MUTABLE,
                HashTables::sizeBits,
                (bits, parts) -> HashTables.map(bits, keys(parts)).keySet(),
                new HashMap<>().keySet());
        plain(MUTABLE, parts -> linkedMap(keys(parts)).keySet(), new LinkedHashMap<>().keySet());
        with(
                MUTABLE,
                Traits::comparator,
                (order, parts) -> treeMap(order, keys(parts)).keySet(),
                new TreeMap<>().keySet());
        plain(MUTABLE, parts -> enumMap(keys(parts)).keySet(), new EnumMap<>(DayOfWeek.class).keySet());
        plain(FIXED, parts -> readOnlyMap(keys(parts)).keySet(), readOnlyMap().keySet());
        values(MUTABLE, HashTables::mapInOrder, new HashMap<>());
        values(MUTABLE, ContainerForms::linkedMap, new LinkedHashMap<>(), new EnumMap<>(DayOfWeek.class));
        values(MUTABLE, parts -> treeMap(null, parts), new TreeMap<>());
        values(FIXED, ContainerForms::readOnlyMap, readOnlyMap());
    }

    /** Only read: {@link ViewForm} writes these now. */
    private void addWrappers() {
        for (Nature nature : List.of(FIXED, MUTABLE)) {
            boolean fixed = nature == FIXED;
            UnaryOperator<List<Object>> list = fixed ? Collections::unmodifiableList : Collections::synchronizedList;
            UnaryOperator<Set<Object>> set = fixed ? Collections::unmodifiableSet : Collections::synchronizedSet;
            UnaryOperator<Map<Object, Object>> map =
                    fixed ? Collections::unmodifiableMap : Collections::synchronizedMap;
            plain(nature, parts -> list.apply(list(parts)), list.apply(list()));
            plain(nature, parts -> list.apply(linked(parts)), list.apply(linked()));
            with(
                    nature,
                    _ -> null,
                    (trait, parts) -> set.apply(
                            switch (trait) {
                                case null -> add(new LinkedHashSet<>(), parts);
                                case Integer bits -> HashTables.set(bits, parts);
                                default -> treeSet(trait instanceof Comparator ? trait : null, parts);
                            }),
                    set.apply(new HashSet<>()));
            with(
                    nature,
                    _ -> null,
                    (trait, parts) -> map.apply(
                            switch (trait) {
                                case null -> linkedMap(parts);
                                case Integer bits -> HashTables.map(bits, parts);
                                default -> treeMap(trait instanceof Comparator ? trait : null, parts);
                            }),
                    map.apply(new HashMap<>()));
        }
        wrapper(_ -> null, (_, parts) -> Collections.unmodifiableCollection(list(parts)));
        wrapper(_ -> null, (_, parts) -> Collections.unmodifiableSequencedSet(add(new LinkedHashSet<>(), parts)));
        wrapper(_ -> null, (_, parts) -> Collections.unmodifiableSequencedMap(linkedMap(parts)));
        wrapper(Traits::comparator, (order, parts) -> Collections.unmodifiableSortedSet(treeSet(order, parts)));
        wrapper(Traits::comparator, (order, parts) -> Collections.unmodifiableNavigableSet(treeSet(order, parts)));
        wrapper(Traits::comparator, (order, parts) -> Collections.unmodifiableSortedMap(treeMap(order, parts)));
        wrapper(Traits::comparator, (order, parts) -> Collections.unmodifiableNavigableMap(treeMap(order, parts)));
    }

    private void addRareOnes() {
        plain(MUTABLE, parts -> add(new Stack<>(), parts), new Stack<>());
        plain(MUTABLE, parts -> add(new CopyOnWriteArraySet<>(), parts), new CopyOnWriteArraySet<>());
        plain(MUTABLE, parts -> add(new LinkedList<>().reversed(), parts), new LinkedList<>().reversed());
        plain(
                MUTABLE,
                parts -> new LinkedHashSet<>(Arrays.asList(parts).reversed()).reversed(),
                new LinkedHashSet<>().reversed());
        plain(
                MUTABLE,
                parts -> new LinkedHashMap<>(linkedMap(parts).reversed()).reversed(),
                new LinkedHashMap<>().reversed());
        // A map's own key set cannot be added to. Its trait is the complement of the size.
        with(
                MUTABLE,
                set -> ((ConcurrentHashMap.KeySetView<?, ?>) set).getMappedValue() == null
                        ? ~HashTables.sizeBits(set)
                        : HashTables.sizeBits(set),
                (trait, parts) -> trait instanceof Integer bits && bits < 0
                        ? HashTables.concurrentMap(~bits, keys(parts)).keySet()
                        : HashTables.concurrentMap(trait, keys(parts)).keySet(true),
                ConcurrentHashMap.newKeySet());
        plain(FIXED, parts -> partition(parts[1], parts[3]), partition(1, 1));
    }

    private void addEntries() {
        entry(FIXED, parts -> Map.entry(parts[0], parts[1]));
        entry(FIXED, parts -> new AbstractMap.SimpleImmutableEntry<>(parts[0], parts[1]));
        entry(MUTABLE, parts -> new AbstractMap.SimpleEntry<>(parts[0], parts[1]));
        entry(FIXED, parts -> linkedMap(parts).firstEntry());
        entry(FIXED, parts -> only(Collections.unmodifiableMap(linkedMap(parts))));
        entry(MUTABLE, parts -> only(put(new HashMap<>(), parts)));
        entry(MUTABLE, parts -> only(linkedMap(parts)), crowdedEntry());
        entry(MUTABLE, parts -> only(put(new TreeMap<>((_, _) -> 0), parts)));
        entry(MUTABLE, parts -> only(put(new ConcurrentHashMap<>(), parts)));
        entry(MUTABLE, parts -> only(enumMap(parts)));
    }

    private void entry(Nature nature, Function<Object[], Object> builder, Object... others) {
        Object sample = builder.apply(new Object[] {DayOfWeek.MONDAY, 1});
        plain(
                nature,
                builder,
                Stream.concat(Stream.of(sample), Stream.of(others)).toArray());
    }

    private static Map.Entry<Object, Object> only(Map<Object, Object> map) {
        return map.entrySet().iterator().next();
    }

    /** In a bucket that has become a tree, entries are of a subclass of a linked map's. */
    private static Object crowdedEntry() {
        Map<Object, Object> map = new HashMap<>(64);
        for (int i = 0; i < 16; i++) {
            map.put(64 * i, i);
        }
        return only(map);
    }

    private void with(
            Nature nature, Function<Object, @Nullable Object> trait, ContainerForm.Builder builder, Object... samples) {
        forms.add(new ContainerForm(nature, false, trait, builder, samples));
    }

    private void plain(Nature nature, Function<Object[], Object> builder, Object... samples) {
        with(nature, _ -> null, (_, parts) -> builder.apply(parts), samples);
    }

    private void wrapper(Function<Object, @Nullable Object> trait, ContainerForm.Builder builder) {
        with(FIXED, trait, builder, builder.build(null, new Object[0]));
    }

    private void subList(Function<Object[], List<Object>> base) {
        Function<Object[], Object> builder = parts -> base.apply(parts).subList(0, parts.length);
        plain(MUTABLE, builder, builder.apply(new Object[0]));
    }

    private void values(Nature nature, Function<Object[], Map<Object, Object>> base, Map<?, ?>... samples) {
        plain(
                nature,
                parts -> base.apply(Traits.numbered(parts)).values(),
                Arrays.stream(samples).map(Map::values).toArray());
    }

    private static List<Object> list(Object... parts) {
        return new ArrayList<>(Arrays.asList(parts));
    }

    private static List<Object> linked(Object... parts) {
        return new LinkedList<>(Arrays.asList(parts));
    }

    private static List<Object> immutableList(@Nullable Object allowsNulls, Object[] parts) {
        return Boolean.TRUE.equals(allowsNulls) ? Arrays.stream(parts).toList() : List.of(parts);
    }

    private static TreeSet<Object> treeSet(@Nullable Object order, Object[] parts) {
        return add(new TreeSet<>(order(order)), parts);
    }

    private static TreeMap<Object, Object> treeMap(@Nullable Object order, Object[] parts) {
        return put(new TreeMap<>(order(order)), parts);
    }

    private static LinkedHashMap<Object, Object> linkedMap(Object[] parts) {
        return put(new LinkedHashMap<>(), parts);
    }

    /** For a view, which does not show the type of an empty one. */
    private static Map<Object, Object> enumMap(Object[] parts) {
        Class<?> type = parts.length == 0 ? DayOfWeek.class : ((Enum<?>) parts[0]).getDeclaringClass();
        return put(Traits.enumMap(new ScalarForms.ClassName(type)), parts);
    }

    /** Its views are of the same classes as those of {@code Map.of}, and keep their order. */
    private static Map<Object, Object> readOnlyMap(Object... parts) {
        Map<Object, Object> map = Collections.unmodifiableMap(linkedMap(parts));
        return new AbstractMap<>() {
            @Override
            public Set<Entry<Object, Object>> entrySet() {
                return map.entrySet();
            }

            @Override
            public boolean containsKey(Object key) {
                return map.containsKey(key);
            }
        };
    }

    /** What {@code partitioningBy} returns. */
    private static Object partition(Object forFalse, Object forTrue) {
        return Stream.of(false, true)
                .collect(Collectors.partitioningBy(
                        side -> side,
                        Collectors.collectingAndThen(
                                Collectors.toList(), sides -> sides.getFirst() ? forTrue : forFalse)));
    }

    private static <C extends Collection<Object>> C add(C collection, Object[] parts) {
        Collections.addAll(collection, parts);
        return collection;
    }
}
