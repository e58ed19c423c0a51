package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Values that look immutable, and have a part that is not. */
class SharedPartsTest {
    record Market(List<String> names, Ref<double[]> shock) {}

    static final class ByDistance implements Comparator<Integer> {
        int centre;

        @Override
        public int compare(Integer a, Integer b) {
            return Math.abs(a - centre) - Math.abs(b - centre);
        }
    }

    private final Trip trip = new Trip();

    @Test
    void aReversedComparatorIsOnlyAsImmutableAsItsOwn() {
        assertThat(trip.here.isShareable(Collections.reverseOrder(new ByDistance())))
                .isFalse();
        assertThat(trip.here.isShareable(String.CASE_INSENSITIVE_ORDER.reversed()))
                .isTrue();
    }

    @Test
    void aChangeToARefInALargeArgumentIsFound() {
        double[] shock = {0};
        Market market =
                new Market(IntStream.range(0, 10_000).mapToObj(i -> "name " + i).toList(), Ref.of(shock));
        assertThat(trip.encode(market)).hasSizeLessThan(100);
        shock[0] = 1;
        assertThatThrownBy(() -> trip.encode(market)).hasMessageContaining("the content of a Ref was changed");
    }
}
