package dev.knotwork.json;

import static dev.knotwork.json.JsonRoundTripTest.JSON;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeMultiset;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;

/** A value that has been through JSON behaves as it did, or is refused. */
class JsonBehaviourTest {
    record Rates(Map<String, Integer> by) {}

    record Names(Set<String> all) {}

    record Notes(Map<String, String> by) {}

    @SuppressWarnings("NonApiType")
    record Tables(HashMap<String, Integer> map, HashSet<String> set, ConcurrentHashMap<String, Integer> concurrent) {}

    record Smile(Map<BigDecimal, String> by) {}

    record Strikes(
            SequencedMap<BigDecimal, String> sequenced,
            ImmutableMap<BigDecimal, String> immutable,
            ConcurrentMap<BigDecimal, String> concurrent,
            Collection<BigDecimal> keys) {}

    record ByLength() implements Comparator<String> {
        @Override
        public int compare(String one, String other) {
            return one.length() - other.length();
        }
    }

    static final class Node {
        int size;
    }

    record Graph(List<Node> nodes, Object root) {}

    private static <T> T read(String json, Class<T> type) throws IOException {
        return type.cast(requireNonNull(JSON.read(json, type)));
    }

    private static String print(Object value) {
        return JSON.write(value, value.getClass(), JsonWriter.Numbers.STANDARD);
    }

    private static Rates rates(Comparator<String> order) {
        Map<String, Integer> by = new TreeMap<>(order);
        by.putAll(Map.of("usd", 1, "gold", 2));
        return new Rates(by);
    }

    @Test
    void aSortedMapOrSetKeepsItsComparator() throws IOException {
        assertThat(read(print(rates(String.CASE_INSENSITIVE_ORDER)), Rates.class)
                        .by
                        .get("USD"))
                .isOne();
        assertThat(read(print(rates(new ByLength())), Rates.class).by.get("yen"))
                .isOne();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.add("usd");
        assertThat(read(print(new Names(names)), Names.class).all.add("USD")).isFalse();
    }

    @Test
    void aDeclaredHashTableKeepsItsOrder() throws IOException {
        for (int buckets : List.of(16, 4, 64, 1024)) {
            Tables tables =
                    new Tables(new HashMap<>(buckets), new HashSet<>(buckets), new ConcurrentHashMap<>(buckets));
            for (String name : List.of("USD", "EUR", "GBP", "JPY", "CHF")) {
                tables.map.put(name, 1);
                tables.set.add(name);
                tables.concurrent.put(name, 1);
                assertThat(print(read(print(tables), Tables.class))).isEqualTo(print(tables));
            }
        }
    }

    @Test
    void aSortedMapStillFindsWhatOnlyComparesAsEqual() throws IOException {
        for (Comparator<BigDecimal> order :
                List.<Comparator<BigDecimal>>of(Comparator.naturalOrder(), Comparator.reverseOrder())) {
            Smile smile = new Smile(new TreeMap<>(order));
            smile.by.put(new BigDecimal("1.50"), "vol");
            assertThat(read(print(smile), Smile.class).by.get(new BigDecimal("1.5")))
                    .isEqualTo("vol");
        }
    }

    @Test
    void aWrapperOfASortedMapOrSetFindsWhatThatFinds() throws IOException {
        Map<String, Integer> by = rates(String.CASE_INSENSITIVE_ORDER).by;
        for (Map<String, Integer> view : List.of(
                Collections.unmodifiableMap(by),
                Collections.unmodifiableMap(Collections.synchronizedMap(by)),
                Collections.checkedMap(by, String.class, Integer.class),
                Collections.unmodifiableMap(
                        ((TreeMap<String, Integer>) by).descendingMap().descendingMap()),
                Maps.transformValues(by, rate -> rate),
                Maps.filterValues(Collections.unmodifiableMap(by), rate -> rate == 1))) {
            assertThat(read(print(new Rates(view)), Rates.class).by.get("USD")).isOne();
            assertThat(read(print(new Names(view.keySet())), Names.class).all.contains("USD"))
                    .isTrue();
        }
        Set<String> names = Collections.newSetFromMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
        names.add("usd");
        assertThat(read(print(new Names(names)), Names.class).all.contains("USD"))
                .isTrue();
        String union = print(new Names(Sets.union(names, Set.of("EUR"))));
        assertThat(union).contains("[\"usd\",\"EUR\"]");
        assertThatThrownBy(() -> read(union, Names.class)).isInstanceOf(JsonMismatch.class);
    }

    @Test
    void decimalKeysAreFoundWhateverIsDeclaredOrWrapped() throws IOException {
        TreeMap<BigDecimal, String> by = new TreeMap<>(Map.of(new BigDecimal("1.50"), "vol"));
        BigDecimal key = new BigDecimal("1.5");
        assertThat(read(print(new Smile(Collections.unmodifiableMap(by))), Smile.class)
                        .by
                        .get(key))
                .isEqualTo("vol");
        Strikes strikes = read(
                print(new Strikes(
                        by,
                        ImmutableSortedMap.copyOf(by),
                        new ConcurrentSkipListMap<>(by),
                        Collections.unmodifiableCollection(by.keySet()))),
                Strikes.class);
        assertThat(List.of(strikes.sequenced, strikes.immutable, strikes.concurrent))
                .allMatch(map -> map.containsKey(key));
        assertThat(strikes.keys.contains(key)).isTrue();
    }

    @Test
    void aWrapperThatFindsOnlyEqualKeysIsPlain() {
        for (Comparator<String> order :
                List.<Comparator<String>>of(Comparator.naturalOrder(), Comparator.reverseOrder())) {
            assertThat(print(new Rates(Collections.unmodifiableMap(rates(order).by))))
                    .doesNotContain("TreeMap");
        }
        Map<String, Integer> by = Collections.unmodifiableMap(rates(String.CASE_INSENSITIVE_ORDER).by);
        assertThat(JSON.write(by.values(), Collection.class, JsonWriter.Numbers.STANDARD))
                .isEqualTo("[2,1]");
    }

    @Test
    void anEntryHasTheClassUnderWhichItsFirstAnswerWasSaved() {
        Object entry = new ArgumentReading(JSON, null, true)
                .during(() ->
                        requireNonNull(JSON.reader.read(Map.of("USD", true), JSON.classes.type(Map.Entry.class))));
        assertThat(entry).isExactlyInstanceOf(AbstractMap.SimpleEntry.class);
    }

    @Test
    void aColumnAndAMultisetDoNotLoseTheirComparators() throws IOException {
        Comparator<String> order = String.CASE_INSENSITIVE_ORDER;
        TreeBasedTable<String, String, Integer> table = TreeBasedTable.create(order, order);
        table.put("USD", "1y", 1);
        assertThat(read(print(new Rates(table.column("1y"))), Rates.class).by.get("usd"))
                .isOne();
        assertThat(read(print(new Names(table.column("1y").keySet())), Names.class)
                        .all
                        .contains("usd"))
                .isTrue();

        TreeMultiset<String> counts = TreeMultiset.create(order);
        counts.add("USD", 2);
        String json = JSON.write(counts, Collection.class, JsonWriter.Numbers.STANDARD);
        assertThat(json).contains("[\"USD\",\"USD\"]");
        assertThatThrownBy(() -> read(json, Collection.class)).isInstanceOf(JsonMismatch.class);
    }

    @Test
    void anyViewThatTakesItsKeysFromASortedOneIsPrintedButNotRead() {
        Comparator<String> order = String.CASE_INSENSITIVE_ORDER;
        Table<String, String, Integer> table = TreeBasedTable.create(Comparator.<String>naturalOrder(), order);
        table.put("1y", "usd", 1);
        table.put("2y", "eur", 2);
        Multimap<String, String> names = TreeMultimap.create(Comparator.<String>naturalOrder(), order);
        names.put("1y", "usd");
        Multimap<String, BigDecimal> strikes =
                MultimapBuilder.hashKeys().treeSetValues().build();
        strikes.put("1y", new BigDecimal("1.50"));

        assertThat(List.<Object>of(
                        table.columnKeySet(),
                        table.columnMap(),
                        table.columnMap().keySet(),
                        com.google.common.collect.Tables.transpose(table).rowKeySet(),
                        Collections2.filter(table.row("1y").keySet(), name -> !name.isEmpty()),
                        names.values(),
                        names.entries(),
                        table.cellSet(),
                        rates(order).by.entrySet(),
                        Collections.unmodifiableMap(rates(order).by).entrySet(),
                        ImmutableSortedMap.copyOf(rates(order).by, order).entrySet(),
                        Collections2.filter(
                                Sets.union(Set.of("yen"), rates(order).by.keySet()), name -> !name.isEmpty()),
                        Collections.unmodifiableCollection(names.values()),
                        strikes.values(),
                        ImmutableSetMultimap.<String, String>builder()
                                .orderValuesBy(order)
                                .putAll(names)
                                .build()
                                .values()))
                .allSatisfy(view -> {
                    Class<?> type = view instanceof Map ? Map.class : Collection.class;
                    String json = JSON.write(view, type, JsonWriter.Numbers.STANDARD);
                    assertThatThrownBy(() -> read(json, type)).hasMessageContaining("sorted by a comparator");
                });
    }

    @Test
    void aViewThatTakesItsKeysFromElsewhereIsPlain() {
        Comparator<String> order = String.CASE_INSENSITIVE_ORDER;
        Table<String, String, Integer> table = TreeBasedTable.create(order, Comparator.<String>naturalOrder());
        table.put("usd", "USD", 1);
        Multimap<String, String> links =
                MultimapBuilder.hashKeys().treeSetValues(order).build();
        links.put("usd", "usd");
        Set<String> names = new TreeSet<>(order);
        names.add("usd");
        Table<String, String, Set<String>> cells = HashBasedTable.create();
        cells.put("usd", "usd", names);

        assertThat(List.<Object>of(
                        table.columnKeySet(),
                        table.columnMap(),
                        table.values(),
                        links.asMap(),
                        links.keySet(),
                        cells.rowMap(),
                        cells.columnKeySet(),
                        ImmutableMap.of("usd", names),
                        HashBiMap.create(Map.of("usd", names))))
                .allSatisfy(view -> assertThat(JSON.write(view, Object.class, JsonWriter.Numbers.STANDARD))
                        .doesNotContain("unknown"));
    }

    @Test
    void aReversedMapIsPlain() {
        assertThat(print(rates(Comparator.reverseOrder()))).isEqualTo("{\"by\":{\"usd\":1,\"gold\":2}}");
    }

    @Test
    void aMapThatALambdaSortsIsPrintedButNotReadWithoutIt() {
        String json = print(rates(Comparator.comparing(String::length)));
        assertThat(json).contains("{\"usd\":1,\"gold\":2}");
        assertThatThrownBy(() -> read(json, Rates.class)).isInstanceOf(JsonMismatch.class);
    }

    @Test
    void anObjectThatOccursTwiceIsOneUnlessOneWasEdited() throws IOException {
        Node root = new Node();
        String json = print(new Graph(List.of(root, new Node()), root));

        Graph graph = read(json, Graph.class);
        assertThat(graph.root).isSameAs(graph.nodes.getFirst()).isNotSameAs(graph.nodes.getLast());
        assertThat(print(graph)).isEqualTo(json);
        Graph edited = read(json.replaceFirst("\"size\":0", "\"size\":7"), Graph.class);
        assertThat(List.of(edited.nodes.getFirst().size, ((Node) edited.root).size))
                .containsExactly(7, 0);
    }

    @Test
    void objectsOfTwoResultsStayApart() throws IOException {
        Node root = new Node();
        String both =
                "[" + print(new Graph(List.of(root), root)) + "," + print(new Graph(List.of(root, root), 1)) + "]";
        Graph[] graphs = read(both, Graph[].class);
        assertThat(graphs[0].nodes.getFirst()).isNotSameAs(graphs[1].nodes.getFirst());
    }

    @Test
    void anEntryIsNotTakenForTheNameOfItsMapsClass() throws IOException {
        assertThatThrownBy(() -> read("{\"by\":{\"@type\":\"java.util.HashMap\"}}", Notes.class))
                .isInstanceOf(JsonMismatch.class);
        for (Map<String, String> by : List.of(
                Map.of("@type", "java.util.HashMap"),
                Map.of("@type", "Person"),
                Map.of("@type", "java.util.TreeMap", "@comparator", "a", "@elements", "b"))) {
            assertThat(read(print(new Notes(by)), Notes.class).by).isEqualTo(by);
        }
    }

    @Test
    void aNumberThatIsNamedADecimalStillFitsAnyNumericType() throws IOException {
        String named = "[\"java.math.BigDecimal\",1.10]";
        assertThat(read(named, Object.class)).isEqualTo(new BigDecimal("1.10"));
        assertThat(read(named, Double.class)).isEqualTo(1.1);
    }
}
