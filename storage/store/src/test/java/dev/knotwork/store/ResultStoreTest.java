package dev.knotwork.store;

import static dev.knotwork.store.Samples.TINY;
import static dev.knotwork.store.Samples.entry;
import static dev.knotwork.store.Samples.fill;
import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.forget.Directives;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultStoreTest {
    @TempDir
    Path dir;

    @Test
    void aCutInsideAFileOutlastsARestartThoughTheFileStays() throws IOException {
        try (ResultStore store = ResultStore.open(dir, 1 << 20)) {
            fill(store, 0, 200_000);
            long index = 200_000;
            for (byte[] entry : Directives.forgetting(1, 1_000, Set.of())) {
                store.apply(index++, ByteBuffer.wrap(entry));
            }
            assertThat(store.checkpoint(index).getFirst().file()).hasFileName("log-0000000000000000");
        }
        try (ResultStore store = ResultStore.open(dir, 1 << 20)) {
            assertThat(store.count()).isEqualTo(199_000);
            assertThat(store.log().floor()).isPositive();
            assertThat(store.get(key(999))).isNull();
            assertThat(store.get(key(1_000))).isEqualTo(value(1_000));
        }
    }

    @Test
    void theFirstValueWinsWithinABatchAndAcrossBatches() throws IOException {
        try (ResultStore store = ResultStore.open(dir.resolve("new/shard"), 1 << 20)) {
            assertThat(store.openedAt()).isEqualTo(-1);
            assertThat(store.apply(1, entry(0, 1, 0))).isEmpty();
            ResultBatch batch = new ResultBatch();
            batch.add(key(0), new byte[] {1});
            batch.add(key(1), new byte[] {2});
            batch.add(key(1), new byte[] {3});
            int bytes = batch.bytes();
            byte[] entry = batch.finish(0);

            assertThat(entry).hasSize(bytes);
            assertThat(batch.bytes()).isEqualTo(new ResultBatch().bytes());
            assertThat(store.apply(2, ByteBuffer.wrap(entry))).containsExactly(key(0), key(1));
            assertThat(store.get(key(0))).isEqualTo(value(0));
            assertThat(store.get(key(1))).containsExactly(2);
            assertThat(store.get(key(2))).isNull();
            assertThat(store.count()).isEqualTo(2);
        }
    }

    @Test
    void keysThatShareAHashStayApartEvenAcrossIndexBlocks() throws IOException {
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            ResultBatch batch = new ResultBatch();
            for (int i = 0; i < 400; i++) {
                assertThat(Hashes.of(new Key(i, i))).isEqualTo(Hashes.of(new Key(0, 0)));
                batch.add(new Key(i, i), value(i));
            }
            assertThat(store.apply(0, ByteBuffer.wrap(batch.finish(0)))).isEmpty();
            fill(store, 100, 2_000);

            for (int i = 0; i < 400; i++) {
                assertThat(store.get(new Key(i, i))).isEqualTo(value(i));
            }
            assertThat(store.get(new Key(400, 400))).isNull();
        }
    }

    @Test
    void winnersThatMoveUpBehindALoserStillBeatLaterRecords() throws IOException {
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            // All these keys share a hash, and their values differ in length.
            int[] numbers = {1, 1, 5, 2, 5, 1, 3, 2};
            ResultBatch batch = new ResultBatch();
            for (int i = 0; i < numbers.length; i++) {
                batch.add(new Key(numbers[i], numbers[i]), value(10L + i));
            }

            assertThat(store.apply(0, ByteBuffer.wrap(batch.finish(0))))
                    .containsExactly(new Key(1, 1), new Key(5, 5), new Key(1, 1), new Key(2, 2));
            assertThat(store.get(new Key(1, 1))).isEqualTo(value(10));
            assertThat(store.get(new Key(5, 5))).isEqualTo(value(12));
            assertThat(store.get(new Key(2, 2))).isEqualTo(value(13));
            assertThat(store.get(new Key(3, 3))).isEqualTo(value(16));
        }
    }

    @Test
    void refusesWhatIsPastItsLimits() throws IOException {
        assertThatThrownBy(() -> new ResultBatch().add(key(0), new byte[ResultBatch.MAX_VALUE_BYTES + 1]))
                .hasMessageContaining("in chunks");
        assertThatThrownBy(() -> ResultStore.open(dir, 1000)).hasMessageContaining("at least 1 MiB");
        ResultStore store = ResultStore.open(dir, TINY);
        store.checkpoint(5);
        assertThatThrownBy(() -> store.apply(5, entry(0, 1, 0))).hasMessageContaining("out of order");
        store.close();
        assertThatThrownBy(() -> store.get(key(0))).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void forgettingFreesTheDiskOfTheLogAndOfTheIndex() throws IOException {
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            fill(store, 0, 20_000);
            AtomicLong index = new AtomicLong(20_000);
            store.checkpoint(index.get());
            assertThat(Samples.diskBytes(dir)).isGreaterThan(1_500_000);

            for (byte[] entry : Directives.forgetting(1, 19_900, Set.of(key(7)))) {
                store.apply(index.incrementAndGet(), ByteBuffer.wrap(entry));
            }

            assertThat(store.count()).isEqualTo(101);
            await().pollInSameThread().untilAsserted(() -> {
                store.checkpoint(index.get());
                // What is left fits in one index block for each partition, and a small log.
                assertThat(Samples.diskBytes(dir)).isLessThan(Hashes.PARTITIONS * 4096 + 20_000);
            });
            assertThat(store.get(key(7))).isEqualTo(value(7));
            assertThat(store.get(key(8))).isNull();
        }
    }

    @Test
    void readersMissNothingWhileTheStoreSpillsMergesAndForgets() throws Exception {
        AtomicLong saved = new AtomicLong(100);
        AtomicLong forgotten = new AtomicLong();
        AtomicBoolean done = new AtomicBoolean();
        try (ResultStore store = ResultStore.open(dir, new Limits(1, 8_000, 1 << 20, 200_000, 20_000, 2, 1 << 20));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            fill(store, 0, 100);
            Key chunk = Key.ofContent(value(0));
            ResultBatch content = new ResultBatch();
            content.add(chunk, value(0));
            store.apply(1, ByteBuffer.wrap(content.finish(0)));
            Future<?> getter = threads.submit(() -> {
                for (SplittableRandom random = new SplittableRandom(1); !done.get(); ) {
                    long number = random.nextLong(saved.get());
                    byte[] found = store.get(key(number));
                    if (found != null || number >= forgotten.get()) {
                        assertThat(found).isEqualTo(value(number));
                    }
                    // This one is indexed a moment before it is in the log.
                    long arriving = saved.get();
                    found = store.get(key(arriving));
                    if (found != null) {
                        assertThat(found).isEqualTo(value(arriving));
                    }
                    assertThat(store.content(chunk)).as("kept content").isEqualTo(value(0));
                }
                return null;
            });
            Future<?> verifier = threads.submit(() -> {
                while (!done.get()) {
                    store.log().scan((_, _, _) -> true);
                }
                return null;
            });
            try {
                for (long first = 100; first < 200_000; first += 100) {
                    fill(store, first, first + 100);
                    saved.set(first + 100);
                    if (first % 20_000 == 0) {
                        forgotten.set(first / 2);
                        long index = first;
                        for (byte[] entry : Directives.forgetting(first, first / 2, Set.of(chunk))) {
                            store.apply(++index, ByteBuffer.wrap(entry));
                        }
                        store.checkpoint(index);
                    }
                }
            } finally {
                done.set(true);
            }
            getter.get();
            verifier.get();
        }
    }
}
