package dev.knotwork.store.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.store.base.StoreLocks;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedFilterTest {
    private static final int KEYS = 32_000;
    private static final int FILTER_BYTES = 2 * KEYS;
    private static final long[] HASHES =
            new SplittableRandom(1).longs(KEYS, 0, Hashes.firstOf(1)).sorted().toArray();

    @TempDir
    Path dir;

    @Test
    void filtersAreCopiedWithinOneBudgetAndMappedWithinTheOther() throws IOException {
        try (IndexRun first = write(1);
                IndexRun second = write(2);
                IndexRun third = write(3)) {
            List<IndexRun> runs = List.of(first, second, third);
            FilterBudget budget = new FilterBudget(new StoreLocks(), FILTER_BYTES * 3 / 2, FILTER_BYTES * 3 / 2);
            assertThat(budget.share(runs)).isTrue();
            assertThat(budget.share(runs)).isFalse();

            assertThat(runs).map(run -> run.filter().hasMemory()).containsExactly(true, false, false);
            assertThat(runs).map(run -> run.filter().isMapped()).containsExactly(false, true, false);
            for (int i = 0; i < KEYS; i++) {
                assertThat(second.positions(HASHES[i])).containsExactly(i);
                assertThat(second.filter().firstBlock(HASHES[i] + 1))
                        .isEqualTo(third.filter().firstBlock(HASHES[i] + 1));
            }
        }
    }

    @Test
    void damageUnderAMappingIsNeverTakenForAbsence() throws IOException {
        try (IndexRun run = write(1)) {
            run.filter().setMapped(true, new StoreLocks());
            StoreFiles.writeAt(run.channel(), run.info().blockBytes(), ByteBuffer.allocate(FILTER_BYTES));
            for (int i = 0; i < KEYS; i += 100) {
                long hash = HASHES[i];
                assertThatThrownBy(() -> run.positions(hash)).isInstanceOf(CorruptStoreException.class);
            }
        }
    }

    @Test
    void aLineWithAnyBitFlippedIsUnsound() {
        byte[] bytes = new byte[FilterLines.BYTES];
        MemorySegment line = MemorySegment.ofArray(bytes);
        long[] words = new long[FilterLines.WORDS];
        FilterLines.addTo(words, 5);
        FilterLines.put(line, 0, words, 9, 1, 2);
        assertThat(FilterLines.firstBlockIfSound(line, 0, 5, 1, 2)).isEqualTo(9);
        assertThat(FilterLines.firstBlockIfSound(line, 0, 6, 1, 2)).isEqualTo(-1);
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            assertThat(FilterLines.firstBlockIfSound(line, 0, 5, 1, 2)).isEqualTo(FilterLines.UNSOUND);
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
        }
    }

    private IndexRun write(long id) throws IOException {
        try (RunWriter writer = new RunWriter(new Folder(dir), id, KEYS)) {
            for (int i = 0; i < KEYS; i++) {
                writer.add(HASHES[i], i);
            }
            return writer.finish();
        }
    }
}
