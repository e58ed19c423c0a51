package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A container and views of it are copied, and then the same things are done to the copies and to the originals. */
@SuppressWarnings({"unchecked", "rawtypes", "JdkObsolete", "AssignmentExpression"})
class ViewTest {
    private final Trip trip = new Trip();

    record Trade() {}

    @Example
    void aViewBringsNoClassOfTheProgramsButThatOfItsElements() {
        List<Trade> checked = Collections.checkedList(new ArrayList<>(List.of(new Trade())), Trade.class);
        assertThat(trip.there.decodeArguments(trip.encode(checked))[0]).hasToString("[Trade[]]");

        List<Object> types = new ArrayList<>(List.of(Trade.class));
        for (Object view : List.of(Collections.unmodifiableList(types), Collections.checkedList(types, Object.class))) {
            assertThatThrownBy(() -> trip.encode(view)).hasMessageContaining("Pass an enum");
        }
    }

    @Property(tries = 20_000, seed = "1")
    void viewsGoOnBehavingLikeTheOriginals(@ForAll long seed) {
        Random random = new Random(seed);
        List<Object> family = grow(new ArrayList<>(List.of(container(random))), random.nextLong());
        Collections.shuffle(family, random);
        Object[] some = family.subList(0, 1 + random.nextInt(family.size())).toArray();
        Object[] copies = trip.there.decodeArguments(trip.encode(some));
        long later = random.nextLong();
        assertAlike(use((Object[]) copies[0], later), use(some, later));
    }

    @Property(tries = 20_000, seed = "2")
    void aResultThatViewsAnArgumentViewsTheCallersOwn(@ForAll long seed) throws Throwable {
        Random random = new Random(seed);
        long made = random.nextLong();
        long body = random.nextLong();
        long later = random.nextLong();
        Supplier<List<Object>> caller = () -> grow(new ArrayList<>(List.of(container(new Random(made)))), made);

        List<Object> plain = caller.get();
        plain.addAll(grow(new ArrayList<>(List.of(plain.getLast())), body));

        List<Object> remote = caller.get();
        Arguments passed = trip.here.pass(new Object[] {remote.getLast()});
        Received received = trip.there.receive(passed.bytes());
        List<Object> result = grow(new ArrayList<>(List.of(received.values()[0])), body);
        received.checkUnchanged();
        remote.addAll((List<?>) trip.here.decodeOutcome(received.encodeResult(result), passed));

        assertAlike(use(remote.toArray(), later), use(plain.toArray(), later));
    }

    @Example
    void aViewAloneCarriesOnlyWhatItShows() {
        TreeMap<Integer, Object> series = new TreeMap<>();
        IntStream.range(0, 10_000).forEach(day -> series.put(day, day < 10 ? day : new Random(day)));
        assertThat(trip.encode(series.headMap(10))).hasSizeLessThan(200);
        assertThat(trip.encode(new ArrayList<>(series.values()).subList(0, 10))).hasSizeLessThan(200);
        assertThat(trip.copy(series.keySet())).hasSize(10_000);
    }

    @Example
    void aWrapperHidesNothingUnsupported() {
        Map<Object, Object> leastRecent = new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Object, Object> eldest) {
                return size() > 2;
            }
        };
        for (Object wrapper :
                List.of(Collections.synchronizedMap(leastRecent), Collections.newSetFromMap(new IdentityHashMap<>()))) {
            assertThatThrownBy(() -> trip.encode(wrapper)).hasMessageContaining("is not a supported type");
        }
    }

    @Example
    void aWrapperIsSharedOnlyIfReadingItChangesNothing() {
        assertThat(trip.here.isShareable(Collections.unmodifiableMap(new LinkedHashMap<>())))
                .isTrue();
        assertThat(trip.here.isShareable(Collections.unmodifiableMap(new LinkedHashMap<>(4, 1, true))))
                .isFalse();
    }

    private static void assertAlike(List<String> copies, List<String> originals) {
        assertThat(String.join("\n", copies)).isEqualTo(String.join("\n", originals));
    }

    private static Object container(Random random) {
        Object container = pick(
                random,
                ArrayList::new,
                LinkedList::new,
                Vector::new,
                ArrayDeque::new,
                PriorityQueue::new,
                HashSet::new,
                LinkedHashSet::new,
                TreeSet::new,
                () -> new TreeSet<>(Comparator.reverseOrder()),
                ConcurrentSkipListSet::new,
                HashMap::new,
                LinkedHashMap::new,
                () -> new LinkedHashMap<>(16, 0.75f, true),
                TreeMap::new,
                () -> new TreeMap<>(Comparator.reverseOrder()),
                ConcurrentHashMap::new,
                ConcurrentSkipListMap::new,
                () -> Collections.newSetFromMap(new LinkedHashMap<>(16, 0.75f, true)),
                () -> new Integer[] {5, 3, 8, 1});
        random.ints(random.nextInt(9), 0, 30).forEach(key -> {
            if (container instanceof Map map) {
                map.put(key, key + 100);
            } else if (container instanceof Collection items) {
                items.add(key);
            }
        });
        return container;
    }

    /** Adds views of the members, and views of those. */
    private static List<Object> grow(List<Object> family, long seed) {
        Random random = new Random(seed);
        for (int more = random.nextInt(4); more > 0; more--) {
            try {
                family.add(view(family.get(random.nextInt(family.size())), random));
            } catch (IllegalArgumentException | NoSuchElementException _) {
                // The range is outside its parent's, or there is no entry.
            }
        }
        return family;
    }

    private static Object view(Object of, Random random) {
        int key = random.nextInt(30);
        boolean special = random.nextBoolean();
        return switch (of) {
            case Object[] array -> Arrays.asList(array);
            case NavigableMap map
            when special ->
                pick(
                        random,
                        map::descendingMap,
                        () -> map.headMap(key, true),
                        () -> map.tailMap(key, false),
                        map::descendingKeySet,
                        () -> Collections.unmodifiableNavigableMap(map),
                        () -> Collections.synchronizedNavigableMap(map));
            case SequencedMap map when special -> map.reversed();
            case Map map ->
                pick(
                        random,
                        map::keySet,
                        map::values,
                        map::entrySet,
                        () -> map.entrySet().iterator().next(),
                        () -> Collections.unmodifiableMap(map),
                        () -> Collections.synchronizedMap(map),
                        () -> Collections.checkedMap(map, Integer.class, Integer.class));
            case NavigableSet set
            when special ->
                pick(random, set::descendingSet, () -> set.headSet(key, true), () -> set.tailSet(key, true));
            case List list when special -> list.subList(key % (list.size() / 2 + 1), list.size() - list.size() / 4);
            case SequencedCollection items when random.nextInt(3) == 0 -> items.reversed();
            case List list ->
                pick(
                        random,
                        () -> Collections.unmodifiableList(list),
                        () -> Collections.synchronizedList(list),
                        () -> Collections.checkedList(list, Integer.class));
            case Set set ->
                pick(random, () -> Collections.unmodifiableSet(set), () -> Collections.synchronizedSet(set));
            case Collection items -> Collections.unmodifiableCollection(items);
            default -> of;
        };
    }

    /** What a program would see that read and changed them in turn. */
    private static List<String> use(Object[] family, long seed) {
        Random random = new Random(seed);
        List<String> seen = new ArrayList<>();
        for (int step = 0; step < 6; step++) {
            Object target = family[random.nextInt(family.length)];
            Object key = random.nextInt(12) == 0 ? null : random.nextInt(30);
            Random choice = new Random(random.nextLong());
            seen.add(outcome(() -> change(target, key, choice)));
            for (Object member : family) {
                seen.add(member.getClass().getName() + outcome(() -> Arrays.deepToString(new Object[] {member})));
            }
        }
        return seen;
    }

    private static Object change(Object target, Object key, Random random) {
        return switch (target) {
            case Object[] array -> array[0] = key;
            case Map.Entry entry -> entry.setValue(key);
            case Map map ->
                pick(
                        random,
                        () -> map.get(key),
                        () -> map.get(map.keySet().iterator().next()),
                        () -> map.put(key, 7),
                        () -> map.put(map.keySet().iterator().next(), 9),
                        () -> map.remove(key));
            case List list when random.nextBoolean() -> list.set(0, key);
            default -> {
                Collection items = (Collection) target;
                yield pick(
                        random,
                        () -> items.add(key),
                        () -> items.contains(key),
                        () -> items.remove(items.iterator().next()));
            }
        };
    }

    private static String outcome(Supplier<Object> action) {
        try {
            return String.valueOf(action.get());
        } catch (RuntimeException e) {
            return e.getClass().getName();
        }
    }

    @SafeVarargs
    private static Object pick(Random random, Supplier<Object>... choices) {
        return choices[random.nextInt(choices.length)].get();
    }
}
