package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.Ref;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An object stays one, and two stay two, whichever {@code Ref}s they lie in. */
class RefTiesTest {
    record Curve(double[] points) {}

    record Book(List<String> notes, Ref<?> positions) {}

    static final class Position {}

    @SuppressWarnings("serial")
    static final class Rejected extends RuntimeException {
        final Object input;

        Rejected(Object input) {
            this.input = input;
        }
    }

    private final MemoryStore store = new MemoryStore();

    static Object pair(Object first, Object second) {
        return List.of(first, second);
    }

    private Signature onNewMachine() {
        return Trip.signature(
                new Values(getClass().getClassLoader(), store, true, ProgramClasses.NONE), getClass(), "pair");
    }

    /** What a function gets from a parent that hands its arguments on without looking at them. */
    private List<Object> handedOn(Object first, Object second) {
        Signature parent = onNewMachine();
        byte[] sent = onNewMachine().pass(new Object[] {first, second}).bytes();
        Received received =
                onNewMachine().receive(parent.pass(parent.decodeArguments(sent)).bytes());
        received.checkUnchanged();
        return List.of(received.values());
    }

    private Object call(Object argument, UnaryOperator<Object> body) throws Throwable {
        Signature caller = onNewMachine();
        Arguments passed = caller.pass(new Object[] {argument, 0});
        Received received = onNewMachine().receive(passed.bytes());
        return caller.decodeOutcome(received.encodeResult(body.apply(received.values()[0])), passed);
    }

    /** Spells a value out, with a number for each array and each mutable list. */
    private static String outline(Object value) {
        return outline(value, new IdentityHashMap<>());
    }

    private static String outline(Object value, IdentityHashMap<Object, Integer> seen) {
        if (value instanceof double[] || value instanceof ArrayList) {
            Integer earlier = seen.putIfAbsent(value, seen.size());
            if (earlier != null) {
                return "#" + earlier;
            }
        }
        return switch (value) {
            case double[] array -> "{" + array[0] + "}";
            case Ref<?> ref -> "Ref(" + outline(ref.get(), seen) + ")";
            default ->
                ((List<?>) value)
                        .stream().map(part -> outline(part, seen)).toList().toString();
        };
    }

    private static Object randomValue(Random random, List<Object> made, int depth) {
        if (!made.isEmpty() && random.nextInt(3) == 0) {
            return made.get(random.nextInt(made.size()));
        }
        Object value = switch (depth == 0 ? 0 : random.nextInt(6)) {
            case 0 -> new double[] {random.nextInt(2)};
            case 1, 2, 3 -> Ref.of(randomValue(random, made, depth - 1));
            default -> {
                List<Object> parts =
                        List.of(randomValue(random, made, depth - 1), randomValue(random, made, depth - 1));
                yield random.nextBoolean() ? parts : new ArrayList<>(parts);
            }
        };
        made.add(value);
        return value;
    }

    private static List<Object> randomPair(int seed) {
        Random random = new Random(seed * 7919L);
        List<Object> made = new ArrayList<>();
        return List.of(randomValue(random, made, 5), randomValue(random, made, 5));
    }

    @Test
    void randomArgumentsKeepTheirTies() {
        for (int seed = 0; seed < 1000; seed++) {
            List<Object> pair = randomPair(seed);
            assertThat(outline(handedOn(pair.get(0), pair.get(1))))
                    .as("seed %d", seed)
                    .isEqualTo(outline(pair));
        }
    }

    @Test
    void randomResultsKeepTheirTies() throws Throwable {
        for (int seed = 0; seed < 1000; seed++) {
            List<Object> pair = randomPair(seed);
            assertThat(outline(call(0, _ -> pair))).as("seed %d", seed).isEqualTo(outline(pair));
        }
    }

    @Test
    void randomArgumentsComeBackAsTheCallersOwn() throws Throwable {
        for (int seed = 0; seed < 1000; seed++) {
            List<Object> pair = randomPair(seed);
            UnaryOperator<Object> body = seed % 2 == 0 ? same -> same : Ref::of;
            assertThat(outline(List.of(pair, call(pair, body))))
                    .as("seed %d", seed)
                    .isEqualTo(outline(List.of(pair, body.apply(pair))));
        }
    }

    @Test
    void aRowIsFoundInTheSecondOfTwoLikeRefsAlone() {
        List<double[]> shocked = List.of(new double[] {1});
        Object refs = List.of(Ref.of(List.of(new double[] {1})), Ref.of(shocked));

        assertThat(outline(handedOn(refs, shocked.getFirst()))).isEqualTo("[[Ref([{1.0}]), Ref([{1.0}])], #1]");
    }

    @Test
    void anObjectInTheRefsOfTwoLargeRecordsIsOne() {
        Position both = new Position();
        List<String> notes =
                IntStream.range(0, 12_000).mapToObj(i -> "note " + i).toList();

        List<Object> got = handedOn(new Book(notes, Ref.of(both)), new Book(notes, Ref.of(List.of(both))));

        assertThat(((Book) got.get(1)).positions.get()).isEqualTo(List.of(((Book) got.get(0)).positions.get()));
    }

    @Test
    void manyTiesLeaveACallSmallAndItsKeyTheSameWhenItIsHandedOn() {
        List<double[]> rows =
                IntStream.range(0, 4000).mapToObj(i -> new double[] {i}).toList();
        List<?> parts = IntStream.range(2, 22)
                .mapToObj(step ->
                        Ref.of(rows.stream().filter(row -> row[0] % step == 0).toList()))
                .toList();
        Signature worker = onNewMachine();

        byte[] sent = onNewMachine().pass(new Object[] {parts, Ref.of(rows)}).bytes();
        Object[] got = worker.decodeArguments(sent);

        assertThat(sent).hasSizeLessThan(2000).isEqualTo(worker.pass(got).bytes());
        assertThat(outline(List.of(got))).isEqualTo(outline(List.of(parts, Ref.of(rows))));
        assertThat(worker.pass(got).bytes()).isEqualTo(sent);
        assertThat(((List<?>) worker.decodeArguments(sent)[0]).getFirst()).isSameAs(((List<?>) got[0]).getFirst());
    }

    @Test
    void aMapBesideARefOfItsRangeIsWhole() {
        TreeMap<Integer, Integer> whole = new TreeMap<>(Map.of(1, 1, 2, 2, 3, 3));

        assertThat(handedOn(Ref.of(whole.headMap(2)), whole).get(1)).isEqualTo(whole);
    }

    @Test
    void theCallersOwnRefComesBackWithItsOwnParts() throws Throwable {
        List<Ref<Curve>> curves = List.of(Ref.of(new Curve(new double[] {1})), Ref.of(new Curve(new double[] {1})));

        List<?> got = (List<?>) call(curves, all -> {
            Ref<?> last = (Ref<?>) ((List<?>) all).getLast();
            return List.of(((Curve) last.get()).points, last);
        });

        assertThat(got.get(1)).isSameAs(curves.getLast());
        assertThat(got.get(0)).isSameAs(curves.getLast().get().points);
    }

    @Test
    void anExceptionHoldsTheCallersOwnRef() {
        Ref<Curve> curve = Ref.of(new Curve(new double[] {1}));
        Signature caller = onNewMachine();
        Signature worker = onNewMachine();
        Arguments passed = caller.pass(new Object[] {curve, 0});
        Received received = worker.receive(passed.bytes());

        byte[] outcome = worker.encodeThrown(new Rejected(received.values()[0]), "pair", received, false);

        assertThat(((Rejected) catchThrowable(() -> caller.decodeOutcome(outcome, passed))).input)
                .isSameAs(curve);
    }

    /** Does what the collector does when memory is short. */
    private static void dropContent(Ref<?> ref) throws Exception {
        Object inner = ref;
        for (String name : List.of("content", "held")) {
            Field field = inner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            inner = field.get(inner);
        }
        ((Reference<?>) inner).clear();
    }

    @Test
    void anObjectThatTheProgramHoldsStaysInAContentThatIsFetchedAgain() throws Throwable {
        Signature caller = onNewMachine();
        Ref<?> outer =
                (Ref<?>) caller.decodeOutcome(onNewMachine().encodeResult(Ref.of(Ref.of(new double[][] {{1}, {2}}))));
        Ref<?> matrix = (Ref<?>) outer.get();
        double[] row = ((double[][]) matrix.get())[1];

        dropContent(outer);
        dropContent(matrix);
        assertThat(((double[][]) ((Ref<?>) outer.get()).get())[1]).isSameAs(row);

        dropContent(matrix);
        Object[] got = onNewMachine()
                .decodeArguments(caller.pass(new Object[] {matrix, row}).bytes());
        assertThat(((double[][]) ((Ref<?>) got[0]).get())[1]).isSameAs(got[1]);
    }

    @Test
    void aRefIsRefusedOnceTheArrayThatCameBesideItHasChanged() throws Throwable {
        double[] worst = {1};
        Signature caller = onNewMachine();
        List<?> got =
                (List<?>) caller.decodeOutcome(onNewMachine().encodeResult(List.of(Ref.of(List.of(worst)), worst)));

        ((double[]) got.get(1))[0] = 2;

        assertThatThrownBy(() -> caller.pass(new Object[] {got.get(0), 0})).hasMessageContaining("was changed");
    }
}
