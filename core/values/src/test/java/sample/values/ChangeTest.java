package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What plain Java shares between a caller and its callee, and a copy cannot. */
class ChangeTest {
    record Book(String name, List<double[]> rows, Map<String, Integer> counts) {}

    static final class Troubled extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Random source = new Random(1);
    }

    private final Trip trip = new Trip();
    private final Signature here = Trip.signature(trip.sender, ChangeTest.class, "price");
    private final Signature there = Trip.signature(trip.receiver, ChangeTest.class, "price");

    static Object price(int[] days, Book book) {
        return book;
    }

    private static Book book(int width) {
        return new Book("a", new ArrayList<>(List.of(new double[width])), new HashMap<>(Map.of("a", 1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100_000})
    @SuppressWarnings({"unchecked", "rawtypes"})
    void anyChangeToAnArgumentNamesItsParameter(int width) {
        byte[] bytes = here.pass(new Object[] {new int[2], book(width)}).bytes();
        assertThatCode(there.receive(bytes)::checkUnchanged).doesNotThrowAnyException();
        for (Consumer<Book> change : List.<Consumer<Book>>of(
                book -> book.rows().getFirst()[width - 1] = -0.0,
                book -> book.rows().clear(),
                book -> book.counts().put("a", 2),
                book -> ((List) book.rows()).add(new Random(1)))) {
            Received received = there.receive(bytes);
            change.accept((Book) received.values()[1]);
            assertThatThrownBy(received::checkUnchanged)
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContaining("ChangeTest.price changed its parameter 2 (Book");
        }
    }

    @Test
    void soDoesAChangeToStatisticsOrToAMapsEntry() {
        Map.Entry<String, Integer> entry =
                new HashMap<>(Map.of("a", 1)).entrySet().iterator().next();
        assertChanges(entry, copy -> copy.setValue(2));
        assertChanges(new DoubleSummaryStatistics(), copy -> copy.accept(0));
    }

    @Test
    void aDecimalFormatIsChangedByASettingAndNotByUse() {
        for (Locale locale : Stream.of("und", "en-US", "de-CH", "de-AT", "ar-EG", "he-IL", "hi-IN", "ja-JP")
                .map(Locale::forLanguageTag)
                .toList()) {
            for (NumberFormat format : List.of(
                    NumberFormat.getCurrencyInstance(locale),
                    NumberFormat.getPercentInstance(locale),
                    new DecimalFormat("##0.#E00;(#)", DecimalFormatSymbols.getInstance(locale)))) {
                format.setRoundingMode(RoundingMode.UP);
                Received received = trip.there.receive(trip.encode(format));
                NumberFormat copy = (NumberFormat) received.values()[0];

                assertThat(copy).isEqualTo(format);
                assertThat(copy.format(-12345.6701)).isEqualTo(format.format(-12345.6701));
                assertThatCode(received::checkUnchanged).doesNotThrowAnyException();
            }
        }
        assertChanges(new DecimalFormat("0.0"), copy -> copy.setMultiplier(100));
    }

    @SuppressWarnings("unchecked")
    private <T> void assertChanges(T argument, Consumer<T> change) {
        Received received = trip.there.receive(trip.encode(argument));
        assertThatCode(received::checkUnchanged).doesNotThrowAnyException();
        change.accept((T) received.values()[0]);
        assertThatThrownBy(received::checkUnchanged).hasMessageContaining("changed its parameter 1");
    }

    @Test
    void aChangeThatIsUndoneIsNoneUnlessATableGrew() {
        Received received =
                there.receive(here.pass(new Object[] {new int[2], new Book("a", List.of(), new HashMap<>())})
                        .bytes());
        Map<String, Integer> counts = ((Book) received.values()[1]).counts();
        counts.put("a", 1);
        counts.clear();
        assertThatCode(received::checkUnchanged).doesNotThrowAnyException();

        for (int key = 0; key < 20; key++) {
            counts.put("" + key, 1);
        }
        counts.clear();
        assertThatThrownBy(received::checkUnchanged).hasMessageContaining("making a hash table in it grow");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100_000})
    void aResultHoldsTheCallersOwnObjects(int width) throws Throwable {
        Book book = book(width);
        Arguments passed = here.pass(new Object[] {new int[2], book});
        Received received = there.receive(passed.bytes());
        Book copy = (Book) received.values()[1];
        byte[] outcome =
                received.encodeResult(List.of(new double[width], copy.rows().getFirst(), copy));

        assertThat(Outcomes.needsArguments(outcome)).isTrue();
        assertThat(Outcomes.isThrown(outcome)).isFalse();
        List<?> result = (List<?>) here.decodeOutcome(outcome, passed);
        assertThat(result.get(0)).isNotSameAs(result.get(1));
        assertThat(result.get(1)).isSameAs(book.rows().getFirst());
        assertThat(((Book) result.get(2)).counts()).isSameAs(book.counts());
        assertThat(Outcomes.needsArguments(received.encodeResult(new int[2]))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100_000})
    void aRefWhoseMakerHasChangedItCannotBePassedAgain(int length) {
        double[] prices = new double[length];
        Ref<double[]> ref = Ref.of(prices);
        assertThat(trip.encode(ref)).isEqualTo(trip.encode(ref));
        prices[1] = 2;
        assertThatThrownBy(() -> trip.encode(ref)).hasMessageContaining("the content of a Ref was changed");
    }

    @Test
    void norCanOneThatItsReceiverHasChanged() {
        Ref<double[]> ref = trip.copy(Ref.of(new double[2]));
        ref.get()[1] = 2;
        assertThatThrownBy(() -> trip.there.pass(new Object[] {ref}).bytes())
                .hasMessageContaining("the content of a Ref was changed");
    }

    @Test
    void unwovenCodeGetsAnErrorInPlaceOfAnExceptionThatLacksAField() {
        Signature client = Trip.signature(new Values(Trip.class.getClassLoader(), trip.store), Trip.class, "identity");
        assertThatThrownBy(() -> client.decodeOutcome(trip.here.encodeThrown(new Troubled(), "f()")))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("Troubled.source")
                .hasCauseInstanceOf(Troubled.class);
    }

    @Test
    void aKindOfFailureOutlivesWrappingAndCannotBeFaked() {
        Throwable cycle = trip.thrownBy(Outcomes.Failure.CYCLE.outcome("round and round"));
        assertThat(trip.here.encodeThrown(new IllegalStateException("mine", cycle), "f()"))
                .matches(Outcomes.Failure.CYCLE::is);
        assertThat(trip.here.encodeThrown(new KnotworkException(cycle.getMessage()), "f()"))
                .matches(Outcomes.Failure.OTHER::is);
    }
}
