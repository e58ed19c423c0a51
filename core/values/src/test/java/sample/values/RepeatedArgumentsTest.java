package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.knotwork.Cache;
import dev.knotwork.Ref;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Passage;
import dev.knotwork.values.content.Recomputable;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Parts of arguments that come again are not walked again, and nobody can tell. */
class RepeatedArgumentsTest {
    private static final int OFTEN = 4;

    record Leg(String name, LocalDate start) {}

    record Fee(String name) {}

    record Trade(List<Object> parts) {}

    static final class Book {
        final List<Trade> trades;

        Book(List<Trade> trades) {
            this.trades = trades;
        }
    }

    static final class Cached {
        final String name = "n".repeat(200);

        @Cache
        StringBuilder scratch;

        @Override
        public boolean equals(Object other) {
            return other instanceof Cached cached && name.equals(cached.name);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }
    }

    private final Trip trip = new Trip();

    static Object pair(Object first, Trade second) {
        return List.of(first, second);
    }

    private static Trade trade(Random random) {
        return new Trade(List.copyOf(IntStream.range(0, random.nextInt(1, 6))
                .<Object>mapToObj(_ -> random.nextBoolean()
                        ? new Leg("l".repeat(random.nextInt(100, 103)), LocalDate.ofEpochDay(random.nextInt(2)))
                        : new Fee("f".repeat(random.nextInt(100, 103))))
                .toList()));
    }

    private static byte[] abridged(Arguments passed) {
        return Abridged.of(passed.bytes(), passed.passages());
    }

    private static Signature pairOf(Trip trip) {
        return Trip.signature(trip.sender, RepeatedArgumentsTest.class, "pair");
    }

    @Test
    void bytesAndValuesAreThoseOfAFirstCallWhateverComesBefore() {
        Random random = new Random(1);
        List<Trade> trades = IntStream.range(0, 40).mapToObj(_ -> trade(random)).toList();
        List<Object> firsts = new ArrayList<>(trades);
        firsts.addAll(List.of(1, new Fee(""), new Leg("", LocalDate.EPOCH), "x".repeat(60_000)));
        Signature seasoned = pairOf(trip);
        for (int i = 0; i < 3000; i++) {
            Object[] arguments = {firsts.get(random.nextInt(firsts.size())), trades.get(random.nextInt(trades.size()))};
            byte[] bytes = seasoned.pass(arguments).bytes();
            assertThat(bytes).isEqualTo(pairOf(new Trip()).pass(arguments).bytes());
            assertThat(seasoned.decodeArguments(bytes)).isEqualTo(arguments);
        }
    }

    @Test
    void anObjectWithAnIdentityIsCopiedEachTimeAndItsImmutablePartsAreShared() {
        Book book = new Book(List.of(trade(new Random(1)), trade(new Random(2))));
        Book first = often(book);
        Book second = trip.copy(book);
        assertThat(second).isNotSameAs(first);
        assertThat(second.trades).isSameAs(first.trades).isEqualTo(book.trades);
    }

    @Test
    void aChangeInsideAnImmutableShellIsSeen() {
        double[] numbers = new double[100];
        Trade holder = new Trade(List.of(numbers));
        Trade first = often(holder);
        numbers[0] = 1;
        assertThat((double[]) trip.copy(holder).parts().getFirst()).startsWith(1);
        assertThat(trip.copy(holder)).isNotSameAs(first).isNotSameAs(trip.copy(holder));
    }

    @Test
    void aChangeBehindAReadOnlyViewIsSeen() {
        List<Object> parts = new ArrayList<>(List.of("p".repeat(200)));
        Trade holder = new Trade(Collections.unmodifiableList(parts));
        often(holder);
        parts.add("more");
        assertThat(trip.copy(holder).parts()).hasSize(2);
    }

    @Test
    void theProgramsOwnCachesAreNotSharedBetweenCalls() {
        Cached cached = new Cached();
        assertThat(often(cached)).isNotSameAs(trip.copy(cached));
    }

    @Test
    void aLongPartThatComesAgainIsSentByNameAndRestoredExactly() {
        Book book = new Book(List.of(new Trade(List.of("b".repeat(20_000)))));
        Trade trade = new Trade(List.of("t".repeat(5000)));
        Signature signature = pairOf(trip);
        for (int i = 0; i < OFTEN; i++) {
            Object[] first = {Ref.of("r" + i), book};
            Arguments passed = signature.pass(new Object[] {first, trade});
            assertThat(Abridged.restore(abridged(passed), trip.store)).isEqualTo(passed.bytes());
            assertThat(Envelope.names(abridged(passed))).containsAll(Envelope.names(passed.bytes()));
        }
        Arguments passed = null;
        for (int i = 0; i < OFTEN; i++) {
            passed = signature.pass(new Object[] {book, trade});
            assertThat(Abridged.restore(abridged(passed), trip.store)).isEqualTo(passed.bytes());
        }
        assertThat(abridged(passed)).hasSizeLessThan(200);
        assertThat(Envelope.names(abridged(passed))).hasSize(2);
    }

    @Test
    void aShortPartIsStoredOnlyOnceManyCallsThatCanWaitHaveRepeatedIt() {
        List<Arguments> calls = repeating(new Trade(List.of("t".repeat(1000))));
        assertThat(calls).allSatisfy(call -> assertThat(abridged(call)).isSameAs(call.bytes()));
        assertThat(trip.store.writes).hasValue(0);

        List<byte[]> sent = sendPatiently(calls);
        assertThat(trip.store.writes).hasValue(1);
        assertThat(sent.get(OFTEN)).isSameAs(calls.get(OFTEN).bytes());
        assertThat(sent.getLast()).hasSizeLessThan(100);
        assertThat(sent.stream().map(bytes -> Abridged.restore(bytes, trip.store)))
                .containsExactlyElementsOf(calls.stream().map(Arguments::bytes).toList());
    }

    @Test
    void noCallNamesAShortPartBeforeItIsDurable() {
        trip.store.synced = new CompletableFuture<>();
        List<Arguments> calls = repeating(new Trade(List.of("t".repeat(1000))));
        List<byte[]> sent = sendPatiently(calls);
        assertThat(sent).allMatch(RepeatedArgumentsTest::isWhole);

        trip.store.synced.complete(null);
        awaitAll(sent, calls);
        assertThat(sent.stream().map(bytes -> Abridged.restore(bytes, trip.store)))
                .containsExactlyInAnyOrderElementsOf(
                        calls.stream().map(Arguments::bytes).toList());
    }

    @Test
    void aShortPartThatCannotBeStoredOrTakesTooLongIsSentWhole() {
        trip.store.down = true;
        List<Arguments> refused = repeating(new Trade(List.of("t".repeat(1000))));
        assertThat(sendPatiently(refused)).hasSameSizeAs(refused).allMatch(RepeatedArgumentsTest::isWhole);

        trip.store.down = false;
        trip.store.synced = new CompletableFuture<>();
        List<Arguments> late = repeating(new Trade(List.of("u".repeat(1000))));
        List<byte[]> sent = sendPatiently(late);
        awaitAll(sent, late);
        assertThat(sent).allMatch(RepeatedArgumentsTest::isWhole);
    }

    @Test
    void shortBytesThatForgettingWouldTakeForAResultAreNoPassage() {
        byte[] likeAResult = Recomputable.marked(trip.here.encodeResult("r".repeat(1000)));
        assertThat(Passage.of(likeAResult, trip.store, true)).isNull();
    }

    private static boolean isWhole(byte[] sent) {
        return Envelope.names(sent).isEmpty();
    }

    private List<Arguments> repeating(Trade trade) {
        Signature signature = pairOf(trip);
        return IntStream.range(0, 40)
                .mapToObj(i -> signature.pass(new Object[] {i, trade}))
                .toList();
    }

    /** The list fills as the calls leave. */
    private static List<byte[]> sendPatiently(List<Arguments> calls) {
        List<byte[]> sent = new CopyOnWriteArrayList<>();
        for (Arguments call : calls) {
            Abridged.afterStoring(call.passages(), () -> sent.add(abridged(call)));
        }
        return sent;
    }

    private static void awaitAll(List<byte[]> sent, List<Arguments> calls) {
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            while (sent.size() < calls.size()) {
                Thread.sleep(10);
            }
        });
    }

    @Test
    void aLargeFieldOfAnObjectWithAnIdentityGoesByDigestFromTheFirstCall() {
        Random random = new Random(3);
        Book book = new Book(List.copyOf(
                IntStream.range(0, 3000).mapToObj(_ -> trade(random)).toList()));
        byte[] first = trip.encode(book);
        assertThat(Envelope.length(first)).isLessThan(200);
        assertThat(trip.encode(book)).isEqualTo(first);
        assertThat(trip.encode(new Book(List.copyOf(new ArrayList<>(book.trades)))))
                .isEqualTo(first);

        Received received = trip.there.receive(first);
        Book copy = (Book) received.values()[0];
        received.checkUnchanged();
        assertThat(copy.trades).isEqualTo(book.trades).isSameAs(trip.copy(book).trades);
        assertThat(copy).isNotSameAs(trip.copy(book));
    }

    private <T> T often(T value) {
        for (int i = 0; i < OFTEN; i++) {
            trip.copy(value);
        }
        return trip.copy(value);
    }
}
