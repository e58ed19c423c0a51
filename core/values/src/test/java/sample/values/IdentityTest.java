package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What counts as the same value, and what is refused. */
@SuppressWarnings({"UnusedMethod", "UnusedVariable"})
class IdentityTest {
    record Model(long seed, int portfolios, int cost) {}

    record Node(Object left, Object right) {}

    private final Trip trip = new Trip();

    static double position(Model model, long id, int scenario) {
        return 0;
    }

    static void models(List<Model> models) {}

    @Test
    void lookalikesGetDifferentBytes() {
        List<Object> values = Arrays.asList(
                null,
                1,
                1L,
                (short) 1,
                1f,
                1.0,
                "1",
                '1',
                0.0,
                -0.0,
                "\ud800",
                "?",
                new BigDecimal("1.0"),
                new BigDecimal("1.00"),
                List.of("ab", "c"),
                List.of("a", "bc"),
                Arrays.asList("a", "bc"),
                Stream.of("a", "bc").toList(),
                new Object[0],
                new String[0],
                new int[0],
                new LinkedHashSet<>(List.of(1, 2)),
                new LinkedHashSet<>(List.of(2, 1)));
        assertThat(values.stream().map(value -> Key.ofContent(trip.encode(value))))
                .doesNotHaveDuplicates();
    }

    @Test
    void randomOrderAndImmutableIdentityPlayNoPart() {
        assertThat(trip.encode(Set.of("Aa", "BB", 3))).isEqualTo(trip.encode(Set.of(3, "BB", "Aa")));
        assertThat(trip.encode(Map.of("Aa", 1, "BB", 2))).isEqualTo(trip.encode(Map.of("BB", 2, "Aa", 1)));
        Model model = new Model(1, 2, 3);
        assertThat(trip.encode(List.of(model, model))).isEqualTo(trip.encode(List.of(model, new Model(1, 2, 3))));
    }

    @Test
    void declaredTypesCostNoNames() {
        Signature position = Trip.signature(trip.sender, IdentityTest.class, "position");
        Object[] arguments = {new Model(Long.MIN_VALUE, 40_000, 1000), Long.MAX_VALUE, 2000};
        byte[] bytes = position.pass(arguments).bytes();
        assertThat(bytes.length).isLessThanOrEqualTo(28);
        assertThat(position.decodeArguments(bytes)).isEqualTo(arguments);
        assertThat(position.encodeResult(0.1)).hasSize(9);
    }

    @Test
    void theFormatAndItsKeysStayAsTheyAre() {
        byte[] bytes = trip.encode(new ArrayList<>(List.of(1, "a", LocalDate.EPOCH, Map.of())));
        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("206100080d021502612200800000");
        // printf '\0%.0s' {1..16} | sha256sum
        assertThat(Key.ofContent(new byte[0])).hasToString("374708fff7719dd5979ec875d56cd228");
    }

    @Test
    void aMutableObjectHeldTwiceStaysOne() {
        int[] shared = {1};
        Node copy = trip.copy(new Node(shared, List.of(shared, shared.clone())));
        assertThat(((List<?>) copy.right).get(0)).isSameAs(copy.left);
        assertThat(((List<?>) copy.right).get(1)).isNotSameAs(copy.left);
    }

    @Test
    void accessOrderIsKeptAndNotDisturbed() {
        Map<Integer, Integer> recent = new LinkedHashMap<>(4, 0.75f, true);
        List.of(1, 2, 3).forEach(key -> recent.put(key, key));
        Map<Integer, Integer> copy = trip.copy(recent);
        assertThat(copy.get(1)).isOne();
        assertThat(copy.keySet()).containsExactly(2, 3, 1);
        assertThat(recent.keySet()).containsExactly(1, 2, 3);
    }

    @Test
    void viewsKeepTheirOrder() {
        Map<Integer, Integer> large = new HashMap<>();
        IntStream.range(0, 100_000).forEach(i -> large.put(i, i));
        Map<String, Integer> fixed = Map.of("a", 1, "b", 2, "c", 3);
        for (Collection<?> view : List.of(large.values(), fixed.keySet(), fixed.values())) {
            assertThat(Observer.observe(trip.copy(view).toArray())).isEqualTo(Observer.observe(view.toArray()));
        }
    }

    @Test
    void sharedRecordsDoNotUnfold() {
        Object graph = "leaf";
        Object sets = "leaf";
        for (int i = 0; i < 80; i++) {
            graph = new Node(graph, graph);
            sets = Set.of(i, new Object[] {sets});
        }
        assertThat(trip.copy(graph)).isInstanceOf(Node.class);
        assertThat(trip.copy(sets)).isInstanceOf(Set.class);
        assertThat(trip.here.isShareable(graph)).isFalse();
        assertThat(trip.copy(Collections.nCopies(100_000, "x".repeat(1 << 20)))).hasSize(100_000);
    }

    @Test
    void deepValuesWorkUpToTheLimit() {
        int length = 0;
        for (Object at = trip.copy(chain(100_000)); at instanceof Node node; at = node.right) {
            length++;
        }
        assertThat(length).isEqualTo(100_000);
        assertThatThrownBy(() -> trip.encode(chain(250_001))).hasMessageContaining("nested more than 250000 deep");
    }

    @Test
    void cyclesAreRefused() {
        List<Object> list = new ArrayList<>();
        list.add(new Node(list, null));
        assertThatThrownBy(() -> trip.encode(list)).hasMessageContaining("ArrayList in it contains itself");
        Object[] array = new Object[1];
        array[0] = Ref.of(array);
        assertThatThrownBy(() -> trip.encode(array)).hasMessageContaining("Ref in it contains itself");
    }

    @Test
    @SuppressWarnings("serial")
    void anUnsupportedTypeIsNamedWithItsFunctionAndParameter() {
        class MyList extends ArrayList<Object> {}
        Comparator<String> byLength = Comparator.comparing(String::length);
        for (Object value : List.of(new Random(), new MyList(), new IdentityHashMap<>(), Model.class)) {
            assertThatThrownBy(() -> trip.encode(List.of(value)))
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContainingAll(
                            "Trip.identity",
                            "parameter 1 (Object value)",
                            value.getClass().getName());
        }
        assertThatThrownBy(() -> trip.encode(new TreeSet<>(byLength))).hasMessageContaining("implements Comparator");
        assertThatThrownBy(() -> trip.encode(Collections.unmodifiableSet(new TreeSet<>(byLength))))
                .hasMessageContaining("implements Comparator");
        assertThatThrownBy(() -> trip.here.encodeResult(new Random())).hasMessageContaining("result of");
        Signature models = Trip.signature(trip.sender, IdentityTest.class, "models");
        assertThatThrownBy(() -> models.pass(new Object[] {List.of("a")}).bytes())
                .hasMessageContaining("unchecked cast");
    }

    @Test
    void onlyDeeplyImmutableResultsAreShared() {
        assertThat(trip.here.isShareable(new Node(List.of("a", Optional.of(1)), Ref.of(new int[1]))))
                .isTrue();
        assertThat(trip.here.isShareable(new Node(null, List.of(new int[1])))).isFalse();
        assertThat(trip.here.isShareable(Map.of(1, new ArrayList<>()))).isFalse();
    }

    @Test
    void argumentsReadAsShortText() {
        Object value = new Node("a\nb", Map.of(1, new int[100]));
        assertThat(trip.there.describeArguments(trip.encode(value)))
                .isEqualTo("Node[left=\"a b\", right={1=[0, 0, 0, 0, 0, 0, 0, 0, ...]}]");
    }

    private static Object chain(int length) {
        Object head = null;
        for (int i = 0; i < length; i++) {
            head = new Node(null, head);
        }
        return head;
    }
}
