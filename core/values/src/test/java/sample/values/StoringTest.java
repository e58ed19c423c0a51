package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Unsynced;
import dev.knotwork.values.form.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is stored apart from a call's arguments, and when. */
class StoringTest {
    record Market(List<Double> quotes) {}

    private final Trip trip = new Trip();

    private final AtomicInteger written = new AtomicInteger();

    /** What the writes of {@link #signature} wait for. */
    private CompletableFuture<?> sync = new CompletableFuture<>();

    private final Signature signature =
            Trip.signature(new Values(Trip.class.getClassLoader(), new SlowStore()), Trip.class, "identity");

    private final class SlowStore implements ChunkStore {
        @Override
        public CompletableFuture<byte[]> read(Key key) {
            return trip.store.read(key);
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return trip.store.has(key);
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            written.incrementAndGet();
            return sync;
        }
    }

    private static List<Double> quotes() {
        return new Random(1).doubles(10_000).boxed().toList();
    }

    @Test
    void aLargeImmutableArgumentIsStoredAndDecodedOnce() {
        Market market = new Market(quotes());
        byte[] bytes = trip.encode(market);
        int questions = trip.store.questions.get();
        assertThat(trip.encode(market)).hasSizeLessThan(100).isEqualTo(bytes);
        assertThat(trip.store.questions).hasValue(questions);
        assertThat(trip.encode(new Market(quotes()))).isEqualTo(bytes);
        assertThat(trip.copy(market)).isEqualTo(market).isSameAs(trip.copy(market));
    }

    @Test
    void oneThatItsOwnerCanChangeIsEncodedEachTime() {
        List<Double> quotes = new ArrayList<>(quotes());
        Market market = new Market(Collections.unmodifiableList(quotes));
        byte[] before = trip.encode(market);
        quotes.set(0, 2.0);
        assertThat(trip.encode(market)).isNotEqualTo(before);
    }

    @Test
    void smallRefsAreWrittenTogetherAndAreDurableBeforeAnyoneHasTheirNames() {
        List<Ref<Integer>> refs = IntStream.range(0, 50).mapToObj(Ref::of).toList();
        var all = CompletableFuture.supplyAsync(() -> signature.pass(new Object[] {refs}), Thread::startVirtualThread);
        await().until(() -> written.get() == refs.size());
        var one = CompletableFuture.supplyAsync(
                () -> signature.pass(new Object[] {refs.getFirst()}), Thread::startVirtualThread);
        await().during(Duration.ofMillis(200)).until(() -> !all.isDone() && !one.isDone());
        sync.complete(null);
        CompletableFuture.allOf(all, one).join();
        assertThat(written).hasValue(refs.size());
    }

    @Test
    void callsThatPassNewRefsAreHeldBackInPlaceOfTheirThread() {
        Ref<byte[]> small = Ref.of(new byte[100]);
        Ref<byte[]> large = Ref.of(new byte[100_000]);
        AtomicInteger sent = new AtomicInteger();
        for (Object argument : List.of(small, large, List.of(small, large))) {
            Arguments passed = signature.passEarly(new Object[] {argument});
            assertThat(passed.isDurable()).isFalse();
            passed.whenDurable(sent::incrementAndGet, _ -> {});
        }
        assertThat(written).as("a manifest waits for its chunk").hasValue(2);
        assertThat(sent).hasValue(0);
        sync.complete(null);
        assertThat(written).hasValue(3);
        assertThat(sent).hasValue(3);
        assertThat(signature.passEarly(new Object[] {large}).isDurable()).isTrue();
    }

    @Test
    void aRefThatCannotBeStoredFailsEveryCallThatPassedItAndIsTriedAgain() {
        Object[] arguments = {Ref.of(1)};
        List<String> endings = new ArrayList<>();
        for (int call = 0; call < 2; call++) {
            signature.passEarly(arguments).whenDurable(() -> endings.add("sent"), why -> endings.add(why.getMessage()));
        }
        sync.completeExceptionally(new KnotworkException("no disk"));
        assertThat(endings).containsExactly("no disk", "no disk");

        sync = CompletableFuture.completedFuture(true);
        assertThat(signature.passEarly(arguments).isDurable()).isTrue();
        assertThat(written).hasValue(2);
    }

    /** Only a run that has the machine to itself can tell a slow thread from a stalled one. */
    @Test
    void aThreadThatRunsTooFarAheadOfTheDiskWaits() throws Exception {
        Duration limit = Boolean.getBoolean("knotwork.full") ? Duration.ofSeconds(10) : Duration.ofMinutes(2);
        int each = 2 << 20;
        int refs = 2 * Unsynced.MOST_BYTES / each;
        AtomicInteger passed = new AtomicInteger();
        FutureTask<?> making = new FutureTask<>(() -> {
            for (int i = 0; i < refs; i++) {
                signature.passEarly(new Object[] {Ref.of(new byte[each + i])});
                passed.incrementAndGet();
            }
            return null;
        });
        Thread maker = Thread.startVirtualThread(making);

        // Each is a little over its share, so one fewer than half of them fit.
        int fitting = refs / 2 - 1;
        await().atMost(limit).until(() -> passed.get() >= fitting && maker.getState() == Thread.State.WAITING);
        assertThat(passed).hasValue(fitting);
        assertThat((long) written.get() * ChunkStore.MAX_BYTES).isLessThanOrEqualTo(Unsynced.MOST_BYTES + each);

        sync.complete(null);
        making.get(limit.toSeconds(), TimeUnit.SECONDS);
        assertThat(passed).hasValue(refs);
    }
}
