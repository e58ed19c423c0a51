package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records come back with the fields that they had, whatever their constructors and accessors do. */
class RecordTest {
    private record Percent(byte tag, String name, double rate, boolean flag, long id, char unit, Object extra) {
        Percent {
            if (rate < 1) {
                throw new IllegalArgumentException();
            }
            rate /= 100;
            name += "%";
        }
    }

    private record Doubled(int value) {
        Doubled {
            value *= 2;
        }
    }

    private record Halved(double[] weights) {
        Halved {
            weights[0] /= 2;
        }
    }

    private record Copied(Map<Integer, Integer> map) {
        Copied {
            map = new HashMap<>(map);
        }
    }

    private record Masked(int value) {
        @Override
        public int value() {
            return value + 1;
        }
    }

    private final Trip trip = new Trip();

    @Test
    void aConstructorIsNotAppliedTwice() {
        Percent percent = new Percent((byte) 1, "a", 5, true, 7, 'u', List.of());
        assertThat(trip.copy(percent)).isEqualTo(percent);
        assertThat(trip.copy(new Doubled(0)).value).isZero();
        assertThat(trip.copy(new Doubled(1)).value).isEqualTo(2);
        assertThat(trip.copy(new Halved(new double[] {8})).weights).containsExactly(4);
    }

    @Test
    void aDefensiveCopyKeepsTheOrderOfTheOriginal() {
        Copied copied = new Copied(Map.of(1, 1, 16, 2));
        IntStream.range(100, 200).forEach(key -> copied.map.put(key, key));
        copied.map.keySet().removeIf(key -> key >= 100);
        assertThat(trip.copy(copied).map).containsExactlyEntriesOf(copied.map);
    }

    @Test
    void accessorsPlayNoPart() {
        assertThat(trip.copy(new Masked(1)).value()).isEqualTo(2);
    }

    @Test
    void localAndEmptyRecordsWork() {
        record Nothing() {}
        assertThat(trip.copy(new Nothing())).isEqualTo(new Nothing());
    }
}
