package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContentTest {
    private final Trip trip = new Trip();
    private final MemoryStore store = trip.store;

    @Test
    void contentOfAnySizeIsStoredOnce() throws IOException {
        for (int size : new int[] {0, 1, 32 << 10, (32 << 10) + 1, 256 << 10, (256 << 10) + 1, 9_000_000}) {
            byte[] bytes = random(size);
            Key key = Content.write(store, new ByteArrayInputStream(bytes));
            int writes = store.writes.get();
            assertThat(Content.keyOf(new ByteArrayInputStream(bytes))).isEqualTo(key);
            assertThat(Content.write(store, new ByteArrayInputStream(bytes))).isEqualTo(key);
            assertThat(store.writes).hasValue(writes);
            assertThat(Content.read(store, key).readAllBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void aDamagedChunkIsNeverServed() {
        Key key = Content.write(store, new ByteArrayInputStream(random(600_000)));
        store.chunks.get(Content.manifest(store, key).chunks().get(1))[7]++;
        assertThatThrownBy(() -> Content.read(store, key).readAllBytes()).hasMessageContaining("damaged");
    }

    @Test
    void aResultOf64MegabytesWorksAndAnOversizedOneIsRefusedAtOnce() {
        double[] large = new Random(1).doubles(8 << 20).toArray();
        assertThat(Arrays.equals(trip.copy(large), large)).isTrue();
        int writes = store.writes.get();
        assertThatThrownBy(() -> trip.here.encodeResult(new byte[257 << 20])).hasMessageContaining("limit of 256 MB");
        assertThat(store.writes).hasValue(writes);
    }

    @Test
    void aRefIsStoredOnceAndFetchedOnceWhenRead() {
        Ref<byte[]> ref = Ref.of(random(1000));
        byte[] bytes = trip.encode(ref);
        IntStream.range(0, 100).parallel().forEach(_ -> trip.encode(ref));
        assertThat(store.questions).hasValue(1);

        Ref<byte[]> copy = trip.copy(ref);
        assertThat(copy).hasSameHashCodeAs(ref).hasToString(ref.toString());
        assertThat(store.reads).hasValue(0);
        assertThat(IntStream.range(0, 100)
                        .parallel()
                        .<Object>mapToObj(_ -> ((Ref<?>) trip.there.decodeArguments(bytes)[0]).get())
                        .distinct())
                .hasSize(1);
        assertThat(store.reads).hasValue(1);
        assertThat(copy).isEqualTo(ref);
    }

    @Test
    void aFailedStoreOrFetchIsTriedAgain() {
        Ref<String> ref = Ref.of("content");
        store.down = true;
        assertThatThrownBy(() -> trip.encode(ref)).hasMessage("the store is down");
        store.down = false;
        Ref<String> copy = trip.copy(ref);
        store.down = true;
        assertThatThrownBy(copy::get).hasMessage("the store is down");
        assertThat(store.failedFetches).hasValue(1);
        store.down = false;
        assertThat(copy.get()).isEqualTo("content");
    }

    @Test
    void aRefIsStoredAgainForAnotherCluster() {
        assertThat(new Trip().copy(trip.copy(Ref.of("content"))).get()).isEqualTo("content");
    }

    @Test
    @SuppressWarnings("unchecked")
    void aResultsListOfAnArrayKeepsTheArraysType() throws Throwable {
        List<Object> copy = (List<Object>) trip.here.decodeOutcome(trip.there.encodeResult(Arrays.asList("a")));

        assertThatThrownBy(() -> copy.set(0, 1)).isInstanceOf(ArrayStoreException.class);
    }

    @Test
    void aStandInDecodesToTheValueAsItWas() {
        int[] captured = {1};
        Object standIn = trip.sender.byDigest(captured, 0);
        captured[0] = 2;
        assertThat(trip.there.decodeArguments(trip.encode(standIn))[0]).isEqualTo(new int[] {1});
    }

    @Test
    void everyChunkCanBeReachedWithoutTheUsersClasses() {
        List<Ref<?>> refs = new ArrayList<>();
        IntStream.range(0, 3000).forEach(i -> refs.add(Ref.of(i)));
        refs.add(Ref.of(List.of(Ref.of(random(700_000)))));
        Set<Key> reached = new HashSet<>();
        Queue<Key> open = new ArrayDeque<>(Content.namedBy(trip.here.encodeResult(refs)));
        while (!open.isEmpty()) {
            Key key = open.remove();
            Manifest manifest = Content.manifest(store, key);
            reached.add(key);
            reached.addAll(manifest.chunks());
            open.addAll(manifest.named());
        }
        assertThat(reached).isEqualTo(store.chunks.keySet());
        assertThat(Content.namedBy(trip.encode("none"))).isEmpty();
    }

    private static byte[] random(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return bytes;
    }
}
