package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.form.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is stored apart from a call's arguments, and when. */
class StoringTest {
    record Market(List<Double> quotes) {}

    private final Trip trip = new Trip();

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
        CompletableFuture<?> sync = new CompletableFuture<>();
        AtomicInteger written = new AtomicInteger();
        ChunkStore slow = new ChunkStore() {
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
        };
        Signature signature = Trip.signature(new Values(Trip.class.getClassLoader(), slow), Trip.class, "identity");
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
}
