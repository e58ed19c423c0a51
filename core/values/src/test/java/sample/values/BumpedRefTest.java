package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A change to a large {@code Ref}'s content is met at the very next pass, however many came just before. */
class BumpedRefTest {
    static final class Quote {
        double rate;
        Object source = "broker";
    }

    static final class Named {
        private final String name;
        private int hash;

        Named(String name) {
            this.name = name;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Named named && name.equals(named.name);
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = name.hashCode();
            }
            return hash;
        }
    }

    record Market(double[] factors, Object part) {}

    private final Trip trip = new Trip();

    private Ref<Market> oftenPassed(Object part) {
        Ref<Market> ref = Ref.of(new Market(new double[200_000], part));
        for (int pass = 0; pass < 20; pass++) {
            trip.encode(ref);
        }
        return ref;
    }

    private <T> void isRefused(T part, Consumer<T> change) {
        Ref<Market> ref = oftenPassed(part);
        change.accept(part);
        assertThatThrownBy(() -> trip.encode(ref)).hasMessageContaining("the content of a Ref was changed");
    }

    @Test
    void inArraysAndFields() {
        isRefused(new double[3], numbers -> numbers[1] = -0.0);
        isRefused(new String[] {"a"}, names -> names[0] = "b");
        isRefused(new Quote(), quote -> quote.rate = 1);
        isRefused(List.of(new Quote()), quotes -> quotes.getFirst().source = "screen");
    }

    @Test
    void inCollectionsAndBehindViews() {
        isRefused(new ArrayList<>(List.of(1, 2)), Collections::reverse);
        isRefused(new HashMap<>(Map.of(1, 2)), map -> map.put(1, 3));
        Integer[] array = {1, 2};
        isRefused(Collections.unmodifiableList(Arrays.asList(array)), _ -> array[0] = 3);
        TreeMap<Integer, Integer> tree = new TreeMap<>(Map.of(1, 1, 2, 2));
        isRefused(tree.tailMap(2), _ -> tree.put(2, 3));
        isRefused(Collections.unmodifiableMap(tree), _ -> tree.put(2, 4));
    }

    @Test
    void inPartsThatShowNoFields() {
        isRefused(new BitSet(), bits -> bits.set(3));
        isRefused(new AtomicLong(), AtomicLong::incrementAndGet);
        isRefused(Ref.of(new int[5000]), inner -> inner.get()[7]++);
    }

    @Test
    void whatNoCodeCanSeeIsNoChange() {
        List<Object> parts = new ArrayList<>(List.of(new Named("EUR"), 1.5));
        Ref<Market> ref = oftenPassed(parts);
        byte[] before = trip.encode(ref);

        var _ = parts.getFirst().hashCode();
        parts.set(1, 1.5);

        assertThat(trip.encode(ref)).isEqualTo(before);
        parts.set(1, 2.5);
        assertThatThrownBy(() -> trip.encode(ref)).hasMessageContaining("the content of a Ref was changed");
    }

    @Test
    void inARefThatArrivedInsideOthers() {
        Ref<List<Ref<Ref<double[]>>>> outer = trip.copy(Ref.of(List.of(Ref.of(Ref.of(new double[3])))));
        outer.get().getFirst().get().get()[1]++;
        assertThatThrownBy(() -> trip.there.pass(new Object[] {outer}))
                .hasMessageContaining("the content of a Ref was changed");
    }
}
