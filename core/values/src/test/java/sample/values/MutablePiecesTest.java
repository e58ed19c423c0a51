package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Arguments that can change are not walked or hashed again while they stay the same, and no call can tell. */
class MutablePiecesTest {
    /** After so many calls, a process has learned all that it will of an argument. */
    private static final int ENOUGH = 6;

    record Quote(String name, double bid) {}

    record Request(int id, Object data) {}

    static final class Market {
        int day;
        double[][] vols = new double[20][40];
        Map<String, double[]> curves = new HashMap<>();
        TreeMap<Integer, Double> fixings = new TreeMap<>();
        Map<String, Integer> recent = new LinkedHashMap<>(16, 0.75f, true);
        List<Quote> quotes = new ArrayList<>();
        List<Quote> shown = Collections.unmodifiableList(quotes);

        Market() {
            vols[3][3] = Double.NaN;
            for (int i = 0; i < 10; i++) {
                curves.put("c" + i, new double[] {i, 1});
                fixings.put(i, i * 0.5);
                recent.put("r" + i, i);
                quotes.add(new Quote("q" + i, i));
            }
        }
    }

    record Change(String name, Consumer<Market> edit) {
        @Override
        public String toString() {
            return name;
        }
    }

    /** It is empty until a test has passed the array that it then gets. */
    static double[] late;

    private static final ProgramClasses PROGRAM = new ProgramClasses() {
        @Override
        public boolean usesParallelStreams() {
            return true;
        }

        @Override
        public List<StaticField> staticRoots() {
            return List.of(new StaticField(MutablePiecesTest.class.getName(), "late"));
        }
    };

    private final MemoryStore store = new MemoryStore();
    private final Signature caller = onNewJvm();
    private final Signature callee = onNewJvm();

    static Object three(Object first, Object second, Object third) {
        return List.of(first, second, third);
    }

    private Signature onNewJvm() {
        return Trip.signature(new Values(getClass().getClassLoader(), store, true, PROGRAM), getClass(), "three");
    }

    static Stream<Change> changes() {
        return Stream.of(
                new Change("a field", market -> market.day++),
                new Change("a cell", market -> market.vols[19][39]++),
                new Change("a zero's sign", market -> market.vols[0][0] *= -1),
                new Change("a NaN's bits", market -> market.vols[3][3] = Double.longBitsToDouble(-1)),
                new Change("one row in two places", market -> market.vols[1] = market.vols[0]),
                new Change("a map's array", market -> market.curves.get("c5")[0]++),
                new Change("a map's size", market -> market.curves.remove("c6")),
                new Change("a map's table", market -> {
                    IntStream.range(0, 40).forEach(i -> market.curves.put("more" + i, null));
                    market.curves.values().removeIf(curve -> curve == null);
                }),
                new Change("a tree's value", market -> market.fixings.merge(4, 1.0, Double::sum)),
                new Change("an order of access", market -> market.recent.get("r0")),
                new Change("a list's item", market -> market.quotes.set(9, market.quotes.get(8))),
                new Change("what a wrapper shows", market -> {
                    market.shown = Collections.unmodifiableList(new ArrayList<>(market.quotes));
                }));
    }

    private byte[] passOften(Signature signature, Object... arguments) {
        byte[] walked = onNewJvm().pass(arguments).bytes();
        for (int call = 0; call < ENOUGH; call++) {
            assertThat(signature.pass(arguments).bytes()).isEqualTo(walked);
        }
        return walked;
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aChangeBetweenCallsNeverHits(Change change) {
        Market market = new Market();
        byte[] before = passOften(caller, 1, market, "");
        change.edit().accept(market);
        assertThat(passOften(caller, 1, market, "")).isNotEqualTo(before);
    }

    @Test
    void aTreeThatIsCutElsewhereNeverHits() {
        Market market = new Market();
        byte[] before = passOften(caller, 1, market, "");
        Map<Integer, Double> entries = new TreeMap<>(market.fixings).descendingMap();
        market.fixings.clear();
        entries.forEach(market.fixings::put);
        assertThat(passOften(caller, 1, market, "")).isNotEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aBodyThatChangesItsCopyFailsAndNoOtherSeesThat(Change change) {
        for (Object beside : List.of("", new double[1])) {
            byte[] bytes = caller.pass(new Object[] {beside, new Market(), ""}).bytes();
            for (int call = 0; call < ENOUGH; call++) {
                Received received = callee.receive(bytes);
                assertThat(passOften(callee, received.values())).isEqualTo(bytes);
                received.checkUnchanged();
                change.edit().accept((Market) received.values()[1]);
                assertThat(passOften(callee, received.values())).isNotEqualTo(bytes);
                assertThatThrownBy(received::checkUnchanged).hasMessageContaining("changed its parameter 2");
            }
        }
    }

    @Test
    void aChangeBesideAPieceAndASwapOfLikeRowsAreSeen() {
        byte[] bytes =
                caller.pass(new Object[] {new double[1], new Market(), ""}).bytes();
        for (int call = 0; call < ENOUGH; call++) {
            Received beside = callee.receive(bytes);
            ((double[]) beside.values()[0])[0]++;
            assertThatThrownBy(beside::checkUnchanged).hasMessageContaining("changed its parameter 1");
            Received swapped = callee.receive(bytes);
            Collections.swap(Arrays.asList(((Market) swapped.values()[1]).vols), 0, 1);
            assertThatThrownBy(swapped::checkUnchanged).hasMessageContaining("changed its parameter 2");
        }
    }

    @Test
    void anArrayThatBecomesAConstantIsNamed() {
        Market market = new Market();
        byte[] before = passOften(caller, 1, market, "");
        late = market.vols[2];
        try {
            assertThat(passOften(caller, 1, market, "")).isNotEqualTo(before);
        } finally {
            late = null;
        }
    }

    @Test
    void aDuplicateIsNeitherDecodedNorHashedAgain() {
        Market market = new Market();
        byte[] bytes = passOften(caller, 1, market, "");
        callee.receive(bytes);
        Market one = (Market) callee.receive(bytes).values()[1];
        Market other = (Market) callee.receive(bytes).values()[1];
        assertThat(one.quotes.getFirst()).isSameAs(other.quotes.getFirst());
        assertThat(one.vols[0]).isNotSameAs(other.vols[0]);

        AtomicInteger hashed = new AtomicInteger();
        for (int call = 0; call < ENOUGH; call++) {
            caller.pass(new Object[] {1, market, ""}).keyFor(new Key(1, 2), (function, arguments) -> {
                hashed.incrementAndGet();
                return Key.ofCall(function, arguments);
            });
        }
        assertThat(hashed).hasValue(1);
    }

    /** The arguments share parts in every way, and now and then one changes. */
    @Test
    void anySeriesOfCallsHasTheBytesKeysAndCopiesOfANewJvm() throws Throwable {
        Random random = new Random(59);
        List<Change> changes = changes().toList();
        for (int series = 0; series < 12; series++) {
            Market market = new Market();
            Market twisted = new Market();
            twisted.curves.put("again", twisted.vols[7]);
            double[][] bulk = new double[300][40];
            bulk[5] = market.vols[5];
            List<Object> pool = List.of(
                    1,
                    new double[2],
                    market,
                    market,
                    twisted,
                    twisted,
                    market.vols,
                    market.vols[4],
                    market.curves.keySet(),
                    market.shown,
                    new Request(series, market),
                    new Quote("names a class", 0),
                    series % 4 == 0 ? bulk : 2,
                    series % 4 == 1 ? Ref.of(market.vols[6]) : 3);
            for (int call = 0; call < 150; call++) {
                if (random.nextInt(40) == 0) {
                    changes.get(random.nextInt(changes.size())).edit().accept(random.nextBoolean() ? market : twisted);
                }
                Object[] arguments =
                        random.ints(3, 0, pool.size()).mapToObj(pool::get).toArray();
                check(arguments, new Key(0, random.nextInt(2)));
            }
        }
    }

    private void check(Object[] arguments, Key function) throws Throwable {
        Arguments passed = caller.pass(arguments);
        assertThat(passed.bytes()).isEqualTo(onNewJvm().pass(arguments).bytes());
        assertThat(passed.keyFor(function, Key::ofCall)).isEqualTo(Key.ofCall(function, passed.bytes()));

        Received received = callee.receive(passed.bytes());
        Signature fresh = onNewJvm();
        Received decoded = fresh.receive(passed.bytes());
        assertThat(callee.pass(received.values()).bytes())
                .isEqualTo(fresh.pass(decoded.values()).bytes());
        received.checkUnchanged();

        byte[] outcome = received.encodeResult(received.values().clone());
        assertThat(outcome).isEqualTo(decoded.encodeResult(decoded.values().clone()));
        Object[] result = (Object[]) caller.decodeOutcome(outcome, passed);
        for (int i = 0; i < arguments.length; i++) {
            if (arguments[i] instanceof Market || arguments[i].getClass().isArray()) {
                assertThat(result[i]).isSameAs(arguments[i]);
            }
        }
    }
}
