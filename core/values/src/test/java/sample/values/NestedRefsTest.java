package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Ref;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An object is passed beside a {@code Ref} that holds it, and that {@code Ref} lies in other stored content. */
class NestedRefsTest {
    record Market(List<String> ids, Ref<List<?>> rows) {}

    static final class Trade {}

    private final MemoryStore store = new MemoryStore();
    private final List<double[]> rows = List.of(new double[] {1}, new double[] {2});

    static void pair(Object whole, Object part) {}

    private Signature onNewMachine() {
        return Trip.signature(
                new Values(getClass().getClassLoader(), store, true, ProgramClasses.NONE), getClass(), "pair");
    }

    /** What a function gets from a parent that hands its arguments on without looking at them. */
    private Object[] handedOn(Object whole, Object part) {
        Signature parent = onNewMachine();
        byte[] sent = onNewMachine().pass(new Object[] {whole, part}).bytes();
        byte[] sentOn = parent.pass(parent.decodeArguments(sent)).bytes();
        assertThat(sentOn).isEqualTo(sent);
        return onNewMachine().decodeArguments(sentOn);
    }

    private static Market market(int ids, List<?> rows) {
        return new Market(IntStream.range(0, ids).mapToObj(i -> "id" + i).toList(), Ref.of(rows));
    }

    private static Object contentOf(Object ref) {
        return ((Ref<?>) ref).get();
    }

    @Test
    void aRowBesideALargeRecordIsTheOneInItsRef() {
        Object[] got = handedOn(market(20_000, rows), rows.get(1));

        assertThat(got[1]).isSameAs(((Market) got[0]).rows.get().get(1));
    }

    @Test
    void aRowBesideRefsInRefsIsTheOneInTheInnermost() {
        Object[] got = handedOn(Ref.of(Ref.of(market(1, rows))), rows.get(1));

        assertThat(got[1])
                .isSameAs(((Market) contentOf(contentOf(got[0]))).rows.get().get(1));
    }

    @Test
    void aCopyOfARowStaysApart() {
        Object[] got = handedOn(Ref.of(market(1, rows)), rows.get(1).clone());

        assertThat(got[1]).isNotSameAs(((Market) contentOf(got[0])).rows.get().get(1));
    }

    @Test
    void soIsAnObjectWithNoEquals() {
        Trade trade = new Trade();
        Object[] beside = handedOn(market(20_000, List.of(trade)), trade);
        Object[] nested = handedOn(Ref.of(market(1, List.of(trade))), trade);

        assertThat(beside[1]).isSameAs(((Market) beside[0]).rows.get().getFirst());
        assertThat(nested[1])
                .isSameAs(((Market) contentOf(nested[0])).rows.get().getFirst());
    }
}
