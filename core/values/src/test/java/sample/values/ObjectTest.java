package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

/** Classes with no codec. */
@SuppressWarnings({"UnusedVariable", "EffectivelyPrivate", "UnnecessaryLambda", "AssignmentExpression"})
class ObjectTest {
    static class Instrument {
        private final String name;

        Instrument(String name) {
            this.name = name;
        }
    }

    static final class Bond extends Instrument {
        private final double rate;
        private int hash;

        Bond(String name, double percent) {
            super(name);
            rate = percent / 100;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bond bond && bond.rate == rate;
        }

        @Override
        public int hashCode() {
            int known = hash;
            if (known == 0) {
                hash = known = Double.hashCode(rate);
            }
            return known;
        }
    }

    /** Each getter looks lazy, but only some fields are caches. */
    static final class Series {
        private final double[] values;
        private volatile Double sum;
        private double[] sorted;
        private List<String> notes;
        private String id;
        private boolean seen;
        private transient int weight;

        Series(double... values) {
            this.values = values;
        }

        double sum() {
            if (sum == null) {
                synchronized (this) {
                    if (sum == null) {
                        sum = Arrays.stream(values).sum();
                    }
                }
            }
            return sum;
        }

        double[] sorted() {
            return sorted == null ? (sorted = Arrays.stream(values).sorted().toArray()) : sorted;
        }

        List<String> notes() {
            if (notes == null) {
                notes = new ArrayList<>();
            }
            return notes;
        }

        String id() {
            if (id == null) {
                id = UUID.randomUUID().toString();
            }
            return id;
        }

        boolean wasSeen() {
            if (!seen) {
                seen = true;
                return false;
            }
            return seen;
        }

        void weigh() {
            weight++;
        }
    }

    static final class Desk {
        final Desk parent;
        final Set<Desk> children = new HashSet<>();

        Desk(Desk parent) {
            this.parent = parent;
            if (parent != null) {
                parent.children.add(this);
            }
        }
    }

    static final class Ticker {
        private static final Map<String, Ticker> ALL = new HashMap<>();

        static Ticker of(String name) {
            return ALL.computeIfAbsent(name, _ -> new Ticker());
        }
    }

    static final class Payoff {
        private final DoubleUnaryOperator function = spot -> spot;
    }

    private final Trip trip = new Trip();

    @Test
    void everyFieldIsCopiedAndNoConstructorRuns() {
        Bond copy = trip.copy(new Bond("a", 5));
        assertThat(copy.rate).isEqualTo(0.05);
        assertThat(((Instrument) copy).name).isEqualTo("a");
        assertThat(trip.encode(new Bond("a", 5))).isNotEqualTo(trip.encode(new Bond("b", 5)));
    }

    @Test
    void onlyAClassWithoutEqualsKeepsItsIdentity() throws Throwable {
        Bond bond = new Bond("a", 5);
        assertThat(trip.encode(List.of(bond, bond))).isEqualTo(trip.encode(List.of(bond, new Bond("a", 5))));
        assertThat(trip.here.isShareable(bond))
                .as("with a lazy field and no barrier")
                .isFalse();

        Instrument plain = new Instrument("a");
        List<Instrument> copies = trip.copy(List.of(plain, plain, new Instrument("a")));
        assertThat(copies.get(0)).isSameAs(copies.get(1)).isNotSameAs(copies.get(2));
        assertThat(trip.here.isShareable(plain)).isFalse();
        Arguments passed = trip.here.pass(new Object[] {plain});
        Received received = trip.there.receive(passed.bytes());
        assertThat(trip.here.decodeOutcome(received.encodeResult(received.values()[0]), passed))
                .isSameAs(plain);
    }

    @Test
    void fillingACacheChangesNoArgumentAndNoKeyOfAnImmutableObject() {
        Bond hashed = new Bond("a", 5);
        assertThat(Set.of(hashed, 1, 2)).hasSize(3);
        assertThat(trip.encode(hashed)).isEqualTo(trip.encode(new Bond("a", 5)));

        byte[] fresh = trip.encode(new Series(2, 1));
        Received received = trip.there.receive(fresh);
        Series series = (Series) received.values()[0];
        assertThat(series.sum() + series.sorted()[0] + series.notes().size()).isEqualTo(4);
        assertThatCode(received::checkUnchanged).doesNotThrowAnyException();

        Series copy = trip.copy(series);
        copy.values[0] = 9;
        assertThat(copy.sum()).as("a sum that was taken before the change").isEqualTo(3);
    }

    @Test
    void stateThatLooksLikeACacheIsInTheKey() {
        for (Consumer<Series> change : List.<Consumer<Series>>of(
                series -> series.notes().add("late"),
                series -> series.sorted()[0] = 9,
                Series::id,
                Series::wasSeen,
                Series::weigh,
                series -> {
                    series.values[0] = 7;
                    series.sum();
                    series.values[0] = 2;
                })) {
            Series series = new Series(2, 1);
            change.accept(series);
            assertThat(trip.encode(series)).isNotEqualTo(trip.encode(new Series(2, 1)));
            assertThat(trip.copy(series)).usingRecursiveComparison().isEqualTo(series);
        }
    }

    @Test
    void objectsMayReferBackToEachOther() {
        Desk copy = trip.copy(new Desk(new Desk(null)));
        assertThat(copy.parent.children).containsExactly(copy);
    }

    @Test
    void whatCannotBeCopiedFaithfullyIsRefused() {
        assertThatThrownBy(() -> trip.encode(Ticker.of("a"))).hasMessageContaining("keeps a table of its instances");
        assertThatThrownBy(() -> trip.encode(new Payoff()))
                .hasMessageContaining("ObjectTest$Payoff.function, a lambda for");
    }
}
